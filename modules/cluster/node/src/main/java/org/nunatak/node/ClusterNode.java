package org.nunatak.node;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import org.nunatak.gateway.Gateway;
import org.nunatak.gateway.NodeGateway;
import org.nunatak.log.StoredLog;
import org.nunatak.placement.Placement;
import org.nunatak.protocol.ClockState;
import org.nunatak.protocol.ClusterStatus;
import org.nunatak.protocol.ClusterSummary;
import org.nunatak.protocol.ControlPlaneStatistics;
import org.nunatak.protocol.Futures;
import org.nunatak.protocol.InitialReplication;
import org.nunatak.protocol.LeaderMethods;
import org.nunatak.protocol.LeaderTracker;
import org.nunatak.protocol.NodeInfo;
import org.nunatak.protocol.PeerHealth;
import org.nunatak.readcopy.NodeReadCopies;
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
import org.nunatak.runtime.lifecycle.NodeStateFile;
import org.nunatak.runtime.lifecycle.NodeStateFile.Flag;
import org.nunatak.sequencer.ReplicaLog;
import org.nunatak.sequencer.Sequencer;
import org.nunatak.sequencer.relay.Relay;
import org.nunatak.storage.StoreMaintenance;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The roles of one node, wired together. Constructed on the control loop. */
final class ClusterNode implements Node {
  private static final Logger LOGGER = LoggerFactory.getLogger(ClusterNode.class);
  static final String LOG_DIRECTORY_NAME = "log";
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration HANDOVER_TIMEOUT = Duration.ofSeconds(3);

  /** How many positions a node may lag behind the leader and still count as ready. */
  private static final long READY_LAG_LIMIT = 10_000;

  /** The read copies get the cache memory divided by this. */
  private static final double COPY_CACHE_FRACTION = 0.375;

  private final Environment environment;
  private final EventLoop loop;
  private final ReplicaStorage storage;
  private final LeaderTracker leaderTracker;
  private final Sequencer sequencer;
  private final Replica replica;
  private final NodeGateway gateway;
  private final IdentityUpdater identityUpdater;
  private final MembershipClient membership;
  private final ClusterVersionFile versionFile;
  private final UpgradeCoordinator upgrades;
  private final InitialReplication initialReplication;
  private final Suspension suspension;

