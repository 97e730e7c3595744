package org.nunatak.protocol;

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
  private long nextPermitNanos;

  RetryBudget(long nowNanos) {
    nextPermitNanos = nowNanos;
  }

  /** Charges one retry, and returns the nanoseconds that it must wait. */
  synchronized long reserveRetry(long nowNanos) {
    long backlogNanos = Math.max(0, nextPermitNanos - nowNanos) + COST_NANOS;
    nextPermitNanos = nowNanos + backlogNanos;
    return Math.max(0, backlogNanos - BURST_RETRY_COUNT * COST_NANOS);
  }
}
