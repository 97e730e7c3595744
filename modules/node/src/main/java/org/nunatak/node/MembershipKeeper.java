package org.nunatak.node;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.nunatak.cluster.ClusterState;
import org.nunatak.cluster.LeaderMethods;
import org.nunatak.cluster.LeaderTracker;
import org.nunatak.cluster.NodeInfo;
import org.nunatak.gateway.Gateway;
import org.nunatak.rpc.Peer;
import org.nunatak.runtime.Disk;
import org.nunatak.runtime.Empty;
import org.nunatak.runtime.Environment;
import org.nunatak.runtime.EventLoop;

/**
 * Keeps this node a member under its current address: it joins when the leader does not know it,
 * remembers peers for a later rejoin, and notices the end of a decommission. Runs on the control
 * loop.
 */
final class MembershipKeeper {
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
  private final CompletableFuture<Void> decommissionFuture = new CompletableFuture<>();
  private NodeIdentity identity;
  private long stableTickCount;
  private boolean isDecommissioning;
  private boolean areOldStoresDeleted;

  MembershipKeeper(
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
  }

  CompletableFuture<Void> getDecommissionFuture() {
    return decommissionFuture;
  }

  void tick() {
    ClusterState state = gateway.getClusterState();
    NodeInfo recorded = state.findNode(self.getNodeId());
    if (recorded == null && isDecommissioning) {
      decommissionFuture.complete(null);
      return;
    }
    isDecommissioning = recorded != null && recorded.state() == NodeInfo.State.DECOMMISSIONING;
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
      // A node that is leaving loses its heartbeats when it is removed, and must not return.
      step = isDecommissioning ? CompletableFuture.completedFuture(null) : findLeaderAndJoin();
    } else if (!isRecorded) {
      step = join(leader);
    } else {
      step = maintainFiles(state);
    }
    step.whenComplete((_, _) -> loop.schedule(TICK_INTERVAL, this::tick));
  }

  private CompletableFuture<Empty> findLeaderAndJoin() {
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
          return CompletableFuture.completedFuture(Empty.INSTANCE);
        });
  }

  private CompletableFuture<Empty> join(Peer leader) {
    return gateway.getTransport().call(leader, LeaderMethods.JOIN, self, JOIN_TIMEOUT);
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
    if (!isChanged && !deletesOldStores) {
      return CompletableFuture.completedFuture(null);
    }
    identity = updated;
    areOldStoresDeleted |= deletesOldStores;
    Disk disk = environment.getDisk();
    return CompletableFuture.runAsync(
        () -> {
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
