package org.nunatak.sequencer.coordination;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.nunatak.placement.ClusterObservation;
import org.nunatak.protocol.ClusterState;
import org.nunatak.protocol.NodeInfo;
import org.nunatak.protocol.NodeStatistics;
import org.nunatak.protocol.Range;

/**
 * Decides when a node that has joined a busy cluster may replace voters. At first its code is not
 * compiled and its memory is untouched, so it answers slowly and stalls. Until then it serves its
 * copies beside the old replicas: reads can avoid it, and no commit waits for it.
 */
final class WarmUpTracker {
  private static final long WARM_UP_NANOS = Duration.ofSeconds(40).toNanos();

  private static final long RATE_INTERVAL_NANOS = Duration.ofSeconds(2).toNanos();

  /** Nodes that join within this time of each other are equally cold. */
  private static final long SAME_AGE_NANOS = Duration.ofSeconds(15).toNanos();

  /**
   * With less read work and fewer log entries per second, nothing would warm the node up. Entries
   * count because read copies can leave the replicas of a busy cluster without any reads.
   */
  private static final double MIN_WORK_PER_SECOND = 100;

  private final Map<Long, Long> joinNanosByNode = new HashMap<>();

  private double entriesPerSecond;
  private long lastPosition;
  private long lastObservationNanos;

  /** Notes the members that are new since the last call, and the log's {@code position}. */
  void observeMembers(ClusterObservation observation, long position) {
    long elapsedNanos = observation.getNanoTime() - lastObservationNanos;
    if (joinNanosByNode.isEmpty() || elapsedNanos >= RATE_INTERVAL_NANOS) {
      entriesPerSecond =
          joinNanosByNode.isEmpty() ? 0 : (position - lastPosition) * 1e9 / elapsedNanos;
      lastPosition = position;
      lastObservationNanos = observation.getNanoTime();
    }
    ClusterState state = observation.getState();
    joinNanosByNode.keySet().removeIf(nodeId -> state.findNode(nodeId) == null);
    for (NodeInfo node : state.getNodes()) {
      joinNanosByNode.putIfAbsent(node.getNodeId(), observation.getNanoTime());
    }
  }

  /** Returns whether the switch of {@code range} should wait. That of a repair never does. */
  boolean isSwitchEarly(Range range, ClusterObservation observation) {
    long targetAgeNanos = findMinimumAge(range.targetVoters(), observation);
    return targetAgeNanos < WARM_UP_NANOS
        && findMinimumAge(range.voters(), observation) - targetAgeNanos > SAME_AGE_NANOS
        && range.voters().size() >= range.targetVoters().size()
        && range.voters().stream().allMatch(observation::isReachable)
        && sumReadWork(range.voters(), observation) + entriesPerSecond >= MIN_WORK_PER_SECOND;
  }

  private long findMinimumAge(List<Long> nodeIds, ClusterObservation observation) {
    long nowNanos = observation.getNanoTime();
    return nodeIds.stream()
        .mapToLong(nodeId -> nowNanos - joinNanosByNode.getOrDefault(nodeId, nowNanos))
        .min()
        .orElse(0);
  }

  private static double sumReadWork(List<Long> nodeIds, ClusterObservation observation) {
    return nodeIds.stream()
        .map(observation::getStatistics)
        .filter(Objects::nonNull)
        .flatMap(statistics -> statistics.ranges().stream())
        .mapToDouble(NodeStatistics.RangeStatistics::readWorkPerSecond)
        .sum();
  }
}
