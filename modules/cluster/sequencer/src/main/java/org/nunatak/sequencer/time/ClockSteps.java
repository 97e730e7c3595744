package org.nunatak.sequencer.time;

import static org.nunatak.sequencer.time.ClusterClock.SKEW_LIMIT_MILLIS;

import java.time.Duration;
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
 *
 * <p>The error of the hardware clocks at a reboot is an unmeasured step. So the corrections after
 * two boots can match by chance, and the setting that such a correction has ended expires at the
 * next reboot.
 */
final class ClockSteps {
  private static final int LIST_SIZE_LIMIT = 8;

  /**
   * A smaller change of an offset is not recorded. Two such errors and two of a voter's sample must
   * stay below the skew limit, or a new leader would see a step.
   */
  private static final long DRIFT_LIMIT_MILLIS = 250;

  /** A step within this time after a reboot may be the correction of the hardware clocks. */
  private static final long BOOT_DURATION_MILLIS = Duration.ofMinutes(10).toMillis();

  /** Larger steps do not match by chance, so their settings never expire. */
  private static final long EXPIRING_STEP_LIMIT_MILLIS = Duration.ofMinutes(1).toMillis();

  private final LongSupplier localClock;
  private final Supplier<List<MonotonicClock>> voterClocks;
  private ClockSettings settings;
  private long sampledOffsetMillis;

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
      long nowMillis = epochMillis - settings.offsetMillis();
      localOffsetMillis = nowMillis - localClock.getAsLong();
      if (!settings.monotonicClocks().isEmpty()) {
        recordReboot(nowMillis);
      }
    } else {
      // The upper median, because the monotonic clock of a suspended machine falls behind.
      localOffsetMillis = offsets[offsets.length / 2];
      expectedMillis =
          OptionalLong.of(localClock.getAsLong() + localOffsetMillis + settings.offsetMillis());
    }
    updateMonotonicClocks();
    return expectedMillis;
  }

  /**
   * Removes the settings of the previous boot's hardware clocks, and the monotonic clocks. The
   * monotonic time has kept the error of those hardware clocks, so the offsets of all settings
   * before them change by the step that corrected it.
   */
  private void recordReboot(long nowMillis) {
    List<Setting> earlierSettings = new ArrayList<>();
    for (Setting setting : settings.earlierSettings()) {
      if (isBootCorrection(setting)) {
        earlierSettings.replaceAll(earlier -> earlier.shiftOffset(setting.stepMillis()));
      } else {
        earlierSettings.add(setting);
      }
    }
    settings =
        new ClockSettings(
            settings.offsetMillis(), List.copyOf(earlierSettings), List.of(), nowMillis);
  }

  private boolean isBootCorrection(Setting setting) {
    return !setting.isRepeated()
        && Math.abs(setting.stepMillis()) <= EXPIRING_STEP_LIMIT_MILLIS
        && setting.endMillis() >= settings.rebootMillis()
        && setting.endMillis() <= settings.rebootMillis() + BOOT_DURATION_MILLIS;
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
    settings = settings.withMonotonicClocks(copyLast(clocks));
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
    long nowMillis = startMillis + localOffsetMillis;
    long offsetMillis = time.getAsLong() - nowMillis;
    if (!isSameSetting(offsetMillis, sampledOffsetMillis)) {
      recordStep(offsetMillis, lastPosition, nowMillis);
    } else if (Math.abs(offsetMillis - settings.offsetMillis()) > DRIFT_LIMIT_MILLIS) {
      settings = settings.withOffset(offsetMillis);
    }
    sampledOffsetMillis = offsetMillis;
    return time;
  }

  /** Only a step returns to an earlier setting; a clock that drifts to it does not. */
  private void recordStep(long offsetMillis, long lastPosition, long nowMillis) {
    List<Setting> earlierSettings = new ArrayList<>(settings.earlierSettings());
    earlierSettings.replaceAll(setting ->
        isSameSetting(setting.offsetMillis(), offsetMillis) ? setting.withRepetition() : setting);
    earlierSettings.add(
        new Setting(
            sampledOffsetMillis,
            lastPosition,
            nowMillis,
            offsetMillis - sampledOffsetMillis,
            /* isRepeated= */ false));
    settings = settings.withOffset(offsetMillis).withEarlierSettings(copyLast(earlierSettings));
  }

  /**
   * Removes the settings between an earlier one and the clock's return to it. Returns the log
   * position after which the records had a wrong time, if there was such a return.
   */
  OptionalLong removeRevertedSteps() {
    List<Setting> earlierSettings = settings.earlierSettings();
    for (int index = 0; index < earlierSettings.size(); index++) {
      Setting setting = earlierSettings.get(index);
      if (setting.isRepeated()) {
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
    if (index >= 0 && settings.earlierSettings().get(index).isRepeated()) {
      retainEarlierSettings(index);
    }
  }

  private void retainEarlierSettings(int count) {
    settings =
        settings.withEarlierSettings(List.copyOf(settings.earlierSettings().subList(0, count)));
  }

  private static boolean isSameSetting(long offsetMillis, long otherOffsetMillis) {
    return Math.abs(offsetMillis - otherOffsetMillis) <= SKEW_LIMIT_MILLIS;
  }

  private static <T> List<T> copyLast(List<T> list) {
    return List.copyOf(list.subList(Math.max(0, list.size() - LIST_SIZE_LIMIT), list.size()));
  }
}
