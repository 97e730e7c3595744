package org.nunatak.sequencer.time;

import com.google.common.collect.EvictingQueue;
import com.google.common.collect.Iterables;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Compares the cluster's time with the leader's monotonic clock. If the time is set and later
 * returns to an earlier setting, it was wrong in between.
 */
public final class ClockSteps {
  private static final int SETTING_COUNT_LIMIT = 8;

  /** {@code offsetMillis} is the cluster's time minus the monotonic clock. */
  private record Sample(long offsetMillis, long position) {
    static Sample create(long epochMillis, long monotonicNanos, long position) {
      return new Sample(epochMillis - TimeUnit.NANOSECONDS.toMillis(monotonicNanos), position);
    }

    boolean agreesWith(Sample other) {
      return Math.abs(offsetMillis - other.offsetMillis) <= ClusterClock.SKEW_LIMIT_MILLIS;
    }
  }

  private final Queue<Sample> samplesBeforeSteps = EvictingQueue.create(SETTING_COUNT_LIMIT);
  private @Nullable Sample lastSample;

  /**
   * Returns the log position after which the records had a wrong time, if this sample ends such a
   * period.
   *
   * @param position the last position of the log
   */
  public OptionalLong addSample(long epochMillis, long monotonicNanos, long position) {
    Sample previous = lastSample;
    Sample sample = Sample.create(epochMillis, monotonicNanos, position);
    lastSample = sample;
    if (previous == null || previous.agreesWith(sample)) {
      return OptionalLong.empty();
    }
    OptionalLong lastTimedPosition =
        samplesBeforeSteps.stream().filter(sample::agreesWith).mapToLong(Sample::position).max();
    if (lastTimedPosition.isPresent()) {
      samplesBeforeSteps.removeIf(earlier -> earlier.position() >= lastTimedPosition.getAsLong());
    } else {
      samplesBeforeSteps.add(previous);
    }
    return lastTimedPosition;
  }

  /**
   * Accepts a step that the log records as a correction. If it reverts the last step, the
   * correction covers that period. Otherwise it may be wrong itself, so the next {@link #addSample}
   * treats it like any step.
   */
  public void acceptCorrection(long epochMillis, long monotonicNanos, long position) {
    Sample sample = Sample.create(epochMillis, monotonicNanos, position);
    Sample beforeLastStep = Iterables.getLast(samplesBeforeSteps, null);
    if (beforeLastStep != null && beforeLastStep.agreesWith(sample)) {
      samplesBeforeSteps.remove(beforeLastStep);
      lastSample = sample;
    }
  }
}
