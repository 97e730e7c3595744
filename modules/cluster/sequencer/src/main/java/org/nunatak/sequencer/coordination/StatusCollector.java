package org.nunatak.sequencer.coordination;

import java.util.concurrent.CompletableFuture;
import org.nunatak.protocol.ClusterState;
import org.nunatak.protocol.ClusterStatus;
import org.nunatak.protocol.ClusterSummary;
import org.nunatak.protocol.NodeInfo;
import org.nunatak.protocol.ProgressReport;
import org.nunatak.sequencer.leader.AcknowledgementTracker;
import org.nunatak.sequencer.leader.LeaderContext;
import org.nunatak.sequencer.leader.NodeTracker;

/** Describes the cluster as the leader sees it. */
public final class StatusCollector {
  private final LeaderContext context;
  private final AcknowledgementTracker acknowledgements;
  private final MembershipCoordinator membership;

  public StatusCollector(
      LeaderContext context,
      AcknowledgementTracker acknowledgements,
      MembershipCoordinator membership) {
    this.context = context;
    this.acknowledgements = acknowledgements;
    this.membership = membership;
  }

  public CompletableFuture<ClusterStatus> getStatus() {
    ClusterState state = context.getState();
    return CompletableFuture.completedFuture(
        new ClusterStatus(
            context.nodes().getLeaderId(),
            context.committedLog().getHead().position(),
            acknowledgements.getSnapshot(),
            context.committedLog().getRetainedBytes(),
            isClusterSettled(),
            state.getMetadata(),
            state.getNodes().stream().map(this::createNodeStatus).toList()));
  }

  public CompletableFuture<ClusterSummary> getSummary(long nodeId) {
    NodeInfo node = context.getState().findNode(nodeId);
    long unreachableCount =
        context.getState().getNodes().stream()
            .filter(member -> !context.nodes().isReachable(member.getNodeId()))
            .count();
    return CompletableFuture.completedFuture(
        new ClusterSummary(
            context.nodes().getLeaderId(),
            context.committedLog().getHead().position(),
            acknowledgements.getSnapshot(),
            context.committedLog().getRetainedBytes(),
            isClusterSettled(),
            (int) unreachableCount,
            node == null ? null : createNodeStatus(node)));
  }

  private ClusterStatus.NodeStatus createNodeStatus(NodeInfo node) {
    NodeTracker nodes = context.nodes();
    long nodeId = node.getNodeId();
    return new ClusterStatus.NodeStatus(
        node, nodes.isReachable(nodeId), nodes.getProgress(nodeId), nodes.getStatistics(nodeId));
  }

  private boolean isClusterSettled() {
    ClusterState state = context.getState();
    int voterCount = Math.min(state.getReplicationFactor(), state.getNodes().size());
    return context.isInitiallyReplicated()
        && state.getNodes().stream().allMatch(this::isNodeSettled)
        && membership.areLogVotersSettled()
        && state.getRangeMap().getRanges().stream()
            .allMatch(range -> range.isSettled() && range.voters().size() == voterCount);
  }

  private boolean isNodeSettled(NodeInfo node) {
    ProgressReport progress = context.nodes().getProgress(node.getNodeId());
    return context.nodes().isReachable(node.getNodeId())
        && node.state() == NodeInfo.State.ACTIVE
        && progress != null
        && progress.gaps().isEmpty();
  }
}
