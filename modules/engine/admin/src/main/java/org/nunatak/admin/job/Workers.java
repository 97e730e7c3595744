package org.nunatak.admin.job;

import java.time.Duration;
import java.util.List;
import org.nunatak.gateway.Gateway;
import org.nunatak.protocol.ClusterState;
import org.nunatak.protocol.Heartbeat;
import org.nunatak.protocol.NodeInfo;
import org.nunatak.protocol.Span;

/** The nodes that can run jobs and tasks, as this node sees them. */
public record Workers(Gateway gateway) {
  /**
   * Returns the unsuspected members, without dedicated voters, in the order in which they joined.
   */
  public List<Long> listAvailableNodeIds() {
    ClusterState state = gateway.getClusterState();
    return state.getMetadata().listMembersWithDisks().stream()
        .map(NodeInfo::getNodeId)
        .filter(nodeId ->
            !state.isDedicatedNode(nodeId) && !gateway.getLeaderTracker().isSuspected(nodeId))
        .toList();
  }

  /** Returns the nodes that store the start of {@code span}. */
  public List<Long> listReplicas(Span span) {
    return gateway
        .getClusterState()
        .getRangeMap()
        .findRange(span.keyspace(), span.getStart())
        .getFilledReplicas();
  }

  /** Returns whether the node has left, or no leader has heard from it for {@code timeout}. */
  boolean hasFailed(long nodeId, Duration timeout) {
    Heartbeat heartbeat = gateway.getLeaderTracker().getLastHeartbeat();
    NodeInfo node = gateway.getClusterState().findNode(nodeId);
    return node == null
        || node.state() == NodeInfo.State.LOST
        || (heartbeat != null
            && heartbeat.suspects().stream()
                .anyMatch(suspect ->
                    suspect.nodeId() == nodeId && suspect.silenceMillis() >= timeout.toMillis()));
  }
}
