package org.nunatak.protocol;

import java.time.Duration;

/**
 * Tracks a high percentile of the latency of short reads, after which a read is repeated on another
 * replica. That bounds the added messages on any network. Thread-safe; a lost update does no harm.
 */
public final class HedgeDelay {
  public static final Duration MAXIMUM = Duration.ofMillis(100);

  /** Shorter timers would cost more wakeups than they save time. */
  private static final Duration MINIMUM = Duration.ofMillis(5);

  private static final Duration INITIAL_DELAY = Duration.ofMillis(15);
  private static final double LATE_FRACTION = 0.03;
  private static final double STEP_FRACTION = 0.05;

  private volatile long delayNanos = INITIAL_DELAY.toNanos();

  /** The steps up and down cancel out when {@link #LATE_FRACTION} of the reads are late. */
  public void recordLatency(long latencyNanos) {
    long delay = delayNanos;
    double step = STEP_FRACTION * ((latencyNanos > delay ? 1 : 0) - LATE_FRACTION);
    delayNanos = Math.clamp((long) (delay * (1 + step)), MINIMUM.toNanos(), MAXIMUM.toNanos());
  }

  public Duration getDelay() {
    return Duration.ofNanos(delayNanos);
  }
}
