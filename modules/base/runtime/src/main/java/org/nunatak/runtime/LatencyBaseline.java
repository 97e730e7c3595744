package org.nunatak.runtime;

import java.util.concurrent.atomic.LongAdder;

/**
 * Tracks one quantile of the latency of requests while no load competes with them, and detects when
 * a load raises it. See journal/load-pacing.md. Thread-safe, except that calls of {@link
 * #finishInterval} must not overlap.
 */
final class LatencyBaseline {
  /** A load may raise the quantile by this factor. */
  private static final double TOLERATED_FACTOR = 1.3;

  /**
   * A window has this many requests above the quantile, so that one more or less decides little.
   */
  private static final int TAIL_REQUESTS_PER_WINDOW = 8;

  /** The change of the estimate's logarithm per request above it. */
  private static final double LEARNING_RATE = 0.04;

  /** Keeps an interval with very many requests from overshooting. */
  private static final double MAX_STEP = 0.2;

  /** Bounds the time for which a burst of slow requests is remembered to about one window. */
  private static final double MAX_EXCESS_FACTOR = 1.5;

  private final double tailFraction;
  private final LongAdder aboveBaselineCount = new LongAdder();
  private final LongAdder delayedCount = new LongAdder();
  private volatile double baselineNanos;
  private volatile double delayedFraction;

  /** Tracks the latency that {@code tailFraction} of the requests exceed. */
  LatencyBaseline(double tailFraction) {
    this.tailFraction = tailFraction;
  }

  void recordRequest(long latencyNanos) {
    if (latencyNanos > baselineNanos) {
      aboveBaselineCount.increment();
      if (latencyNanos > TOLERATED_FACTOR * baselineNanos) {
        delayedCount.increment();
      }
    }
  }

  /**
   * Ends an interval of {@code requestCount} requests.
   *
   * @param isBaseline whether they had the latency that is normal without a load
   * @param targetNanos a latency that is always tolerated
   */
  void finishInterval(long requestCount, boolean isBaseline, long targetNanos) {
    double step =
        LEARNING_RATE
            * ((double) aboveBaselineCount.sumThenReset() - tailFraction * (double) requestCount);
    baselineNanos =
        Math.max(
            (double) targetNanos / TOLERATED_FACTOR,
            baselineNanos * (isBaseline ? Math.exp(Math.clamp(step, -MAX_STEP, MAX_STEP)) : 1));
    double windowCount = Math.max(TAIL_REQUESTS_PER_WINDOW / tailFraction, (double) requestCount);
    double windowDelayedCount =
        delayedFraction * (windowCount - (double) requestCount)
            + (double) delayedCount.sumThenReset();
    delayedFraction = Math.min(windowDelayedCount / windowCount, MAX_EXCESS_FACTOR * tailFraction);
  }

  /**
   * Returns whether the quantile of recent requests exceeds the baseline by more than is tolerated.
   */
  boolean isExceeded() {
    return delayedFraction > tailFraction;
  }
}
