package org.nunatak.node;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.nunatak.gateway.NodeGateway;
import org.nunatak.protocol.ClusterState;
import org.nunatak.protocol.InitialReplication;
import org.nunatak.protocol.JoinRequest;
import org.nunatak.protocol.LeaderMethods;
import org.nunatak.protocol.LeaderTracker;
import org.nunatak.protocol.NodeInfo;
import org.nunatak.rpc.Peer;
import org.nunatak.runtime.Disk;
import org.nunatak.runtime.Environment;
import org.nunatak.runtime.EventLoop;
import org.nunatak.runtime.ScrubbedFile;
import org.nunatak.runtime.StoreException;
import org.nunatak.sequencer.JoinGuard;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps this node a member under its current address: it joins when the leader does not know it,
 * remembers peers for a later rejoin, and notices the end of a decommission. Runs on the control
 * loop.
 */
final class MembershipClient {
  private static final Logger LOGGER = LoggerFactory.getLogger(MembershipClient.class);
  private static final Duration TICK_INTERVAL = Duration.ofMillis(200);
  private static final Duration JOIN_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration WARNING_INTERVAL = Duration.ofSeconds(10);

  /** Bounds the calls of one search for the leader, which all nodes may make at once. */
  private static final int SEARCH_CALL_LIMIT = 2 * NodeIdentity.KNOWN_PEER_LIMIT;

  /** Long enough for a leader to record the addresses of all nodes that have moved. */
  private static final int ADDRESS_MEMORY_TICKS = 50;

  private final Environment environment;
  private final EventLoop loop;
  private final NodeGateway gateway;
  private final LeaderTracker leaderTracker;
  private final Discovery discovery;
  private final NodeInfo self;
  private final JoinList joinList;
  private final InitialReplication initialReplication;
  private final JoinRequest joinRequest;
  private final CompletableFuture<Void> decommissionFuture = new CompletableFuture<>();
  private final AtomicBoolean hasReportedOtherCluster = new AtomicBoolean();
  private final ScrubbedFile identityFile;
  private volatile NodeIdentity identity;
  private volatile String joinRefusal = "";
  private long lastWarningNanos;
  private int nextSeedIndex;
  private long stableTickCount;
  private boolean areOldStoresDeleted;
  private boolean isMarkedUnreplicated;

  MembershipClient(
      Environment environment,
      EventLoop loop,
      NodeGateway gateway,
      LeaderTracker leaderTracker,
      Discovery discovery,
      NodeInfo self,
      JoinList joinList,
      NodeIdentity identity,
      InitialReplication initialReplication) {
    this.environment = environment;
    this.loop = loop;
    this.gateway = gateway;
    this.leaderTracker = leaderTracker;
    this.discovery = discovery;
    this.self = self;
    this.joinList = joinList;
    this.initialReplication = initialReplication;
    lastWarningNanos = loop.getNanoTime();
    this.identity = identity;
    identityFile = NodeIdentity.openFile(environment.getDisk());
    isMarkedUnreplicated = UnreplicatedMarker.isPresent(environment.getDisk());
    joinRequest = new JoinRequest(self, NodeIdentity.listStoredNodeIds(environment.getDisk()));
    discovery.setRequestListener(this::checkSender);
    loop.execute(
        new ClusterAnnouncer(
                loop,
                discovery,
                leaderTracker,
                gateway::getClusterState,
                self.getNodeId(),
                joinList.getSeeds())
            ::tick);
  }

  CompletableFuture<Void> getDecommissionFuture() {
    return decommissionFuture;
  }

  ScrubbedFile getIdentityFile() {
    return identityFile;
  }

  void tick() {
    ClusterState state = gateway.getClusterState();
    NodeInfo recorded = state.findNode(self.getNodeId());
    if (state.isDecommissioned(self.getNodeId())) {
      decommissionFuture.complete(null);
    }
    if (decommissionFuture.isDone()) {
      return;
    }
    boolean isDecommissioning =
        recorded != null && recorded.state() == NodeInfo.State.DECOMMISSIONING;
    boolean isRecorded =
        (isDecommissioning ? self.withState(NodeInfo.State.DECOMMISSIONING) : self)
            .equals(recorded);
    Peer leader = leaderTracker.getLeader();
    stableTickCount = leader != null && isRecorded ? stableTickCount + 1 : 0;
    if (stableTickCount % ADDRESS_MEMORY_TICKS == ADDRESS_MEMORY_TICKS - 1) {
      discovery.forgetAddresses();
    }
    reportWait(state, leader != null);
    CompletableFuture<?> step;
    if (leader == null) {
      step = findLeaderAndJoin();
    } else if (!isRecorded) {
      step = join(leader);
    } else {
      step = maintainFiles(state);
    }
    step.whenComplete((_, _) -> loop.schedule(TICK_INTERVAL, this::tick));
  }

