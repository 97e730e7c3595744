package org.nunatak.sequencer.coordination;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.nunatak.placement.NodeRole;
import org.nunatak.protocol.ClusterMetadata;
import org.nunatak.protocol.ClusterState;
import org.nunatak.protocol.JoinRequest;
import org.nunatak.protocol.LeaderMethods;
import org.nunatak.protocol.LogRecord;
import org.nunatak.protocol.NodeInfo;
import org.nunatak.rpc.Peer;
import org.nunatak.runtime.Empty;
import org.nunatak.runtime.ProgramVersion;
import org.nunatak.runtime.StoreException;
import org.nunatak.sequencer.leader.LeaderContext;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Adds, updates and decommissions members, and keeps the log voters as placement chooses. */
public final class MembershipCoordinator {
  private static final Logger LOGGER = LoggerFactory.getLogger(MembershipCoordinator.class);

  private final LeaderContext context;

  public MembershipCoordinator(LeaderContext context) {
    this.context = context;
  }

  /** Returns whether the node is a member afterwards. */
  public CompletableFuture<Boolean> join(JoinRequest request) {
    NodeInfo joining = request.node();
    ClusterState state = context.getState();
    checkProgram(joining, state.getMetadata().getClusterVersion());
    boolean isAdmitted =
        state.findNode(joining.getNodeId()) != null
            || request.directoryNodeIds().stream().noneMatch(state::isDecommissioned);
    if (isAdmitted) {
      admitNode(request);
    } else {
      LOGGER.warn("refusing the decommissioned node {}", joining.peer());
    }
    return context.appender().waitForLastCommit().thenApply(_ -> isAdmitted);
  }

  private static void checkProgram(NodeInfo joining, int clusterVersion) {
    ProgramVersion program = requireNonNull(joining.program());
    if (!program.supportsVersion(clusterVersion)) {
      throw new StoreException(
          StoreException.Code.CONFLICT,
          "this node cannot join: the cluster has version %d, and %s"
              .formatted(clusterVersion, program.describeSupport()));
    }
  }

  /** Commits a cluster version, unless a member has joined since {@code prepared} was collected. */
  public Empty setClusterVersion(LeaderMethods.PreparedVersion prepared) {
    ClusterMetadata metadata = context.getState().getMetadata();
    if (prepared.version() > metadata.getClusterVersion()) {
      for (NodeInfo node : metadata.listMembersWithDisks()) {
        if (!prepared.nodeIds().contains(node.getNodeId())) {
          throw new StoreException(
              StoreException.Code.CONFLICT,
              "node %d has not confirmed cluster version %d; repeat the finalization"
                  .formatted(node.getNodeId(), prepared.version()));
        }
      }
      LOGGER.info("finalizing cluster version {}", prepared.version());
      context.appender().append(new LogRecord.SetClusterVersion(prepared.version()));
    }
    return Empty.INSTANCE;
  }

  /**
   * Leaves a cluster version that {@code program} cannot write, as in the data of an earlier
   * release after a full stop. Only {@link LineageCoordinator}'s first record may precede this.
   */
  public void activateOldestVersion(ProgramVersion program) {
    int version = program.oldestClusterVersion();
    if (context.getState().getMetadata().getClusterVersion() < version) {
      LOGGER.info("activating cluster version {}, the oldest that this release supports", version);
      context.appender().append(new LogRecord.SetClusterVersion(version));
    }
  }

  private void admitNode(JoinRequest request) {
    NodeInfo joining = request.node();
    for (NodeInfo node : context.getState().getNodes()) {
      if (node.getNodeId() != joining.getNodeId()
          && node.peer().withoutNodeId().equals(joining.peer().withoutNodeId())
          && node.state() == NodeInfo.State.ACTIVE) {
        putNode(node.withState(NodeInfo.State.LOST));
      }
    }
    NodeInfo existing = context.getState().findNode(joining.getNodeId());
    List<Long> nodeIds =
        existing == null ? request.directoryNodeIds() : List.of(joining.getNodeId());
    boolean isLeaving =
        nodeIds.stream()
            .map(context.getState()::findNode)
            .anyMatch(node -> node != null && node.state() == NodeInfo.State.DECOMMISSIONING);
    putNode(isLeaving ? joining.withState(NodeInfo.State.DECOMMISSIONING) : joining);
    if (existing == null) {
      context.nodes().addJoiningNode(joining.getNodeId());
    }
  }

  /** Starts to decommission all of {@code nodeIds}, or none if too few nodes would remain. */
  public Empty decommission(long[] nodeIds) {
    ClusterState state = context.getState();
    List<NodeInfo> leavingNodes = new ArrayList<>();
    for (long nodeId : nodeIds) {
      NodeInfo node = state.findNode(nodeId);
      if (node == null) {
        throw new StoreException(
            StoreException.Code.INVALID_INPUT, "node %d is not a member".formatted(nodeId));
      }
      leavingNodes.add(node);
    }
    if (leavingNodes.stream().anyMatch(node -> node.state() == NodeInfo.State.ACTIVE)) {
      long remainingCount =
          state.getNodes().stream()
              .filter(node ->
                  !leavingNodes.contains(node)
                      && NodeRole.classifyNode(node, context.nodes(), context.settings())
                          != NodeRole.LEAVING)
              .count();
      if (remainingCount < state.getReplicationFactor()) {
        throw new StoreException(
            StoreException.Code.INVALID_INPUT,
            "decommissioning would leave %d nodes, fewer than the replication factor %d; a node that has been down for repair-delay does not count"
                .formatted(remainingCount, state.getReplicationFactor()));
      }
    }
    leavingNodes.forEach(node -> putNode(node.withState(NodeInfo.State.DECOMMISSIONING)));
    return Empty.INSTANCE;
  }

  public void removeNode(long nodeId) {
    ClusterState state = context.getState();
    NodeInfo node = state.findNode(nodeId);
    if (node != null && state.isRemovable(nodeId)) {
      LOGGER.info("removing node {}", nodeId);
      context
          .appender()
          .append(
              node.state() == NodeInfo.State.DECOMMISSIONING
                  ? new LogRecord.PutNode(node.withState(NodeInfo.State.DECOMMISSIONED))
                  : new LogRecord.RemoveNode(nodeId));
    }
  }

  /** Steers the log toward the chosen voters, and publishes the ones that it has. */
  public void updateLogVoters() {
    List<Long> voterIds = getVoterIds();
    if (!voterIds.equals(context.getState().getLogVoters())) {
      context.appender().append(new LogRecord.SetLogVoters(voterIds));
    }
    context
        .log()
        .setTargetVoters(
            context.placement().chooseLogVoters(context.nodes()).stream()
                .map(nodeId -> requireNonNull(context.getState().findNode(nodeId)).peer())
                .toList());
  }

  boolean areLogVotersSettled() {
    return Set.copyOf(context.placement().chooseLogVoters(context.nodes()))
        .equals(Set.copyOf(context.getState().getLogVoters()));
  }

  private List<Long> getVoterIds() {
    return context.log().getVoters().stream().map(Peer::nodeId).sorted().toList();
  }

  private void putNode(NodeInfo node) {
    if (!node.equals(context.getState().findNode(node.getNodeId()))) {
      LOGGER.info("member changed: {}", node);
      context.appender().append(new LogRecord.PutNode(node));
    }
  }
}
