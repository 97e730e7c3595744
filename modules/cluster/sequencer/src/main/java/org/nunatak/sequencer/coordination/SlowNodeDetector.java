package org.nunatak.sequencer.coordination;

import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.nunatak.protocol.ClusterState;
import org.nunatak.protocol.NodeInfo;
import org.nunatak.protocol.PeerHealth;

/**
 * Finds the slow machines that clients of other nodes depend on: relays, the snapshot delegate and
 * the leader itself. Majorities and hedged reads already mask any other (journal/peer-health.md).
 */
public final class SlowNodeDetector {
  /** Bounds the rate of handovers if the work of leading is what makes a node slow. */
  private static final long HANDOVER_INTERVAL_NANOS = Duration.ofSeconds(30).toNanos();

  private final PeerHealth health;
  private List<Long> slowNodeIds = List.of();
  private long lastHandoverNanos;

  public SlowNodeDetector(PeerHealth health, long nowNanos) {
    this.health = health;
    lastHandoverNanos = nowNanos;
  }

  /** Returns the nodes that must not be relays. They are watched until they are fast again. */
  List<Long> updateSlowNodes(ClusterState state, List<NodeInfo> relays) {
    Set<Long> watchedIds = new LinkedHashSet<>(slowNodeIds);
    watchedIds.removeIf(nodeId -> state.findNode(nodeId) == null);
    watchedIds.addAll(state.getLogVoters());
    relays.forEach(relay -> watchedIds.add(relay.getNodeId()));
    health.setWatchedNodes(watchedIds);
    slowNodeIds = health.findSlowNodes(watchedIds);
    return slowNodeIds;
  }

  /** Returns whether the leader is slow and may hand over now, and if so counts that handover. */
  public boolean tryStartHandover(ClusterState state, long nowNanos) {
    if (nowNanos - lastHandoverNanos < HANDOVER_INTERVAL_NANOS
        || !health.isSlowerThanVoters(state.getLogVoters())) {
      return false;
    }
    lastHandoverNanos = nowNanos;
    return true;
  }

  public boolean isSlow(long nodeId) {
    return slowNodeIds.contains(nodeId);
  }

  public void stopWatching() {
    health.setWatchedNodes(List.of());
  }
}