  /** Logs what the node waits for, once per {@link #WARNING_INTERVAL} in which it cannot serve. */
  private void reportWait(ClusterState state, boolean hasLeader) {
    boolean isReplicated = initialReplication.isComplete(state);
    long nowNanos = loop.getNanoTime();
    boolean isLeaderUnreachable = hasLeader && gateway.getLeaderClient().isLeaderUnreachable();
    if (hasLeader && isReplicated && !isLeaderUnreachable) {
      lastWarningNanos = nowNanos;
    } else if (nowNanos - lastWarningNanos > WARNING_INTERVAL.toNanos()) {
      lastWarningNanos = nowNanos;
      if (isLeaderUnreachable) {
        LOGGER.warn(
            "waiting for the leader {}: its heartbeats arrive, but it answers no call of this node",
            leaderTracker.getLeader());
      } else if (hasLeader) {
        LOGGER.warn("accepting no writes: {}", initialReplication.describeWait(state));
      } else if (!joinRefusal.isEmpty()) {
        LOGGER.warn("the leader refuses this node: {}", joinRefusal);
      } else if (state.getNodes().isEmpty()) {
        LOGGER.warn(
            "finding no leader of cluster {} to join; if that cluster is gone, empty the data directory",
            Long.toHexString(identity.clusterId()));
      } else {
        LOGGER.warn("finding no leader; the log voters were {}", state.getLogVoters());
      }
    }
  }

  /** Returns the known peers, and the next part of the join list. */
  private List<Peer> selectSearchTargets() {
    List<Peer> seeds = joinList.getSeeds();
    List<Peer> targets = new ArrayList<>(identity.knownPeers());
    int seedCount =
        Math.min(
            seeds.size(),
            SEARCH_CALL_LIMIT - Math.min(targets.size(), NodeIdentity.KNOWN_PEER_LIMIT));
    for (int count = 0; count < seedCount; count++) {
      targets.add(seeds.get(nextSeedIndex));
      nextSeedIndex = (nextSeedIndex + 1) % seeds.size();
    }
    return targets;
  }

  private CompletableFuture<Void> findLeaderAndJoin() {
    return discovery
        .askPeers(selectSearchTargets())
        .thenCompose(answers -> {
          for (Discovery.Announcement answer : answers) {
            Peer leader = answer.leader();
            if (leader != null && answer.clusterId() == identity.clusterId()) {
              return join(leader);
            }
          }
          answers.forEach(this::checkAnswer);
          return CompletableFuture.completedFuture(null);
        });
  }

  private void checkAnswer(Discovery.Announcement answer) {
    if (answer.leader() != null && !hasReportedOtherCluster.getAndSet(true)) {
      LOGGER.warn(
          "{} is in cluster {}, and this node in cluster {}, for which it finds no leader; to join the other cluster, empty the data directory",
          answer.self(),
          Long.toHexString(answer.clusterId()),
          Long.toHexString(identity.clusterId()));
    }
  }

  private CompletableFuture<Void> join(Peer leader) {
    return gateway
        .getTransport()
        .call(leader, LeaderMethods.JOIN, joinRequest, JOIN_TIMEOUT)
        .handle((isMember, failure) -> {
          if (failure != null) {
            handleJoinFailure(StoreException.from(failure));
            return null;
          }
          joinRefusal = "";
          if (!isMember) {
            LOGGER.warn("this node was decommissioned while it was unreachable");
            decommissionFuture.complete(null);
          }
          return null;
        });
  }

