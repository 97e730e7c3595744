package org.nunatak.sequencer.time;

import static org.nunatak.sequencer.time.ClusterClock.SKEW_LIMIT_MILLIS;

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
  private @Nullable Reading lastReading;

  /** The first of the consecutive announcements that were rejected and agree with each other. */
  private @Nullable Reading rejectedReading;

  public ClockReference(LongSupplier monotonicClock) {
    this.monotonicClock = monotonicClock;
  }

  /** Records that the cluster's time is now {@code epochMillis}. */
  synchronized void setTime(long epochMillis) {
    lastReading = new Reading(epochMillis, monotonicClock.getAsLong());
    rejectedReading = null;
  }

  /**
   * Records a time that a leader has sent. The message may have been delayed for any duration, also
   * past an election or by a pause of this process. So a time that is behind the reading by more
   * than the skew limit counts only once the announcements have kept to it for {@link
   * #MAXIMUM_AGE}, which a backlog of messages does not.
   */
  synchronized void acceptAnnouncement(long epochMillis) {
    if (lastReading == null || extrapolateTime(lastReading) - epochMillis <= SKEW_LIMIT_MILLIS) {
      setTime(epochMillis);
    } else if (rejectedReading == null || !matchesReading(epochMillis, rejectedReading)) {
      rejectedReading = new Reading(epochMillis, monotonicClock.getAsLong());
    } else if (getElapsedMillis(rejectedReading) > MAXIMUM_AGE.toMillis()) {
      setTime(epochMillis);
    }
  }

  private boolean matchesReading(long epochMillis, Reading reading) {
    return Math.abs(extrapolateTime(reading) - epochMillis) <= SKEW_LIMIT_MILLIS;
  }

  private long extrapolateTime(Reading reading) {
    return reading.epochMillis() + getElapsedMillis(reading);
  }

  private long getElapsedMillis(Reading reading) {
    return TimeUnit.NANOSECONDS.toMillis(monotonicClock.getAsLong() - reading.localNanos());
  }

  /**
   * Returns the cluster's time and renews the reading, unless that has expired and the two
   * disagreeing wall clocks do not confirm it.
   */
  synchronized OptionalLong advanceTime(long localMillis, long remoteMillis) {
    Reading reading = lastReading;
    if (reading == null) {
      return OptionalLong.empty();
    }
    long elapsedMillis = getElapsedMillis(reading);
    // The local wall clock may have jumped along with the monotonic one. So it confirms the reading
    // only if the remote clock is evidently the wrong one, by showing a time before that reading.
    boolean isConfirmed =
        matchesReading(remoteMillis, reading)
            || (matchesReading(localMillis, reading)
                && reading.epochMillis() - remoteMillis > SKEW_LIMIT_MILLIS);
    if (elapsedMillis > MAXIMUM_AGE.toMillis() && !isConfirmed) {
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
