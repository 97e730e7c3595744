package org.nunatak.replica;

import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/** Limits the bytes per second of the copies that a node receives, or sends. Thread-safe. */
public final class CopyThrottle {
  /** The idle time that later transfers may make up for. It exceeds the callers' poll interval. */
  private static final long BURST_NANOS = Duration.ofMillis(50).toNanos();

  /** Under pressure, moves get the rate divided by this (journal/balancing.md). */
  private static final int PRESSURE_SLOWDOWN = 4;

  private final LongSupplier clock;
  private final BooleanSupplier isUnderPressure;
  private final double nanosPerByte;
  private long readyNanos;

  /** Creates a throttle of {@code bytesPerSecond}, where 0 means no limit. */
  public CopyThrottle(LongSupplier clock, long bytesPerSecond, BooleanSupplier isUnderPressure) {
    this.clock = clock;
    this.isUnderPressure = isUnderPressure;
    nanosPerByte = bytesPerSecond == 0 ? 0 : 1e9 / (double) bytesPerSecond;
    readyNanos = clock.getAsLong();
  }

  /** Returns how long the next transfer of {@code priority} must wait. */
  public synchronized long getDelayNanos(CopyPriority priority) {
    return priority == CopyPriority.URGENT ? 0 : Math.max(0, readyNanos - clock.getAsLong());
  }

  /** Accounts for a transfer of {@code byteCount} bytes, and returns the time charged for it. */
  public long chargeBytes(long byteCount, CopyPriority priority) {
    int factor =
        switch (priority) {
          case URGENT -> 0;
          case REPAIR -> 1;
          case MOVE -> isUnderPressure.getAsBoolean() ? PRESSURE_SLOWDOWN : 1;
        };
    long nanos = (long) ((double) byteCount * nanosPerByte * factor);
    synchronized (this) {
      postponeTransfers(-BURST_NANOS);
      readyNanos += nanos;
    }
    return nanos;
  }

  /** Takes back time that was charged in advance for bytes that were not transferred. */
  synchronized void releaseNanos(long nanos) {
    readyNanos -= nanos;
  }

  /** Makes the next transfer wait at least until {@code delayNanos} from now. */
  synchronized void postponeTransfers(long delayNanos) {
    readyNanos += Math.max(0, clock.getAsLong() + delayNanos - readyNanos);
  }
}
