package org.nunatak.protocol;

import com.google.common.collect.Comparators;
import java.time.Duration;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import org.nunatak.runtime.Deadline;

/**
 * The delays between the attempts of one request, from its first failure on. They double up to the
 * policy's maximum, and lose a random part of up to half, so that requests that failed together do
 * not return together. Used by one thread at a time.
 */
public final class Backoff {
  private final RetryPolicy policy;
  private final RetryBudget budget;
  private final LongSupplier nanoClock;
  private final RandomGenerator random;
  private final Deadline outageDeadline;
  private Duration delayLimit;

  Backoff(RetryPolicy policy, RetryBudget budget, LongSupplier nanoClock, RandomGenerator random) {
    this.policy = policy;
    this.budget = budget;
    this.nanoClock = nanoClock;
    this.random = random;
    outageDeadline = new Deadline(policy.outageTimeout(), nanoClock);
    delayLimit = policy.firstDelay();
  }

  /** Returns whether the policy's outage timeout has passed. */
  public boolean isExhausted() {
    return outageDeadline.hasPassed();
  }

  /** Charges a retry to the node's budget, and returns the delay before it. */
  public Duration reserveRetry() {
    long delayNanos = random.nextLong(delayLimit.toNanos() / 2, delayLimit.toNanos() + 1);
    delayLimit = Comparators.min(delayLimit.multipliedBy(2), policy.maximumDelay());
    return Duration.ofNanos(Math.max(delayNanos, budget.reserveRetry(nanoClock.getAsLong())));
  }
}
