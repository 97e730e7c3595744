package org.nunatak.cluster;

import java.time.Duration;

/**
 * Bounds the rate of all retries of one node, so that a failure cannot multiply its requests. A
 * retry over the budget is postponed and not refused, because refusing would turn the failure of
 * one machine into errors on the others. Thread-safe.
 */
final class RetryBudget {
  static final int RETRIES_PER_SECOND = 2000;
  static final int BURST_RETRY_COUNT = 1000;
  private static final long COST_NANOS = Duration.ofSeconds(1).toNanos() / RETRIES_PER_SECOND;

  /** The time at which the budget will have paid for all retries so far. */
  private long paidUntilNanos;

  RetryBudget(long nowNanos) {
    paidUntilNanos = nowNanos;
  }

  /** Charges one retry, and returns the nanoseconds that it must wait. */
  synchronized long reserveRetry(long nowNanos) {
    long debtNanos = Math.max(0, paidUntilNanos - nowNanos) + COST_NANOS;
    paidUntilNanos = nowNanos + debtNanos;
    return Math.max(0, debtNanos - BURST_RETRY_COUNT * COST_NANOS);
  }
}
