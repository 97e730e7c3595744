package org.nunatak.readcopy;

import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.nunatak.replica.CopyPriority;
import org.nunatak.replica.CopyThrottle;

/**
 * Spaces the reads that fill copies, by their size and after a failure. Confined to the copy loop.
 */
final class TransferPacer {
  private static final Duration FAILURE_DELAY = Duration.ofMillis(200);

  private final CopyThrottle throttle;
  private final LongSupplier clock;
  private long retryNanos;

  /**
   * Creates a pacer of {@code bytesPerSecond}, where 0 means no limit, that slows down while {@code
   * isUnderPressure}.
   */
  TransferPacer(LongSupplier clock, long bytesPerSecond, BooleanSupplier isUnderPressure) {
    this.clock = clock;
    throttle = new CopyThrottle(clock, bytesPerSecond, isUnderPressure);
    retryNanos = clock.getAsLong();
  }

  boolean isReady() {
    return clock.getAsLong() - retryNanos >= 0 && throttle.getDelayNanos(CopyPriority.MOVE) == 0;
  }

  void chargeBytes(long byteCount) {
    throttle.chargeBytes(byteCount, CopyPriority.MOVE);
  }

  void handleFailure() {
    retryNanos = clock.getAsLong() + FAILURE_DELAY.toNanos();
  }
}
