package org.nunatak.node;

import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.nunatak.gateway.NodeGateway;
import org.nunatak.protocol.ClusterState;
import org.nunatak.protocol.Futures;
import org.nunatak.protocol.Heartbeat;
import org.nunatak.protocol.NodeInfo;
import org.nunatak.rpc.Peer;
import org.nunatak.rpc.RpcMethod;
import org.nunatak.rpc.Transport;
import org.nunatak.runtime.DivergenceException;
import org.nunatak.runtime.Empty;
import org.nunatak.runtime.Environment;
import org.nunatak.runtime.EventLoop;
import org.nunatak.runtime.StoreException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stops this node if the contact with another cluster shows that its own may be a second one. A
 * recovery of its cluster suspends it until a survivor answers in its own cluster, and halts it for
 * good from a survivor's address. Of two unrelated clusters, the one that occupies the other's
 * address halts. See journal/second-clusters.md. Thread-safe.
 */
final class OtherClusterGuard {
  private static final Logger LOGGER = LoggerFactory.getLogger(OtherClusterGuard.class);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration TICK_INTERVAL = Duration.ofMillis(200);

  /** It is called at every cluster version, because a release without it only refuses the call. */
  private static final RpcMethod<Empty, ClusterDescription> DESCRIBE_CLUSTER =
      RpcMethod.of("node.describeCluster", Empty.class, ClusterDescription.class);

  /** Asks a member to check the cluster at an address. A release without it ignores the message. */
  private static final RpcMethod<Peer, Empty> CHECK_ADDRESS =
      RpcMethod.of("node.checkAddress", Peer.class, Empty.class);

  private final Environment environment;
  private final EventLoop loop;
  private final Transport transport;
  private final Discovery discovery;
  private final NodeGateway gateway;
  private final Suspension suspension;
  private final BooleanSupplier isStateCurrent;

  /** The recovered clusters that were made from copies, as the answer of an original has shown. */
  private final Set<Long> copyClusterIds = ConcurrentHashMap.newKeySet();

  /** Another node that has led the cluster with this ID. */
  private volatile @Nullable Peer otherLeader;

  private long nextReportNanos;
  private boolean isTicking;

  /** Creates a guard whose {@code transport} must stay usable during a {@code suspension}. */
  OtherClusterGuard(
      Environment environment,
      EventLoop loop,
      Transport transport,
      Discovery discovery,
      NodeGateway gateway,
      Suspension suspension,
      BooleanSupplier isStateCurrent) {
    this.environment = environment;
    this.loop = loop;
    this.transport = transport;
    this.discovery = discovery;
    this.gateway = gateway;
    this.suspension = suspension;
    this.isStateCurrent = isStateCurrent;
    nextReportNanos = loop.getNanoTime();
    transport.register(DESCRIBE_CLUSTER, Runnable::run, _ -> answerDescription());
    transport.register(
        CHECK_ADDRESS,
        Runnable::run,
        address -> {
          checkAddress(address);
          return CompletableFuture.completedFuture(Empty.INSTANCE);
        });
  }

  /** Maintains a suspension until it has ended. Runs on the control loop. */
  void startTicks() {
    if (!isTicking && suspension.needsFileUpdate()) {
      isTicking = true;
      loop.schedule(TICK_INTERVAL, this::tick);
    }
  }

  /** Stores the suspension, tells the log voters, and tries to end it. */
  private void tick() {
    if (!suspension.needsFileUpdate()) {
      isTicking = false;
      return;
    }
    ClusterState state = gateway.getClusterState();
    for (Suspension.Recovery recovery : suspension.listRecoveries()) {
      reportSuspension(recovery);
      checkAddress(recovery.address());
      callSurvivors(recovery);
      listPeers(state.getLogVoters())
          .forEach(voter -> transport.send(voter, CHECK_ADDRESS, recovery.address()));
    }
    Futures.onCompletion(
        CompletableFuture.runAsync(suspension::updateFile, environment.getIoExecutor()),
        loop,
        _ -> loop.schedule(TICK_INTERVAL, this::tick),
        environment::halt);
  }

  /** Checks the node at {@code address}, which has answered or sent {@code announcement}. */
  void checkAnnouncement(Peer address, Discovery.Announcement announcement) {
    Peer sender = announcement.self();
    if (sender == null) {
      return;
    }
    if (announcement.clusterId() != gateway.getClusterId()) {
      checkAddress(address);
      return;
    }
    Peer leader = announcement.leader();
    if (leader != null && leader.nodeId() != gateway.getNodeId()) {
      otherLeader = leader;
    }
    if (suspension.isActive() && !gateway.getClusterState().isDecommissioned(sender.nodeId())) {
      loop.execute(() ->
          suspension.listRecoveries().stream()
              .filter(recovery -> recovery.memberIds().contains(sender.nodeId()))
              .forEach(recovery -> recordCopy(recovery, sender.nodeId())));
    }
  }

