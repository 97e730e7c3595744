package org.nunatak.clustersimulation;

import static org.nunatak.sequencer.time.ClusterClock.SKEW_LIMIT_MILLIS;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.nunatak.protocol.ClockState;

/**
 * Bounds the retired times by the machines' wall clocks. No time is retired that no clock has
 * reached, and the time of a log entry only if the clocks have since gone back past it.
 */
final class JustifiedRetirement {
  /** A state with this many retired intervals may have merged some, with the times between them. */
  private static final int MERGED_INTERVAL_COUNT = 8;

  private final Recorder recorder;
  private final SimulatedCluster cluster;
  private final ReferenceModel history;
  private final Set<ClockState.Interval> intervals = new HashSet<>();

  /** For each sample of the clocks, a lower bound of the time that a correction can return to. */
  private final List<Long> lowerBoundsMillis = new ArrayList<>();

  private final NavigableMap<Long, Integer> sampleIndexesByEntryTime = new TreeMap<>();
  private long highestMillis;
  private boolean isConfirmed;
  private boolean hasInitialState;

  JustifiedRetirement(Recorder recorder, SimulatedCluster cluster, ReferenceModel history) {
    this.recorder = recorder;
    this.cluster = cluster;
    this.history = history;
  }

  void sampleClocks() {
    long[] times =
        cluster.listMembers().stream()
            .mapToLong(member -> member.getMachine().getEnvironment().getEpochMillis())
            .sorted()
            .toArray();
    if (times.length > 0) {
      // Among three or more voters, one clock does not set the time.
      boolean needsTwoClocks = times.length > 1 && history.getState().getLogVoters().size() >= 3;
      lowerBoundsMillis.add(times[needsTwoClocks ? 1 : 0]);
    }
    for (Member member : cluster.listMembers()) {
      highestMillis = Math.max(highestMillis, member.getMachine().getHighestEpochMillis());
    }
  }

  /**
   * Takes the time of an entry that precedes all corrections that {@link #checkState} has yet to
   * see.
   */
  void addEntryTime(long epochMillis) {
    if (!isRetired(epochMillis)) {
      sampleIndexesByEntryTime.putIfAbsent(epochMillis, Math.max(0, lowerBoundsMillis.size() - 1));
    }
  }

  /** Checks and adds the retired intervals of a node's committed {@code state}. */
  void checkState(ClockState state) {
    if (!hasInitialState) {
      // A run may continue the files of another, whose clocks it has not seen.
      intervals.addAll(state.retiredIntervals());
      hasInitialState = true;
    }
    // The first comparison of three clocks retires all closed times of the founder's clock.
    boolean isFirstComparison = state.isConfirmed() && !isConfirmed;
    isConfirmed |= state.isConfirmed();
    for (ClockState.Interval interval : state.retiredIntervals()) {
      if (intervals.add(interval)) {
        sampleClocks();
        recorder.countEvent("times retired");
        recorder.check(
            this,
            interval.beforeMillis() - 1 <= highestMillis + SKEW_LIMIT_MILLIS,
            "%s is retired, but no clock has shown a time after %d",
            interval,
            highestMillis);
        NavigableMap<Long, Integer> retiredEntries =
            sampleIndexesByEntryTime.subMap(
                interval.afterMillis(), false, interval.beforeMillis(), false);
        if (!isFirstComparison && state.retiredIntervals().size() < MERGED_INTERVAL_COUNT) {
          retiredEntries.forEach(this::checkEntryTime);
        }
        retiredEntries.clear();
      }
    }
  }

  boolean isRetired(long epochMillis) {
    return intervals.stream().anyMatch(interval -> interval.containsTime(epochMillis));
  }

  private void checkEntryTime(long epochMillis, int sampleIndex) {
    long lowestMillis =
        Collections.min(lowerBoundsMillis.subList(sampleIndex, lowerBoundsMillis.size()));
    recorder.check(
        this,
        lowestMillis <= epochMillis + SKEW_LIMIT_MILLIS,
        "the time %d of an entry is retired, but the clocks have not gone back before %d",
        epochMillis,
        lowestMillis);
  }
}
