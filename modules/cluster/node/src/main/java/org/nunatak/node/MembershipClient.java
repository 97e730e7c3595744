package org.nunatak.node;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.nunatak.gateway.Gateway;
import org.nunatak.protocol.ClusterState;
import org.nunatak.protocol.JoinRequest;
import org.nunatak.protocol.LeaderMethods;
import org.nunatak.protocol.LeaderTracker;
import org.nunatak.protocol.NodeInfo;
import org.nunatak.rpc.Peer;
import org.nunatak.runtime.Disk;
import org.nunatak.runtime.Environment;
import org.nunatak.runtime.EventLoop;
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
  private static final int KNOWN_PEER_LIMIT = 8;

  /** Long enough for a leader to record the addresses of all nodes that have moved. */
  private static final int ADDRESS_MEMORY_TICKS = 50;

  private final Environment environment;
  private final EventLoop loop;
  private final Gateway gateway;
  private final LeaderTracker leaderTracker;
  private final Discovery discovery;
  private final NodeInfo self;
  private final List<Peer> seeds;
  private final JoinRequest joinRequest;
  private final CompletableFuture<Void> decommissionFuture = new CompletableFuture<>();
  private final AtomicBoolean hasReportedOtherCluster = new AtomicBoolean();
  private volatile NodeIdentity identity;
  private long stableTickCount;
  private boolean areOldStoresDeleted;
  private boolean isMarkedUnreplicated;

  MembershipClient(
      Environment environment,
      EventLoop loop,
      Gateway gateway,
      LeaderTracker leaderTracker,
      Discovery discovery,
      NodeInfo self,
      List<Peer> seeds,
      NodeIdentity identity) {
    this.environment = environment;
    this.loop = loop;
    this.gateway = gateway;
    this.leaderTracker = leaderTracker;
    this.discovery = discovery;
    this.self = self;
    this.seeds = seeds;
    this.identity = identity;
    joinRequest = new JoinRequest(self, NodeIdentity.listStoredNodeIds(environment.getDisk()));
    discovery.setRequestListener(this::checkSender);
    loop.execute(
        new ClusterAnnouncer(
                loop, discovery, leaderTracker, gateway::getClusterState, self.getNodeId(), seeds)
            ::tick);
  }

  CompletableFuture<Void> getDecommissionFuture() {
    return decommissionFuture;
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

  private CompletableFuture<Void> findLeaderAndJoin() {
    return discovery
        .askPeers(
            Stream.concat(seeds.stream(), identity.knownPeers().stream())
                .limit(2L * KNOWN_PEER_LIMIT)
                .toList())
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
        .thenAccept(isMember -> {
          if (!isMember) {
            LOGGER.warn("this node was decommissioned while it was unreachable");
            decommissionFuture.complete(null);
          }
        });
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
    List<Peer> peers =
        state.getNodes().stream()
            .filter(node -> node.state() == NodeInfo.State.ACTIVE && !node.equals(self))
            .map(NodeInfo::peer)
            .limit(KNOWN_PEER_LIMIT)
            .toList();
    NodeIdentity updated = identity.withKnownPeers(peers);
    boolean isChanged = !updated.equals(identity);
    // The files of an earlier identity are kept until its replicas have all been replaced.
    boolean deletesOldStores =
        !areOldStoresDeleted
            && state.getNodes().stream().noneMatch(node -> node.state() == NodeInfo.State.LOST);
    boolean writesMarker = state.getReplicationFactor() == 1 && !isMarkedUnreplicated;
    if (!isChanged && !deletesOldStores && !writesMarker) {
      return CompletableFuture.completedFuture(null);
    }
    identity = updated;
    areOldStoresDeleted |= deletesOldStores;
    isMarkedUnreplicated |= writesMarker;
    Disk disk = environment.getDisk();
    return CompletableFuture.runAsync(
        () -> {
          if (writesMarker) {
            UnreplicatedMarker.writeMarker(disk);
          }
          if (isChanged) {
            updated.write(disk);
          }
          for (String name : NodeIdentity.listStoreDirectories(disk)) {
            if (deletesOldStores && !name.equals(updated.getStoreDirectoryName())) {
              disk.delete(name);
            }
          }
        },
        environment.getIoExecutor());
  }
}