  /**
   * Halts this node for good if it leads a history in which it has always been alone, although
   * another node has led the same cluster. Its disk was then rolled back while it was cut off.
   */
  void checkOwnLeadership(Heartbeat heartbeat) {
    Peer leader = otherLeader;
    if (leader != null
        && heartbeat.leader().nodeId() == gateway.getNodeId()
        && isStateCurrent.getAsBoolean()
        && gateway.getClusterState().getMetadata().nodes().size() == 1) {
      environment.halt(DivergenceException.createRolledBack("%s has led it".formatted(leader)));
    }
  }

  /**
   * Checks a caller. Also halts a node whose address is that of a member of an unrelated cluster:
   * it was emptied, and then started standalone or initialized while cut off. A node with peers
   * yields only to a cluster that has a leader.
   */
  void checkSender(Discovery.Request request) {
    Discovery.Announcement announcement = request.announcement();
    Peer sender = announcement.self();
    if (sender == null) {
      return;
    }
    checkAnnouncement(sender.withoutNodeId(), announcement);
    if (!request.isToMember() || announcement.clusterId() == gateway.getClusterId()) {
      return;
    }
    ClusterDescription own = describeCluster();
    if (own == null || (!isAlone(own) && announcement.leader() == null)) {
      return;
    }
    fetchDescription(sender)
        .thenAccept(other -> {
          if (other.clusterId() == announcement.clusterId() && !other.isRelatedTo(own)) {
            haltAtForeignAddress(own, announcement);
          }
        });
  }

  private void checkAddress(Peer address) {
    fetchDescription(address)
        .thenAcceptAsync(
            other -> {
              if (isContinuedBy(other)) {
                handleRecovery(
                    new Suspension.Recovery(
                        other.clusterId(), address, other.confirmedMemberIds()));
              }
            },
            loop);
  }

  /**
   * The members that both clusters have are survivors, or were copied. Runs on the control loop.
   */
  private void handleRecovery(Suspension.Recovery recovery) {
    if (recovery.memberIds().contains(gateway.getNodeId())) {
      recordCopy(recovery, gateway.getNodeId());
    } else if (!copyClusterIds.contains(recovery.clusterId())) {
      boolean wasActive = suspension.isActive();
      suspension.addRecovery(recovery);
      startTicks();
      if (!wasActive) {
        callSurvivors(recovery);
      }
    }
    listPeers(recovery.memberIds()).forEach(this::checkMember);
  }

  /** Their answers go to {@link #checkAnnouncement}. */
  private void callSurvivors(Suspension.Recovery recovery) {
    discovery.askPeers(listPeers(recovery.memberIds()));
  }

  /** Returns the recorded addresses of the other members that are among {@code nodeIds}. */
  private List<Peer> listPeers(Collection<Long> nodeIds) {
    return gateway.getClusterState().getMetadata().listMembersWithDisks().stream()
        .map(NodeInfo::peer)
        .filter(peer -> peer.nodeId() != gateway.getNodeId() && nodeIds.contains(peer.nodeId()))
        .toList();
  }

  /** Runs on the control loop. */
  private void recordCopy(Suspension.Recovery recovery, long originalNodeId) {
    suspension.removeRecovery(recovery.clusterId());
    if (copyClusterIds.add(recovery.clusterId())) {
      LOGGER.warn(
          "{}:{} is in cluster {}, which was recovered from a copy of node {}. That node runs in this cluster, so both clusters serve",
          recovery.address().host(),
          recovery.address().port(),
          Long.toHexString(recovery.clusterId()),
          originalNodeId);
    }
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

  private void haltAtForeignAddress(ClusterDescription own, Discovery.Announcement sender) {
    environment.halt(
        new IllegalStateException(
            ("this node is %s member of cluster %x, but %s has its address on record as a member of"
                    + " cluster %x, which lacks this node's commits. Its files are kept. If that"
                    + " cluster is a recovered copy or was replaced by this one, stop it, and start"
                    + " this node again with the same data directory. Otherwise, to serve the files,"
                    + " start the node on another port; to join that cluster, start it with a new"
                    + " data directory")
                .formatted(
                    isAlone(own) ? "the only" : "a",
                    own.clusterId(),
                    sender.self(),
                    sender.clusterId())));
  }

  private void reportSuspension(Suspension.Recovery recovery) {
    if (loop.getNanoTime() - nextReportNanos >= 0) {
      nextReportNanos = loop.getNanoTime() + WaitReporter.WARNING_INTERVAL.toNanos();
      LOGGER.error(
          "this node is suspended: cluster {} at {}:{} was recovered from its cluster, and none of the nodes {} answers in this one. {}",
          Long.toHexString(recovery.clusterId()),
          recovery.address().host(),
          recovery.address().port(),
          recovery.memberIds(),
          Suspension.REMEDY);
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
    return transport.call(peer.withoutNodeId(), DESCRIBE_CLUSTER, Empty.INSTANCE, CALL_TIMEOUT);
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
