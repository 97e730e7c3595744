package org.nunatak.readcopy;

import java.time.Duration;
import java.util.function.LongSupplier;

/** Postpones the reads of a fetcher after a failure. Confined to the copy loop. */
final class FailureDelay {
  private static final Duration DELAY = Duration.ofMillis(200);

  private final LongSupplier clock;
  private long retryNanos;

  FailureDelay(LongSupplier clock) {
    this.clock = clock;
    retryNanos = clock.getAsLong();
  }

  boolean hasElapsed() {
    return clock.getAsLong() - retryNanos >= 0;
  }

  void recordFailure() {
    retryNanos = clock.getAsLong() + DELAY.toNanos();
  }
}
