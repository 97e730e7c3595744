package org.nunatak.sequencer.coordination;

import com.google.common.math.Quantiles;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.nunatak.protocol.ClusterState;
import org.nunatak.protocol.LeaderTracker;
import org.nunatak.protocol.NodeInfo;
import org.nunatak.protocol.PeerHealth;

/**
 * Finds the slow machines that clients of other nodes depend on: relays and the leader itself.
 * Majorities and hedged reads already mask any other (journal/peer-health.md).
 *
 * <p>A node is slow if its round trips are, and contended if its host withholds much more CPU time
 * than most. Contention shows before a node has a role, so it ranks the candidates for one.
 */
public final class SlowNodeDetector {
  /** A node is contended from this excess over the median until the excess is below half of it. */
  private static final double EXCESS_STOLEN_FRACTION = 0.05;

  /** Hosts often withhold CPU time for some seconds, which costs less than a handover. */
  private static final long SLOW_LEADER_TICK_LIMIT =
      Duration.ofSeconds(15).dividedBy(LeaderTracker.HEARTBEAT_INTERVAL);

  private final PeerHealth health;
  private long slowLeaderTickCount;
  private Map<Long, Double> stolenFractionsByNode = Map.of();
  private Set<Long> contendedIds = Set.of();
  private List<Long> slowNodeIds = List.of();

  public SlowNodeDetector(PeerHealth health) {
    this.health = health;
  }

  /** Returns the nodes that must not be relays. Slow ones are watched until they are fast again. */
  Set<Long> updateSlowNodes(ClusterState state, List<NodeInfo> relays) {
    Set<Long> watchedIds = new LinkedHashSet<>(slowNodeIds);
    watchedIds.removeIf(nodeId -> state.findNode(nodeId) == null);
    watchedIds.addAll(state.getLogVoters());
    relays.forEach(relay -> watchedIds.add(relay.getNodeId()));
    health.setWatchedNodes(watchedIds);
    slowNodeIds = health.findSlowNodes(watchedIds);
    return Set.copyOf(slowNodeIds);
  }

  public void setStolenFractions(Map<Long, Double> fractionsByNode) {
    stolenFractionsByNode = Map.copyOf(fractionsByNode);
    double median =
        fractionsByNode.isEmpty() ? 0 : Quantiles.median().compute(fractionsByNode.values());
    contendedIds =
        fractionsByNode.keySet().stream()
            .filter(nodeId ->
                getStolenFraction(nodeId) - median
                    > EXCESS_STOLEN_FRACTION / (isContended(nodeId) ? 2 : 1))
            .collect(Collectors.toUnmodifiableSet());
  }

  private double getStolenFraction(long nodeId) {
    return stolenFractionsByNode.getOrDefault(nodeId, 0.0);
  }

  /** Returns the fraction of CPU time that a contended node's host withholds, or else 0. */
  double getContention(long nodeId) {
    return isContended(nodeId) ? getStolenFraction(nodeId) : 0;
  }

  boolean isContended(long nodeId) {
    return contendedIds.contains(nodeId);
  }

  /** Returns whether another leader would be worth a handover. Called at each tick. */
  public boolean checkLeaderSlowness(List<Long> voterIds) {
    slowLeaderTickCount = health.isSlowerThanVoters(voterIds) ? slowLeaderTickCount + 1 : 0;
    return slowLeaderTickCount > SLOW_LEADER_TICK_LIMIT || health.isMuchSlowerThanVoters(voterIds);
  }

  public boolean isSlow(long nodeId) {
    return slowNodeIds.contains(nodeId);
  }

  public void stopWatching() {
    health.setWatchedNodes(List.of());
  }
}