  /** See {@link JoinGuard#checkJoin}. */
  private void handleJoinFailure(StoreException failure) {
    String message = String.valueOf(failure.getMessage());
    if (failure.getCode() == StoreException.Code.CONFLICT) {
      environment.halt(failure);
    } else if (failure.getCode() == StoreException.Code.INVALID_INPUT
        && !message.equals(joinRefusal)) {
      joinRefusal = message;
      LOGGER.error("the leader refuses this node: {}", message);
    }
  }

  /**
   * Halts a node that has always been alone, and whose address is that of a member of another
   * cluster: it was emptied, and created its cluster while the first one was down or cut off.
   */
  private void checkSender(Discovery.Request request) {
    Discovery.Announcement sender = request.announcement();
    if (request.isToMember()
        && sender.clusterId() != identity.clusterId()
        && gateway.getClusterState().getMetadata().nodes().size() == 1) {
      environment.halt(
          new IllegalStateException(
              ("this node is the only member of cluster %x, but %s has its address on record as a"
                      + " member of cluster %x. To rejoin that cluster, empty the data directory."
                      + " To keep this node's data, start it on another port")
                  .formatted(identity.clusterId(), sender.self(), sender.clusterId())));
    }
  }

  private CompletableFuture<Void> maintainFiles(ClusterState state) {
    NodeIdentity updated =
        (initialReplication.isComplete(state) ? identity.withoutInitialReplication() : identity)
            .withKnownPeers(selectKnownPeers());
    boolean isChanged = !updated.equals(identity);
    // The files of an earlier identity are kept until its replicas have all been replaced.
    boolean deletesOldStores =
        !areOldStoresDeleted
            && state.getNodes().stream().noneMatch(node -> node.state() == NodeInfo.State.LOST)
            && joinRequest.directoryNodeIds().stream()
                .noneMatch(id -> id != self.getNodeId() && state.findNode(id) != null);
    boolean isUnreplicated = isUnreplicated();
    boolean changesMarker = isUnreplicated != isMarkedUnreplicated;
    if (!isChanged && !deletesOldStores && !changesMarker) {
      return CompletableFuture.completedFuture(null);
    }
    identity = updated;
    areOldStoresDeleted |= deletesOldStores;
    isMarkedUnreplicated = isUnreplicated;
    Disk disk = environment.getDisk();
    return CompletableFuture.runAsync(
            () -> {
              if (changesMarker && isUnreplicated) {
                UnreplicatedMarker.writeMarker(disk);
              } else if (changesMarker) {
                UnreplicatedMarker.deleteMarker(disk);
              }
              if (isChanged) {
                updated.write(identityFile);
                recordPeers(updated.knownPeers());
              }
              for (String name : NodeIdentity.listStoreDirectories(disk)) {
                if (deletesOldStores && !name.equals(updated.getStoreDirectoryName())) {
                  disk.delete(name);
                }
              }
            },
            environment.getIoExecutor())
        .exceptionally(failure -> {
          environment.halt(failure);
          return null;
        });
  }

  /** A node that replays the log may pass through the time when it was alone. */
  private boolean isCurrent() {
    long snapshot = leaderTracker.getKnownSnapshot();
    return snapshot > 0 && gateway.getAppliedPosition() >= snapshot;
  }

  private List<Peer> selectKnownPeers() {
    boolean isCurrent = isCurrent();
    List<Peer> peers = identity.selectPeers(gateway.getClusterState());
    return isCurrent || peers.size() >= identity.knownPeers().size()
        ? peers
        : identity.knownPeers();
  }

  /** A new cluster has no data until it has replicated, so its founder has no only copy. */
  private boolean isUnreplicated() {
    boolean isCurrent = isCurrent();
    ClusterState state = gateway.getClusterState();
    List<Long> selfIds = List.of(self.getNodeId());
    return state.getReplicationFactor() == 1
        || ((isMarkedUnreplicated || (isCurrent && initialReplication.isComplete(state)))
            && state.getRangeMap().getRanges().stream()
                .anyMatch(range -> range.getFilledReplicas().equals(selfIds)));
  }

  /** Another node has admitted these peers, so this one can only refuse its next start. */
  private void recordPeers(List<Peer> peers) {
    try {
      joinList.recordPeers(peers);
    } catch (StoreException failure) {
      LOGGER.error("this node will not start again with these settings: {}", failure.getMessage());
    }
  }
}
