package org.nunatak.protocol;

import com.google.common.collect.Comparators;
import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.EventLoop;
import org.nunatak.runtime.StoreException;

/** Repeats the idempotent requests of one node, within one {@link RetryBudget}. Thread-safe. */
public final class Retrier {
  private final EventLoop loop;
  private final RandomGenerator random;
  private final RetryBudget budget;

  public Retrier(EventLoop loop, RandomGenerator random) {
    this.loop = loop;
    this.random = random;
    budget = new RetryBudget(loop.getNanoTime());
  }

  /** Returns the delays for a request that has just failed, and that the caller repeats itself. */
  public Backoff startBackoff(RetryPolicy policy) {
    return new Backoff(policy, budget, loop::getNanoTime, random);
  }

  /**
   * Repeats {@code attempt} after each transient failure, which it may also throw. If the policy is
   * exhausted and some attempt timed out, so does the result, since that one may have taken effect.
   */
  public <T> CompletableFuture<T> retryAsync(
      RetryPolicy policy, Deadline deadline, Supplier<CompletableFuture<T>> attempt) {
    CompletableFuture<T> result = new CompletableFuture<>();
    startAttempt(attempt, new Failures(policy, deadline), result);
    return result;
  }

  /** Like the other form, for an operation without a deadline. */
  public <T> CompletableFuture<T> retryAsync(
      RetryPolicy policy, Supplier<CompletableFuture<T>> attempt) {
    return retryAsync(policy, Deadline.createUnlimited(), attempt);
  }

  /** Like {@link #retryAsync}, with every attempt on the calling thread. */
  public <T> T retryBlocking(RetryPolicy policy, Supplier<T> attempt) {
    Failures failures = new Failures(policy, Deadline.createUnlimited());
    while (true) {
      try {
        return attempt.get();
      } catch (StoreException failure) {
        Uninterruptibles.sleepUninterruptibly(failures.addFailure(failure));
      }
    }
  }

  private <T> void startAttempt(
      Supplier<CompletableFuture<T>> attempt, Failures failures, CompletableFuture<T> result) {
    CompletableFuture.completedFuture(attempt)
        .thenCompose(Supplier::get)
        .whenComplete((value, error) -> {
          if (error == null) {
            result.complete(value);
            return;
          }
          try {
            loop.schedule(
                failures.addFailure(StoreException.from(error)),
                () -> startAttempt(attempt, failures, result));
          } catch (RuntimeException finalFailure) {
            result.completeExceptionally(finalFailure);
          }
        });
  }

  /** The failures of one request. */
  private final class Failures {
    private final RetryPolicy policy;
    private final Deadline deadline;
    private @Nullable Backoff backoff;
    private @Nullable StoreException lastTimeout;

    Failures(RetryPolicy policy, Deadline deadline) {
      this.policy = policy;
      this.deadline = deadline;
    }

    /** Returns the delay before the next attempt, or throws the failure of the request. */
    Duration addFailure(StoreException failure) {
      if (!failure.isTransient()) {
        throw failure;
      }
      if (deadline.hasPassed()) {
        throw new StoreException(
            StoreException.Code.TIMEOUT, "the deadline passed: " + failure.getMessage());
      }
      deadline.checkActive();
      if (failure.getCode() == StoreException.Code.TIMEOUT) {
        lastTimeout = failure;
      }
      if (backoff == null) {
        backoff = startBackoff(policy);
      }
      if (backoff.isExhausted()) {
        throw lastTimeout == null ? failure : lastTimeout;
      }
      return Comparators.min(backoff.reserveRetry(), deadline.getRemaining());
    }
  }
}
