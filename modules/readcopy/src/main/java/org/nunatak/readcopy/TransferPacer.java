package org.nunatak.readcopy;

import java.time.Duration;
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

  /** Creates a pacer of {@code bytesPerSecond}, where 0 means no limit. */
  TransferPacer(LongSupplier clock, long bytesPerSecond) {
    this.clock = clock;
    throttle = new CopyThrottle(clock, bytesPerSecond, () -> false);
    retryNanos = clock.getAsLong();
  }

  boolean isReady() {
    return clock.getAsLong() - retryNanos >= 0 && throttle.getDelayNanos(CopyPriority.REPAIR) == 0;
  }

  void chargeBytes(long byteCount) {
    throttle.chargeBytes(byteCount, CopyPriority.REPAIR);
  }

  void handleFailure() {
    retryNanos = clock.getAsLong() + FAILURE_DELAY.toNanos();
  }
}
