package org.nunatak.node;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.nunatak.gateway.NodeGateway;
import org.nunatak.protocol.ClusterState;
import org.nunatak.protocol.NodeInfo;
import org.nunatak.rpc.Peer;
import org.nunatak.rpc.RpcMethod;
import org.nunatak.runtime.DivergenceException;
import org.nunatak.runtime.Empty;
import org.nunatak.runtime.Environment;
import org.nunatak.runtime.StoreException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Halts this node if the contact with another cluster shows that its own is a second one. Of two
 * related clusters, only one whose member a recovery has replaced halts. Of two unrelated ones, the
 * one that occupies the other's address halts. See journal/second-clusters.md. Thread-safe.
 */
final class OtherClusterGuard {
  private static final Logger LOGGER = LoggerFactory.getLogger(OtherClusterGuard.class);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);

  /** It is called at every cluster version, because a release without it only refuses the call. */
  private static final RpcMethod<Empty, ClusterDescription> DESCRIBE_CLUSTER =
      RpcMethod.of("node.describeCluster", Empty.class, ClusterDescription.class);

  private final Environment environment;
  private final NodeGateway gateway;
  private final BooleanSupplier isStateCurrent;
  private final AtomicBoolean hasReportedRecovery = new AtomicBoolean();

  OtherClusterGuard(Environment environment, NodeGateway gateway, BooleanSupplier isStateCurrent) {
    this.environment = environment;
    this.gateway = gateway;
    this.isStateCurrent = isStateCurrent;
    gateway.getTransport().register(DESCRIBE_CLUSTER, Runnable::run, _ -> answerDescription());
  }

  /**
   * Checks the node at {@code address}, which this node has called as a member or a seed. If its
   * cluster is a recovery of this one, the members that both have are survivors or were copied.
   * Only their own addresses show which.
   */
  void checkAnswer(Peer address, Discovery.Announcement answer) {
    if (answer.clusterId() == 0 || answer.clusterId() == gateway.getClusterId()) {
      return;
    }
    fetchDescription(address)
        .thenAccept(other -> {
          if (isContinuedBy(other)) {
            reportRecovery(address, other);
            gateway.getClusterState().getMetadata().listMembersWithDisks().stream()
                .map(NodeInfo::peer)
                .filter(member ->
                    member.nodeId() != gateway.getNodeId()
                        && other.confirmedMemberIds().contains(member.nodeId()))
                .forEach(this::checkMember);
          }
        });
  }

  /**
   * Halts a node whose address is that of a member of an unrelated cluster: it was emptied, and
   * then started standalone or initialized while cut off. A node with peers yields only to a
   * cluster that has a leader.
   */
  void checkSender(Discovery.Request request) {
    Discovery.Announcement announcement = request.announcement();
    Peer sender = announcement.self();
    if (sender == null
        || !request.isToMember()
        || announcement.clusterId() == gateway.getClusterId()) {
      return;
    }
    ClusterDescription own = describeCluster();
    if (own == null || (!isAlone(own) && announcement.leader() == null)) {
      return;
    }
    fetchDescription(sender)
        .whenComplete((other, failure) -> {
          if (failure == null
              ? other.clusterId() == announcement.clusterId() && !other.isRelatedTo(own)
              : yieldsWithoutDescription(own, StoreException.from(failure))) {
            haltAtForeignAddress(own, announcement);
          }
        });
  }

  /** Halts this node for good if a recovery continues {@code member} at its recorded address. */
  private void checkMember(Peer member) {
    fetchDescription(member)
        .thenAccept(other -> {
          if (isContinuedBy(other) && other.confirmedMemberIds().contains(member.nodeId())) {
            environment.halt(
                DivergenceException.createRemoved(
                    "%s continues the cluster as %x".formatted(member, other.clusterId())));
          }
        });
  }

  /**
   * Release 0.4.0 refuses to describe its cluster. The only member of a cluster that was never
   * recovered needs no description, because no related cluster with another ID can call it.
   */
  private static boolean yieldsWithoutDescription(ClusterDescription own, StoreException failure) {
    return failure.getCode() == StoreException.Code.WRONG_NODE
        && isAlone(own)
        && own.timeline().listRecoveryForks().isEmpty();
  }

  private void haltAtForeignAddress(ClusterDescription own, Discovery.Announcement sender) {
    environment.halt(
        new IllegalStateException(
            ("this node is %s member of cluster %x, but %s has its address on record as a member of"
                    + " cluster %x, which lacks this node's commits. Its files are kept. To serve"
                    + " them, start the node on another port; to join that cluster, start it with a"
                    + " new data directory")
                .formatted(
                    isAlone(own) ? "the only" : "a",
                    own.clusterId(),
                    sender.self(),
                    sender.clusterId())));
  }

  private void reportRecovery(Peer address, ClusterDescription other) {
    if (!hasReportedRecovery.getAndSet(true)) {
      LOGGER.warn(
          "{}:{} is in cluster {}, which was recovered from this one. Unless that was a recovery of copies, stop all nodes of cluster {}, and keep their data directories",
          address.host(),
          address.port(),
          Long.toHexString(other.clusterId()),
          Long.toHexString(gateway.getClusterId()));
    }
  }

  private static boolean isAlone(ClusterDescription description) {
    return description.knownNodeIds().size() == 1;
  }

  private boolean isContinuedBy(ClusterDescription other) {
    ClusterDescription own = describeCluster();
    return own != null && other.isRecoveryOf(own);
  }

  private CompletableFuture<ClusterDescription> fetchDescription(Peer peer) {
    return gateway
        .getTransport()
        .call(peer.withoutNodeId(), DESCRIBE_CLUSTER, Empty.INSTANCE, CALL_TIMEOUT);
  }

  private CompletableFuture<ClusterDescription> answerDescription() {
    ClusterDescription own = describeCluster();
    return own == null
        ? CompletableFuture.failedFuture(
            new StoreException(StoreException.Code.UNAVAILABLE, "this node is still joining"))
        : CompletableFuture.completedFuture(own);
  }

  /** Returns null while the state lacks this node, since it may then be of any earlier position. */
  private @Nullable ClusterDescription describeCluster() {
    boolean isCurrent = isStateCurrent.getAsBoolean();
    ClusterState state = gateway.getClusterState();
    if (state.findNode(gateway.getNodeId()) == null) {
      return null;
    }
    return new ClusterDescription(
        gateway.getClusterId(),
        listNodeIds(state.getMetadata().nodes()),
        isCurrent ? listNodeIds(state.getNodes()) : List.of(gateway.getNodeId()),
        state.getMetadata().getTimeline());
  }

  private static List<Long> listNodeIds(List<NodeInfo> nodes) {
    return nodes.stream().map(NodeInfo::getNodeId).toList();
  }
}
