package org.nunatak.protocol;

import java.util.List;

/**
 * The steps of the cluster's clock. A setting is the cluster's time minus the cluster's monotonic
 * time, which each leader continues with a voter's monotonic clock.
 *
 * @param offsetMillis the current setting
 * @param earlierSettings the last settings that a step has ended, oldest first
 * @param monotonicClocks at most one for each voter
 * @param rebootMillis the cluster's monotonic time after the last outage that no monotonic clock
 *     has measured, or {@link Long#MIN_VALUE}
 */
public record ClockSettings(
    long offsetMillis,
    List<Setting> earlierSettings,
    List<MonotonicClock> monotonicClocks,
    long rebootMillis) {
  public static final ClockSettings INITIAL =
      new ClockSettings(0, List.of(), List.of(), Long.MIN_VALUE);

  public ClockSettings withOffset(long newOffsetMillis) {
    return new ClockSettings(newOffsetMillis, earlierSettings, monotonicClocks, rebootMillis);
  }

  public ClockSettings withEarlierSettings(List<Setting> newSettings) {
    return new ClockSettings(offsetMillis, newSettings, monotonicClocks, rebootMillis);
  }

  public ClockSettings withMonotonicClocks(List<MonotonicClock> newClocks) {
    return new ClockSettings(offsetMillis, earlierSettings, newClocks, rebootMillis);
  }

  /**
   * A setting that a step has ended.
   *
   * @param lastPosition the log records after it have their times from a later setting
   * @param endMillis the cluster's monotonic time at that step
   * @param stepMillis the size of that step, which is negative for a step back
   * @param isRepeated whether a later step has returned to this setting
   */
  public record Setting(
      long offsetMillis, long lastPosition, long endMillis, long stepMillis, boolean isRepeated) {
    public Setting shiftOffset(long shiftMillis) {
      return new Setting(
          offsetMillis + shiftMillis, lastPosition, endMillis, stepMillis, isRepeated);
    }

    public Setting withRepetition() {
      return new Setting(offsetMillis, lastPosition, endMillis, stepMillis, true);
    }
  }

  /**
   * The origin of a voter's monotonic clock.
   *
   * @param clockId see {@link org.nunatak.runtime.Environment#readMonotonicClockId}
   * @param offsetMillis the cluster's monotonic time minus this clock
   */
  public record MonotonicClock(long nodeId, long clockId, long offsetMillis) {
    public boolean isSameClock(MonotonicClock other) {
      return nodeId == other.nodeId && clockId == other.clockId;
    }
  }
}
