package org.nunatak.node;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.nunatak.gateway.NodeGateway;
import org.nunatak.protocol.ClusterState;
import org.nunatak.protocol.Timeline;
import org.nunatak.rpc.Peer;
import org.nunatak.rpc.RpcMethod;
import org.nunatak.runtime.DivergenceException;
import org.nunatak.runtime.Environment;

/**
 * Halts this node if the contact with another cluster shows that its own is a second one.
 * Thread-safe.
 */
final class OtherClusterGuard {
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);

  record Removal(boolean isRemoved, Timeline timeline) {}

  /**
   * Whether the callee's cluster has removed a node ID. It is called at every cluster version,
   * because the refusal of a release without it equals the answer false.
   */
  private static final RpcMethod<Long, Removal> IS_REMOVED =
      RpcMethod.of("node.isRemoved", Long.class, Removal.class);

  private final Environment environment;
  private final NodeGateway gateway;

  OtherClusterGuard(Environment environment, NodeGateway gateway) {
    this.environment = environment;
    this.gateway = gateway;
    gateway
        .getTransport()
        .register(
            IS_REMOVED,
            Runnable::run,
            nodeId ->
                CompletableFuture.completedFuture(
                    new Removal(
                        gateway.getClusterState().isDecommissioned(nodeId), getTimeline())));
  }

  /**
   * Checks the node at {@code address}, which this node has called as a member or a seed. This node
   * halts if that one's cluster is a recovery of its own, and has removed it. Callers are not
   * checked, so the recovery of a copy on other addresses halts no node.
   */
  void checkAnswer(Peer address, Discovery.Announcement answer) {
    if (answer.clusterId() == 0 || answer.clusterId() == gateway.getClusterId()) {
      return;
    }
    gateway
        .getTransport()
        .call(address, IS_REMOVED, gateway.getNodeId(), CALL_TIMEOUT)
        .thenAccept(removal -> {
          if (removal.isRemoved() && isContinuedBy(removal.timeline())) {
            environment.halt(
                DivergenceException.createRemoved(
                    "%s continues the cluster as %x".formatted(answer.self(), answer.clusterId())));
          }
        });
  }

  /**
   * Halts a node whose address is that of a member of another cluster: it was emptied, and then
   * started standalone or initialized while cut off. A node with peers yields only to a cluster
   * that has a leader, and is not the one from which its own was recovered.
   */
  void checkSender(Discovery.Request request) {
    Discovery.Announcement sender = request.announcement();
    if (!request.isToMember() || sender.clusterId() == gateway.getClusterId()) {
      return;
    }
    ClusterState state = gateway.getClusterState();
    boolean isAlone = state.getMetadata().nodes().size() == 1;
    if (isAlone || isServingUnrelatedCluster(sender, state)) {
      environment.halt(
          new IllegalStateException(
              ("this node is %s member of cluster %x, but %s has its address on record as a"
                      + " member of cluster %x. To rejoin that cluster, empty the data directory."
                      + " To keep this node's data, start it on another port")
                  .formatted(
                      isAlone ? "the only" : "a",
                      gateway.getClusterId(),
                      sender.self(),
                      sender.clusterId())));
    }
  }

  /** A state that lacks this node has no timeline yet. */
  private boolean isContinuedBy(Timeline otherTimeline) {
    return gateway.getClusterState().findNode(gateway.getNodeId()) != null
        && isRecoveryOf(otherTimeline, getTimeline());
  }

  private static boolean isRecoveryOf(Timeline timeline, Timeline original) {
    List<Timeline.Fork> forks = timeline.listRecoveryForks();
    List<Timeline.Fork> originalForks = original.listRecoveryForks();
    return forks.size() > originalForks.size() && forks.containsAll(originalForks);
  }

  private Timeline getTimeline() {
    return gateway.getClusterState().getMetadata().getTimeline();
  }

  /** A state that lacks this node may still lack the nodes that a recovery has removed. */
  private boolean isServingUnrelatedCluster(Discovery.Announcement sender, ClusterState state) {
    Peer leader = sender.leader();
    return leader != null
        && state.findNode(gateway.getNodeId()) != null
        && state.getMetadata().nodes().stream()
            .map(node -> node.getNodeId())
            .noneMatch(nodeId ->
                nodeId == leader.nodeId() || nodeId == requireNonNull(sender.self()).nodeId());
  }
}
