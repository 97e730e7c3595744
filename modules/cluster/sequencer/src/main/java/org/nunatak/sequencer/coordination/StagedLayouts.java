package org.nunatak.sequencer.coordination;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.nunatak.protocol.ClusterState;
import org.nunatak.protocol.OpenLoad;
import org.nunatak.protocol.Range;
import org.nunatak.protocol.RangeMap;

/**
 * Remembers on which replicas each open load stages its segments. A load is published only if a
 * majority of each range's voters has them, so a change of voters must not take that majority away.
 */
final class StagedLayouts {
  private final Map<Long, RangeMap> rangeMapsByLoad = new TreeMap<>();
  private long missedLoadPosition;

  /** Of the replicas that a new leader finds, only the voters are known to get the segments. */
  StagedLayouts(ClusterState initialState) {
    RangeMap voterMap =
        new RangeMap(
            initialState.getRangeMap().getRanges().stream()
                .map(range -> Range.of(range.span(), range.epoch(), range.voters()))
                .toList());
    addStagingLoads(initialState, voterMap);
  }

  /** Must be called before each change of ranges. {@code position} is that of {@code state}. */
  void observeLoads(ClusterState state, long position) {
    for (long loadId : List.copyOf(rangeMapsByLoad.keySet())) {
      if (!state.isLoadOpen(loadId)) {
        RangeMap staged = requireNonNull(rangeMapsByLoad.remove(loadId));
        if (state.getRangeMap().getRanges().stream()
            .anyMatch(range -> hasNewReplica(range, staged))) {
          missedLoadPosition = position;
        }
      }
    }
    addStagingLoads(state, state.getRangeMap());
  }

  /** Returns a position at or after the end of the last load that a moving replica has missed. */
  long getMissedLoadPosition() {
    return missedLoadPosition;
  }

  /**
   * Returns whether a majority of the target voters of {@code range} gets every load's segments.
   */
  boolean isStagedOnTargetVoters(Range range) {
    Range switched = Range.of(range.span(), range.epoch(), range.targetVoters());
    return rangeMapsByLoad.values().stream()
        .flatMap(rangeMap -> rangeMap.findRanges(range.span()).stream())
        .allMatch(staged -> switched.hasMajority(staged::isStoredOn));
  }

  private void addStagingLoads(ClusterState state, RangeMap rangeMap) {
    for (OpenLoad load : state.getLoads()) {
      if (load.isStaging()) {
        rangeMapsByLoad.putIfAbsent(load.loadId(), rangeMap);
      }
    }
  }

  private static boolean hasNewReplica(Range range, RangeMap staged) {
    return !range.isSettled()
        && staged.findRanges(range.span()).stream()
            .anyMatch(old -> !old.getReplicas().containsAll(range.getReplicas()));
  }
}
