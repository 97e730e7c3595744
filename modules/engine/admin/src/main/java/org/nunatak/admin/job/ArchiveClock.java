package org.nunatak.admin.job;

import com.google.common.annotations.VisibleForTesting;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.nunatak.gateway.Gateway;
import org.nunatak.protocol.ClockMethods;
import org.nunatak.protocol.Futures;
import org.nunatak.runtime.Empty;
import org.nunatak.runtime.StoreException;

/**
 * The cluster's time, in which an archive starts and its lag is measured, so that a node's own wall
 * clock does not matter. Between samples it continues by the monotonic clock. Thread-safe.
 */
public final class ArchiveClock {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final Duration SAMPLE_INTERVAL = Duration.ofSeconds(5);

  private final Supplier<CompletableFuture<Long>> timeSource;
  private final LongSupplier monotonicMillis;

  /** The cluster's time minus {@link #monotonicMillis}. */
  private volatile long offsetMillis;

  // Guarded by this.
  private long nextSampleMillis;
  private long observedEpochMillis;
  private long observationMillis;

  ArchiveClock(Gateway gateway) {
    this(
        () -> gateway.getLeaderClient().call(ClockMethods.READ_TIME, Empty.INSTANCE, TIMEOUT),
        () -> TimeUnit.NANOSECONDS.toMillis(System.nanoTime()));
  }

  @VisibleForTesting
  ArchiveClock(Supplier<CompletableFuture<Long>> timeSource, LongSupplier monotonicMillis) {
    this.timeSource = timeSource;
    this.monotonicMillis = monotonicMillis;
    nextSampleMillis = monotonicMillis.getAsLong();
    offsetMillis = System.currentTimeMillis() - nextSampleMillis;
  }

  /** Asks the leader for a time that has passed, or estimates it while the leader has none. */
  public long fetchMillis() {
    try {
      return Futures.await(sampleTime());
    } catch (StoreException failure) {
      if (failure.getCode() != StoreException.Code.INVALID_INPUT) {
        throw failure;
      }
      return monotonicMillis.getAsLong() + offsetMillis;
    }
  }

  /**
   * Returns the age of {@code epochMillis}, the time of the archive's last checkpoint. It is at
   * least the time since the first call with that value, even if the cluster's clock goes back.
   * Does not block.
   */
  synchronized long measureLagMillis(long epochMillis) {
    if (monotonicMillis.getAsLong() >= nextSampleMillis) {
      nextSampleMillis = monotonicMillis.getAsLong() + SAMPLE_INTERVAL.toMillis();
      var _ = sampleTime();
    }
    long nowMillis = monotonicMillis.getAsLong();
    if (epochMillis != observedEpochMillis) {
      observedEpochMillis = epochMillis;
      observationMillis = nowMillis;
    }
    return Math.max(estimateAgeMillis(epochMillis), nowMillis - observationMillis);
  }

  long estimateAgeMillis(long epochMillis) {
    return Math.max(0, monotonicMillis.getAsLong() + offsetMillis - epochMillis);
  }

  private CompletableFuture<Long> sampleTime() {
    return timeSource
        .get()
        .thenApply(epochMillis -> {
          offsetMillis = epochMillis - monotonicMillis.getAsLong();
          return epochMillis;
        });
  }
}
