package org.nunatak.sequencer.time;

import java.time.Duration;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A voter's last knowledge of the cluster's time, continued by its monotonic clock. It breaks a tie
 * between two wall clocks, also across a change of the leader. Thread-safe.
 */
public final class ClockReference {
  /** Longer than an election. Also limits the effect of a jump of the monotonic clock. */
  private static final Duration MAXIMUM_AGE = Duration.ofSeconds(5);

  private record Reading(long epochMillis, long localNanos) {}

  private final LongSupplier monotonicClock;
  private volatile @Nullable Reading lastReading;

  public ClockReference(LongSupplier monotonicClock) {
    this.monotonicClock = monotonicClock;
  }

  /** Records that the cluster's time is now {@code epochMillis}. */
  void setTime(long epochMillis) {
    lastReading = new Reading(epochMillis, monotonicClock.getAsLong());
  }

  /**
   * Records a time that a leader has sent, unless an unexpired reading is later by more than the
   * skew limit. The message may have been delayed for any duration, also past an election.
   */
  void acceptAnnouncement(long epochMillis) {
    Reading reading = lastReading;
    if (reading != null) {
      long elapsedMillis = getElapsedMillis(reading);
      if (elapsedMillis <= MAXIMUM_AGE.toMillis()
          && reading.epochMillis() + elapsedMillis - epochMillis > ClusterClock.SKEW_LIMIT_MILLIS) {
        return;
      }
    }
    setTime(epochMillis);
  }

  private long getElapsedMillis(Reading reading) {
    return TimeUnit.NANOSECONDS.toMillis(monotonicClock.getAsLong() - reading.localNanos());
  }

  /** Returns the cluster's time and renews the reading, unless that has expired. */
  OptionalLong advanceTime() {
    Reading reading = lastReading;
    if (reading == null) {
      return OptionalLong.empty();
    }
    long elapsedMillis = getElapsedMillis(reading);
    if (elapsedMillis > MAXIMUM_AGE.toMillis()) {
      return OptionalLong.empty();
    }
    // Advancing by whole milliseconds keeps the remainder, however often this is called.
    lastReading =
        new Reading(
            reading.epochMillis() + elapsedMillis,
            reading.localNanos() + TimeUnit.MILLISECONDS.toNanos(elapsedMillis));
    return OptionalLong.of(reading.epochMillis() + elapsedMillis);
  }
}
