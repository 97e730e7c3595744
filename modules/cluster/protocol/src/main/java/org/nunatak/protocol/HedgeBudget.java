package org.nunatak.protocol;

import java.time.Duration;

/** Bounds the rate of the calls that a node hedges without a delay. Thread-safe. */
final class HedgeBudget {
  /** These cost their two ends about a tenth of a core (journal/commit-stalls.md). */
  static final int CALLS_PER_SECOND = 250;

  static final int BURST_CALL_COUNT = 50;

  private static final long COST_NANOS = Duration.ofSeconds(1).toNanos() / CALLS_PER_SECOND;

  /** The time at which the budget will have paid for all calls so far. */
  private long nextPermitNanos;

  HedgeBudget(long nowNanos) {
    nextPermitNanos = nowNanos;
  }

  /** Charges {@code callCount} calls, or returns false and charges none. */
  synchronized boolean tryReserveCalls(int callCount, long nowNanos) {
    long backlogNanos = Math.max(0, nextPermitNanos - nowNanos) + callCount * COST_NANOS;
    if (backlogNanos > BURST_CALL_COUNT * COST_NANOS) {
      return false;
    }
    nextPermitNanos = nowNanos + backlogNanos;
    return true;
  }
}
