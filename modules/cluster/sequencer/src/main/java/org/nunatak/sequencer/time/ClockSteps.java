package org.nunatak.sequencer.time;

import static org.nunatak.sequencer.time.ClusterClock.SKEW_LIMIT_MILLIS;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.nunatak.protocol.ClockSettings;
import org.nunatak.protocol.ClockSettings.MonotonicClock;
import org.nunatak.protocol.ClockSettings.Setting;

/**
 * Compares the cluster's time with a monotonic time. If the time is set and later returns to an
 * earlier setting, it was wrong in between. Continues the {@link ClockSettings} of the log, so the
 * two steps may precede different leaderships.
 */
final class ClockSteps {
  private static final int LIST_SIZE_LIMIT = 8;

  /**
   * A smaller change of an offset is not recorded. Two such errors and two of a voter's sample must
   * stay below the skew limit, or a new leader would see a step.
   */
  private static final long DRIFT_LIMIT_MILLIS = 250;

  private final LongSupplier localClock;
  private final Supplier<List<MonotonicClock>> voterClocks;
  private ClockSettings settings;
  private long sampledOffsetMillis;

  /** Initially true, because the previous leader may have ended right after a step. */
  private boolean hasUncheckedStep = true;

  /** The cluster's monotonic time minus the local one. */
  private long localOffsetMillis;

  /**
   * @param localClock the leader's monotonic clock, in milliseconds
   * @param voterClocks see {@link VoterClocks#estimateMonotonicClocks}
   */
  ClockSteps(
      LongSupplier localClock, Supplier<List<MonotonicClock>> voterClocks, ClockSettings settings) {
    this.localClock = localClock;
    this.voterClocks = voterClocks;
    this.settings = settings;
    sampledOffsetMillis = settings.offsetMillis();
  }

  ClockSettings getSettings() {
    return settings;
  }

  /**
   * Continues the cluster's monotonic time, at the first reading of a leadership. Returns the time
   * that the recorded setting would now show. If no recorded monotonic clock still runs, it returns
   * nothing and assumes that there was no step.
   */
  OptionalLong resumeMonotonicTime(long epochMillis) {
    long[] offsets =
        voterClocks.get().stream()
            .flatMapToLong(current ->
                settings.monotonicClocks().stream()
                    .filter(current::isSameClock)
                    .mapToLong(recorded -> recorded.offsetMillis() - current.offsetMillis()))
            .sorted()
            .toArray();
    OptionalLong expectedMillis = OptionalLong.empty();
    if (offsets.length == 0) {
      localOffsetMillis = epochMillis - localClock.getAsLong() - settings.offsetMillis();
      settings = new ClockSettings(settings.offsetMillis(), settings.earlierSettings(), List.of());
    } else {
      // The upper median, because the monotonic clock of a suspended machine falls behind.
      localOffsetMillis = offsets[offsets.length / 2];
      expectedMillis =
          OptionalLong.of(localClock.getAsLong() + localOffsetMillis + settings.offsetMillis());
    }
    updateMonotonicClocks();
    return expectedMillis;
  }

  /** Records the voters' monotonic clocks that are new, or have drifted. */
  void updateMonotonicClocks() {
    List<MonotonicClock> clocks = new ArrayList<>(settings.monotonicClocks());
    for (MonotonicClock current : voterClocks.get()) {
      long offsetMillis = current.offsetMillis() + localOffsetMillis;
      if (clocks.stream()
          .filter(current::isSameClock)
          .allMatch(clock -> Math.abs(clock.offsetMillis() - offsetMillis) > DRIFT_LIMIT_MILLIS)) {
        clocks.removeIf(clock -> clock.nodeId() == current.nodeId());
        clocks.add(new MonotonicClock(current.nodeId(), current.clockId(), offsetMillis));
      }
    }
    settings =
        new ClockSettings(settings.offsetMillis(), settings.earlierSettings(), copyLast(clocks));
  }

  /**
   * Reads {@code clusterClock} once, records a step of it, and returns the reading.
   *
   * @param lastPosition the last position of the log
   */
  OptionalLong sampleTime(Supplier<OptionalLong> clusterClock, long lastPosition) {
    long startMillis = localClock.getAsLong();
    OptionalLong time = clusterClock.get();
    // A pause between the readings of the two clocks is no step.
    if (time.isEmpty() || localClock.getAsLong() - startMillis > DRIFT_LIMIT_MILLIS) {
      return time;
    }
    long offsetMillis = time.getAsLong() - startMillis - localOffsetMillis;
    if (!isSameSetting(offsetMillis, sampledOffsetMillis)) {
      hasUncheckedStep = true;
      List<Setting> earlierSettings = new ArrayList<>(settings.earlierSettings());
      earlierSettings.add(new Setting(sampledOffsetMillis, lastPosition));
      settings =
          new ClockSettings(offsetMillis, copyLast(earlierSettings), settings.monotonicClocks());
    } else if (Math.abs(offsetMillis - settings.offsetMillis()) > DRIFT_LIMIT_MILLIS) {
      settings =
          new ClockSettings(offsetMillis, settings.earlierSettings(), settings.monotonicClocks());
    }
    sampledOffsetMillis = offsetMillis;
    return time;
  }

  /**
   * Removes the settings between an earlier one and the clock's return to it. Returns the log
   * position after which the records had a wrong time, if there was such a return.
   */
  OptionalLong removeRevertedSteps() {
    // A clock that drifts past an earlier setting has not returned to it.
    if (!hasUncheckedStep) {
      return OptionalLong.empty();
    }
    hasUncheckedStep = false;
    List<Setting> earlierSettings = settings.earlierSettings();
    for (int index = 0; index < earlierSettings.size(); index++) {
      Setting setting = earlierSettings.get(index);
      if (isRepeated(index)) {
        retainEarlierSettings(index);
        return OptionalLong.of(setting.lastPosition());
      }
    }
    return OptionalLong.empty();
  }

  /**
   * Accepts the last step, which the log records as a correction. If it reverts the step before,
   * the correction covers that period. Otherwise it may be wrong itself, and stays like any step.
   */
  void acceptCorrection() {
    int index = settings.earlierSettings().size() - 2;
    if (index >= 0 && isRepeated(index)) {
      retainEarlierSettings(index);
    }
  }

  /** Returns whether the clock has returned to the earlier setting at {@code index}. */
  private boolean isRepeated(int index) {
    List<Setting> earlierSettings = settings.earlierSettings();
    long offsetMillis = earlierSettings.get(index).offsetMillis();
    return index + 1 < earlierSettings.size()
        && (isSameSetting(offsetMillis, sampledOffsetMillis)
            || earlierSettings.stream()
                .skip(index + 2L)
                .anyMatch(later -> isSameSetting(offsetMillis, later.offsetMillis())));
  }

  private void retainEarlierSettings(int count) {
    settings =
        new ClockSettings(
            settings.offsetMillis(),
            List.copyOf(settings.earlierSettings().subList(0, count)),
            settings.monotonicClocks());
  }

  private static boolean isSameSetting(long offsetMillis, long otherOffsetMillis) {
    return Math.abs(offsetMillis - otherOffsetMillis) <= SKEW_LIMIT_MILLIS;
  }

  private static <T> List<T> copyLast(List<T> list) {
    return List.copyOf(list.subList(Math.max(0, list.size() - LIST_SIZE_LIMIT), list.size()));
  }
}
