package org.nunatak.node;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.nunatak.cluster.ClusterStatus;
import org.nunatak.cluster.ClusterSummary;
import org.nunatak.cluster.Futures;
import org.nunatak.cluster.LeaderMethods;
import org.nunatak.cluster.LeaderTracker;
import org.nunatak.cluster.NodeInfo;
import org.nunatak.gateway.Gateway;
import org.nunatak.gateway.NodeGateway;
import org.nunatak.log.StoredLog;
import org.nunatak.placement.Placement;
import org.nunatak.replica.DamageStatistics;
import org.nunatak.replica.Replica;
import org.nunatak.replica.ReplicaStorage;
import org.nunatak.rpc.Peer;
import org.nunatak.rpc.Transport;
import org.nunatak.runtime.CorruptDataException;
import org.nunatak.runtime.Disk;
import org.nunatak.runtime.Empty;
import org.nunatak.runtime.Environment;
import org.nunatak.runtime.EventLoop;
import org.nunatak.sequencer.Relay;
import org.nunatak.sequencer.Sequencer;
import org.nunatak.storage.StoreMaintenance;

/** The roles of one node, wired together. Constructed on the control loop. */
final class ClusterNode implements Node {
  private static final String LOG_DIRECTORY_NAME = "log";
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration HANDOVER_TIMEOUT = Duration.ofSeconds(3);

  /** How many positions a node may lag behind the leader and still count as ready. */
  private static final long READY_LAG_LIMIT = 10_000;

  private final EventLoop loop;
  private final ReplicaStorage storage;
  private final LeaderTracker leaderTracker;
  private final Sequencer sequencer;
  private final Replica replica;
  private final NodeGateway gateway;
  private final MembershipKeeper membership;

  ClusterNode(
      Environment environment,
      EventLoop loop,
      Transport transport,
      NodeSettings settings,
      NodeIdentity identity,
      Discovery discovery,
      Supplier<Placement> placementFactory) {
    this.loop = loop;
    Peer peer = new Peer(identity.nodeId(), settings.host(), settings.port());
    NodeInfo self = new NodeInfo(peer, settings.zone(), settings.httpUrl(), NodeInfo.State.ACTIVE);
    Disk directory = environment.getDisk().openDirectory(identity.getStoreDirectoryName());
    // Files are opened before any message is registered, so that a damaged disk can start over.
    storage =
        ReplicaStorage.open(
            environment,
            directory,
            peer.nodeId(),
            !identity.knownPeers().isEmpty(),
            settings.memtableBytes(),
            settings.lexiconBytes());
    transport.setIdentity(identity.clusterId(), identity.nodeId());
    try {
      sequencer =
          new Sequencer(
              environment,
              loop,
              directory.openDirectory(LOG_DIRECTORY_NAME),
              transport,
              self,
              settings.cluster(),
              placementFactory,
              identity.isFounding());
    } catch (RuntimeException failure) {
      storage.close();
      throw failure;
    }
    if (identity.isFounding()) {
      // Before the first commit, so that a log that goes missing is never founded again.
      identity.withKnownPeers(identity.knownPeers()).write(environment.getDisk());
    }
    LeaderTracker tracker = new LeaderTracker(loop, transport);
    leaderTracker = tracker;
    tracker.addListener(sequencer::onHeartbeat);
    replica =
        new Replica(
            environment,
            transport,
            tracker,
            peer,
            storage,
            sequencer::getSyncedPosition,
            settings.lexiconBytes(),
            settings.cluster());
    sequencer.setSyncListener(replica::reportNewProgress);
    Relay.registerHandlers(environment, loop, transport, tracker, peer, replica::getClusterState);
    gateway =
        new NodeGateway(
            environment,
            loop,
            transport,
            identity.clusterId(),
            peer,
            tracker,
            replica,
            settings.cluster().maximumQueryAge(),
            settings.termCacheBytes());
    discovery.setSuppliers(
        () -> new Discovery.Announcement(identity.clusterId(), true, peer, tracker.getLeader()),
        replica::getClusterState);
    membership =
        new MembershipKeeper(
            environment, loop, gateway, tracker, discovery, self, settings.seeds(), identity);
    loop.execute(membership::tick);
  }

  /**
   * Checks that an identity from an earlier run still has its log, which holds its votes.
   *
   * @throws CorruptDataException if the log is missing
   */
  static void checkLogExists(Disk disk, NodeIdentity identity) {
    String storeName = identity.getStoreDirectoryName();
    boolean isPresent =
        disk.exists(storeName)
            && StoredLog.isPresent(disk.openDirectory(storeName).openDirectory(LOG_DIRECTORY_NAME));
    if (!isPresent && !identity.isFounding()) {
      throw new CorruptDataException(
          "the log of node %d is missing from %s/%s"
              .formatted(identity.nodeId(), storeName, LOG_DIRECTORY_NAME));
    }
  }

  @Override
  public Gateway getGateway() {
    return gateway;
  }

  @Override
  public StoreMaintenance getStoreMaintenance() {
    return replica.getStoreMaintenance();
  }

  @Override
  public void setScrubInterval(Duration interval) {
    replica.setScrubInterval(interval);
  }

  @Override
  public DamageStatistics getDamageStatistics() {
    return replica.getDamageStatistics();
  }

  @Override
  public void setPressureSignal(BooleanSupplier signal) {
    replica.setPressureSignal(signal);
  }

  @Override
  public boolean isReady() {
    return leaderTracker.getLeader() != null
        && leaderTracker.getKnownSnapshot() > 0
        && replica.getClusterState().findNode(gateway.getNodeId()) != null
        && leaderTracker.getCommittedPosition() - replica.getAppliedPosition() < READY_LAG_LIMIT;
  }

  @Override
  public CompletableFuture<ClusterStatus> getClusterStatus() {
    return gateway
        .getLeaderClient()
        .call(LeaderMethods.GET_STATUS, Empty.INSTANCE, REQUEST_TIMEOUT);
  }

  @Override
  public CompletableFuture<ClusterSummary> getClusterSummary() {
    return gateway
        .getLeaderClient()
        .call(LeaderMethods.GET_SUMMARY, gateway.getNodeId(), REQUEST_TIMEOUT);
  }

  @Override
  public CompletableFuture<Void> decommission(long nodeId) {
    return gateway
        .getLeaderClient()
        .call(LeaderMethods.DECOMMISSION, nodeId, REQUEST_TIMEOUT)
        .thenAccept(_ -> {});
  }

  @Override
  public CompletableFuture<Void> getDecommissionFuture() {
    return membership.getDecommissionFuture();
  }

  @Override
  public CompletableFuture<Void> prepareShutdown() {
    return Futures.waitAtMost(loop, sequencer.transferLeadership(), HANDOVER_TIMEOUT)
        .thenCompose(_ -> replica.checkpoint());
  }

  @Override
  public void close() {
    sequencer.close();
    storage.close();
  }
}
