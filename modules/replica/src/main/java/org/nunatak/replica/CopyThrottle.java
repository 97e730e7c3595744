package org.nunatak.replica;

import java.time.Duration;
import java.util.function.LongSupplier;

/** Limits the bytes per second of the copies that a node receives, or sends. Thread-safe. */
final class CopyThrottle {
  /** The idle time that later transfers may make up for. It exceeds the callers' poll interval. */
  private static final long BURST_NANOS = Duration.ofMillis(50).toNanos();

  private final LongSupplier clock;
  private final double nanosPerByte;
  private long readyNanos;

  /** Creates a throttle of {@code bytesPerSecond}, where 0 means no limit. */
  CopyThrottle(LongSupplier clock, long bytesPerSecond) {
    this.clock = clock;
    nanosPerByte = bytesPerSecond == 0 ? 0 : 1e9 / (double) bytesPerSecond;
    readyNanos = clock.getAsLong();
  }

  /** Returns how long the next transfer must wait. */
  synchronized long getDelayNanos() {
    return Math.max(0, readyNanos - clock.getAsLong());
  }

  /** Accounts for a transfer of {@code byteCount} bytes. */
  synchronized void chargeBytes(long byteCount) {
    postponeTransfers(-BURST_NANOS);
    refundBytes(-byteCount);
  }

  /** Takes back bytes that were charged in advance and not transferred. */
  synchronized void refundBytes(long byteCount) {
    readyNanos -= (long) ((double) byteCount * nanosPerByte);
  }

  /** Makes the next transfer wait at least until {@code delayNanos} from now. */
  synchronized void postponeTransfers(long delayNanos) {
    readyNanos += Math.max(0, clock.getAsLong() + delayNanos - readyNanos);
  }
}