  ClusterNode(
      Environment environment,
      EventLoop loop,
      Transport discoveryTransport,
      NodeSettings settings,
      NodeIdentity identity,
      Discovery discovery,
      Supplier<Placement> placementFactory) {
    this.environment = environment;
    this.loop = loop;
    suspension = new Suspension(environment.getDisk(), identity.clusterId());
    Transport transport = new SuspendableTransport(discoveryTransport, suspension);
    Peer peer = new Peer(identity.nodeId(), settings.host(), settings.port());
    NodeInfo self =
        new NodeInfo(
            peer,
            settings.zone(),
            settings.httpUrl(),
            NodeInfo.State.ACTIVE,
            transport.getClusterVersion().getProgram());
    boolean isNew =
        identity.isFounding() || !environment.getDisk().exists(identity.getStoreDirectoryName());
    boolean hasPeers = !identity.knownPeers().isEmpty();
    boolean mayHaveLaterMembers =
        !hasPeers
            && !isNew
            && !settings.isStandalone()
            && !SoleMemberFile.hasConfirmation(environment.getDisk());
    // With known peers, a leader with a copied log waits for a majority of the nodes instead.
    boolean mayHaveUnknownMembers =
        !SoleMemberFile.checkSoleMember(environment.getDisk())
            && !settings.isStandalone()
            && !isNew
            && !hasPeers;
    Disk directory = environment.getDisk().openDirectory(identity.getStoreDirectoryName());
    // Files are opened before any message is registered, so that a damaged disk can start over.
    long startNanos = loop.getNanoTime();
    storage =
        ReplicaStorage.open(
            environment,
            directory,
            peer.nodeId(),
            hasPeers && !NodeStateFile.hasFlag(environment.getDisk(), Flag.UNREPLICATED),
            settings.memtableBytes(),
            settings.lexiconBytes());
    long replicaNanos = loop.getNanoTime();
    initialReplication = new InitialReplication(identity.initialNodeCount());
    PeerHealth peerHealth = new PeerHealth(loop::getNanoTime);
    versionFile =
        new ClusterVersionFile(
            environment.getDisk(), identity.clusterId(), transport.getClusterVersion());
    transport.setIdentity(identity.clusterId(), identity.nodeId());
    try {
      sequencer =
          openLog(
              directory,
              peer.nodeId(),
              isNew,
              hasPeers,
              logDirectory ->
                  new Sequencer(
                      environment,
                      loop,
                      logDirectory,
                      transport,
                      self,
                      settings.cluster(),
                      placementFactory,
                      peerHealth,
                      initialReplication,
                      new NodeJoinGuard(identity.clusterId(), settings, discovery),
                      new ReplicaLog(
                          storage::getAppliedHistory,
                          storage::getClusterState,
                          discovery::listDiscoveredPeers,
                          mayHaveLaterMembers,
                          mayHaveUnknownMembers),
                      identity.isFounding()));
    } catch (RuntimeException failure) {
      storage.close();
      throw failure;
    }
    LOGGER.info(
        "opened the replica in {} ms, and the log in {} ms",
        TimeUnit.NANOSECONDS.toMillis(replicaNanos - startNanos),
        TimeUnit.NANOSECONDS.toMillis(loop.getNanoTime() - replicaNanos));
    if (identity
        .isFounding()) { // Before the first commit, so that a log that goes missing is never
      // founded again.
      identity.withKnownPeers(identity.knownPeers()).write(environment.getDisk());
    }
    LeaderTracker tracker = new LeaderTracker(loop, transport, peerHealth);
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
    replica.setVoteCheck(sequencer::canVote);
    sequencer.setSyncListener(replica::reportNewProgress);
    Relay.registerHandlers(environment, loop, transport, tracker, peer, replica::getClusterState);
    long copyCacheBytes = (long) (COPY_CACHE_FRACTION * (double) settings.cacheBytes());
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
            settings.cacheBytes() - copyCacheBytes,
            reader ->
                new NodeReadCopies(
                    environment,
                    transport,
                    peer,
                    tracker,
                    replica,
                    reader,
                    settings.cluster(),
                    copyCacheBytes));
    sequencer.setTermFilter(gateway::getTermFilter);
    gateway.getLeaderClient().setOutageCause(suspension::describeCause);
    discovery.setSuppliers(
        () ->
            new Discovery.Announcement(
                identity.clusterId(),
                peer,
                tracker.getLeader(),
                identity.initialNodeCount(),
                hasPeers || replica.getClusterState().getNodes().size() > 1),
        replica::getClusterState);
    identityUpdater =
        new IdentityUpdater(environment, gateway, tracker, identity, initialReplication);
    OtherClusterGuard guard =
        new OtherClusterGuard(
            environment,
            loop,
            discoveryTransport,
            discovery,
            gateway,
            suspension,
            identityUpdater::isCurrent);
    discovery.setRequestListener(guard::checkSender);
    discovery.setAnswerListener(guard::checkAnnouncement);
    tracker.addListener(guard::checkOwnLeadership);
    guard.startTicks();
    membership =
        new MembershipClient(
            environment,
            loop,
            gateway,
            tracker,
            discovery,
            self,
            settings.seeds(),
            identityUpdater,
            new WaitReporter(loop, gateway, tracker, initialReplication));
    replica.addScrubbedFiles(sequencer.getLogFiles());
    replica.addScrubbedFiles(identityUpdater.getIdentityFile());
    replica.addScrubbedFiles(versionFile.getFile());
    upgrades = new UpgradeCoordinator(environment, gateway, versionFile);
    environment.getLifecycle().startServing();
    loop.execute(membership::tick);
  }

  /**
   * Opens the log. If that is damaged or missing, the node keeps its replicas and copies the log.
   *
   * @param isNew whether the log has yet to be created
   * @throws SoleLogRepair.DamageException if the node knows no peer to copy from
   */
  private Sequencer openLog(
      Disk directory,
      long nodeId,
      boolean isNew,
      boolean hasPeers,
      Function<Disk, Sequencer> sequencerFactory) {
    try {
      Disk logDirectory = directory.openDirectory(LOG_DIRECTORY_NAME);
      if (!isNew && !StoredLog.isPresent(logDirectory)) {
        throw new CorruptDataException("the log is missing from " + logDirectory);
      }
      return sequencerFactory.apply(logDirectory);
    } catch (CorruptDataException failure) {
      if (!hasPeers) {
        throw new SoleLogRepair.DamageException(failure);
      }
      LOGGER.error("replacing the log from the other nodes: {}", failure.getMessage());
      storage.quarantineDirectory(LOG_DIRECTORY_NAME);
      Disk logDirectory = directory.openDirectory(LOG_DIRECTORY_NAME);
      StoredLog.createReplacement(logDirectory, nodeId);
      return sequencerFactory.apply(logDirectory);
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
  public ControlPlaneStatistics getControlPlaneStatistics() {
    return sequencer.getControlPlaneStatistics();
  }

  @Override
  public ClockState getClockState() {
    return sequencer.getClockState();
  }

  @Override
  public DamageStatistics getDamageStatistics() {
    DamageStatistics statistics = replica.getDamageStatistics();
    return new DamageStatistics(
        statistics.scrubbedByteCount(),
        statistics.scrubPassCount(),
        statistics.repairCount(),
        statistics.hasUnrepairedDamage() || sequencer.hasDamagedLog());
  }

  @Override
  public boolean isReady() {
    return environment.getLifecycle().mayServe()
        && !suspension.isActive()
        && leaderTracker.hasServingLeader()
        && !gateway.getLeaderClient().isLeaderUnreachable()
        && !environment.isDiskStalled()
        && replica.getClusterState().findNode(gateway.getNodeId()) != null
        && initialReplication.isComplete(replica.getClusterState())
        && leaderTracker.getCommittedPosition() - replica.getAppliedPosition() < READY_LAG_LIMIT;
  }

  @Override
  public boolean isDiskFull() {
    return environment.getDiskSpaceMonitor().isFull();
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
  public CompletableFuture<Boolean> confirmSettled() {
    return gateway
        .getLeaderClient()
        .call(LeaderMethods.CONFIRM_SETTLED, Empty.INSTANCE, REQUEST_TIMEOUT);
  }

  @Override
  public CompletableFuture<Void> decommission(long... nodeIds) {
    return gateway
        .getLeaderClient()
        .submitChange(LeaderMethods.DECOMMISSION, nodeIds, REQUEST_TIMEOUT)
        .thenAccept(_ -> {});
  }

  @Override
  public UpgradeCoordinator getUpgrades() {
    return upgrades;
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
    identityUpdater.getIdentityFile().stopRepairs();
    versionFile.getFile().stopRepairs();
    sequencer.close();
    gateway.getReadCopies().close();
    storage.close();
  }
}
