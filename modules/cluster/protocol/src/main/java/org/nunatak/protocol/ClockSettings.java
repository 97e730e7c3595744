package org.nunatak.protocol;

import java.util.List;

/**
 * The steps of the cluster's clock. A setting is the cluster's time minus the cluster's monotonic
 * time, which each leader continues with a voter's monotonic clock.
 *
 * @param offsetMillis the current setting
 * @param earlierSettings the last settings that a step has ended, oldest first
 * @param monotonicClocks at most one for each voter
 */
public record ClockSettings(
    long offsetMillis, List<Setting> earlierSettings, List<MonotonicClock> monotonicClocks) {
  public static final ClockSettings INITIAL = new ClockSettings(0, List.of(), List.of());

  /** The log records after {@code lastPosition} have their times from a later setting. */
  public record Setting(long offsetMillis, long lastPosition) {}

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
