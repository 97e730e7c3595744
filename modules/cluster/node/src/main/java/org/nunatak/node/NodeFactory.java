package org.nunatak.node;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nunatak.placement.Balancer;
import org.nunatak.placement.Placement;
import org.nunatak.protocol.Futures;
import org.nunatak.rpc.Peer;
import org.nunatak.rpc.Transport;
import org.nunatak.runtime.CorruptDataException;
import org.nunatak.runtime.Disk;
import org.nunatak.runtime.DivergenceException;
import org.nunatak.runtime.Environment;
import org.nunatak.runtime.EventLoop;
import org.nunatak.runtime.StoreException;
import org.nunatak.runtime.UnsupportedFormatException;
import org.nunatak.runtime.lifecycle.NodeStateFile;
import org.nunatak.runtime.lifecycle.NodeStateFile.Flag;
import org.nunatak.runtime.lifecycle.TrustPolicy;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Starts a node: it recovers its identity and files, or else waits for a cluster to join. Unless it
 * is standalone, it creates a cluster only on request, because an empty disk may be a replaced one.
 */
public final class NodeFactory implements StartingNode {
  /** A small file that the directory of each member has. */
  public static final String IDENTITY_FILE_NAME = NodeIdentity.FILE_NAME;

  private static final Logger LOGGER = LoggerFactory.getLogger(NodeFactory.class);
  private static final Duration DISCOVERY_INTERVAL = Duration.ofMillis(100);
  private static final String STARTING_MESSAGE = "the node is starting";

  private final Environment environment;
  private final RedirectingTransport transport;
  private final NodeSettings settings;
  private final Supplier<Placement> placementFactory;
  private final EventLoop loop;
  private final Disk disk;
  private final CompletableFuture<Node> future = new CompletableFuture<>();
  private final boolean hasData;
  private final JoinList joinList;
  private final Discovery discovery;
  private final ClusterInitializer initializer;
  private volatile String waitDescription = STARTING_MESSAGE;
  private long lastWarningNanos;
  private boolean hasFoundSeveralClusters;

  /** The cluster of the opened node, or 0. */
  private long openedClusterId;

  /** The identity whose store is missing, if the node is to rejoin that cluster. */
  private @Nullable NodeIdentity formerIdentity;

  /** The last announcement that a member of a cluster sent to this node. */
  private volatile Discovery.@Nullable Announcement receivedInvitation;

  private NodeFactory(
      Environment environment,
      Transport transport,
      NodeSettings settings,
      Supplier<Placement> placementFactory) {
    this.placementFactory = placementFactory;
    this.environment = environment;
    this.transport = new RedirectingTransport(transport);
    this.settings = settings;
    loop = transport.createControlLoop(environment::halt);
    disk = environment.getDisk();
    hasData = NodeIdentity.isPresent(disk) || !NodeIdentity.listStoreDirectories(disk).isEmpty();
    joinList = new JoinList(settings);
    discovery = new Discovery(this.transport);
    initializer =
        new ClusterInitializer(
            loop,
            transport,
            joinList,
            environment.getRandom().nextLong(),
            this::findClusterEvidence);
    lastWarningNanos = loop.getNanoTime();
    discovery.setRequestListener(request -> {
      if (request.isInvitation()
          && request.announcement().clusterId() != 0
          && !request.releasedAddresses().contains(joinList.self())) {
        receivedInvitation = request.announcement();
      }
    });
  }

  public static StartingNode start(
      Environment environment, Transport transport, NodeSettings settings) {
    return start(environment, transport, settings, () -> new Balancer(settings.cluster()));
  }

  /**
   * Starts a node that creates its placement policy with {@code placementFactory} when it leads.
   */
  public static StartingNode start(
      Environment environment,
      Transport transport,
      NodeSettings settings,
      Supplier<Placement> placementFactory) {
    NodeFactory factory = new NodeFactory(environment, transport, settings, placementFactory);
    factory.loop.execute(() -> factory.runStep(factory::recoverIdentity));
    return factory;
  }

  @Override
  public CompletableFuture<Node> getNodeFuture() {
    return future;
  }

  @Override
  public String describeWait() {
    return environment.getDiskSpaceMonitor().isFull()
        ? "the node's disk is full, and its start waits for free space"
        : waitDescription;
  }

  @Override
  public CompletableFuture<Node> initializeCluster() {
    return CompletableFuture.completedFuture(initializer)
        .thenComposeAsync(_ -> initializer.initializeCluster(this::createCluster), loop)
        .thenCompose(_ -> future);
  }

  @Override
  public CompletableFuture<Node> initializeClusterWithRetries() {
    return initializeCluster()
        .exceptionallyCompose(failure ->
            StoreException.from(failure).getCode() == StoreException.Code.UNAVAILABLE
                ? Futures.delay(loop, chooseRetryDelay())
                    .thenCompose(_ -> initializeClusterWithRetries())
                : CompletableFuture.failedFuture(failure));
  }

  /** The delay is random, because simultaneous initiators make each other fail. */
  private Duration chooseRetryDelay() {
    return DISCOVERY_INTERVAL.plusNanos(
        environment.getRandom().nextLong(DISCOVERY_INTERVAL.toNanos()));
  }

  private Optional<String> findClusterEvidence() {
    if (openedClusterId != 0) {
      return Optional.of("is in cluster %x".formatted(openedClusterId));
    }
    if (hasData || future.isDone()) {
      return Optional.of("has the files of a member");
    }
    return Optional.ofNullable(receivedInvitation)
        .map(invitation ->
            "was called by %s of cluster %x".formatted(invitation.self(), invitation.clusterId()));
  }

  private void createCluster(int nodeCount) {
    LOGGER.info("creating a new cluster of {} nodes", nodeCount);
    try {
      runStep(() ->
          createNode(NodeIdentity.createId(environment.getRandom()), true, List.of(), nodeCount));
    } catch (RuntimeException failure) {
      // The identity may be on the disk, and a future would hide the failure from the loop.
      future.completeExceptionally(failure);
      environment.halt(failure);
    }
  }

  /** Fails the start, rather than halting, for a problem that the operator must resolve. */
  private void runStep(Runnable step) {
    try {
      step.run();
    } catch (CorruptDataException
        | DivergenceException
        | StoreException
        | UnsupportedFormatException failure) {
      future.completeExceptionally(failure);
    }
  }

  private void recoverIdentity() {
    ClusterVersionFile.checkSupported(disk, transport.getClusterVersion().getProgram());
    DirectoryInspector inspector = new DirectoryInspector(disk);
    NodeIdentity identity = inspector.getIdentity();
    switch (TrustPolicy.chooseStartAction(inspector.createEvidence(!settings.isStandalone()))) {
      case DISCOVER_CLUSTER -> startEmptyNode();
      case RESUME_IDENTITY ->
          runAfterIdentityChecks(identity, () -> reopenNode(requireNonNull(identity)));
      case REPLACE_IDENTITY ->
          runAfterIdentityChecks(identity, () -> replaceIdentity(identity, inspector.getDamage()));
      case REFUSE_DECOMMISSIONED ->
          throw new StoreException(
              StoreException.Code.INVALID_INPUT,
              disk + " belongs to a decommissioned node; delete it to join as a new node");
      case REFUSE_DIVERGED ->
          throw new DivergenceException(
              "an earlier run recorded that as 'diverged' in the name of the file 'node-state'");
      case REFUSE_WITHOUT_PEERS -> throw inspector.getDamage();
      case REFUSE_UNREPLICATED ->
          throw new CorruptDataException(
              "this node has the only copy of some data, so no other node can replace its files; put them back or restore a backup: "
                  + inspector.getDamage().getMessage(),
              inspector.getDamage());
    }
  }

  /** Runs {@code step} unless a recovery was interrupted, or another process has the identity. */
  private void runAfterIdentityChecks(@Nullable NodeIdentity identity, Runnable step) {
    if (identity == null) {
      step.run();
      return;
    }
    if (!identity.knownPeers().isEmpty()) {
      settings.checkPeersAllowed();
    }
    SurvivorDirectory.finishRecovery(disk, identity);
    Peer lastAddress = identity.lastAddress();
    if (lastAddress == null || lastAddress.equals(createPeer(identity.nodeId()))) {
      step.run();
    } else {
      Futures.onCompletion(
          discovery.checkVacated(
              identity.clusterId(), lastAddress, !identity.knownPeers().isEmpty()),
          loop,
          _ -> runStep(step),
          future::completeExceptionally);
    }
  }

  private void startEmptyNode() {
    if (settings.isStandalone()) {
      createCluster(1);
    } else {
      waitDescription =
          ("this node has no cluster, and waits for a member of one. To create a new cluster, run"
                  + " 'nunatak cluster init --endpoint %s' once. Do not run it if the cluster has existed before")
              .formatted(settings.httpUrl());
      LOGGER.info("{}", waitDescription);
      discoverCluster(joinList.listOtherSeeds());
    }
  }

  private void reopenNode(NodeIdentity identity) {
    ClusterVersionFile.requireOldestVersion(disk, transport.getClusterVersion().getProgram());
    if (NodeIdentity.hasFirstVersion(disk)) {
      // Its release did not mark every only copy. The flag goes once the cluster shows others.
      NodeStateFile.writeFlag(disk, Flag.UNREPLICATED, true);
    }
    NodeIdentity updated = identity.withLastAddress(createPeer(identity.nodeId()));
    if (!updated.equals(identity) || NodeIdentity.hasSecondVersion(disk)) {
      // Version 1 has no address, so this always keeps earlier releases from the converted files.
      updated.write(disk);
    }
    // A member repairs damaged files in place, unless it has the only copy of their data.
    openNode(updated);
  }

  /**
   * Treats missing files as a lost disk, whose data other nodes have. The identity stays until one
   * of them has answered, so that the files can still be put back.
   */
  private void replaceIdentity(@Nullable NodeIdentity damaged, CorruptDataException failure) {
    List<Peer> otherSeeds = joinList.listOtherSeeds();
    LOGGER.error("the data directory is damaged; rejoining as a new node", failure);
    waitDescription = "the data directory is damaged, and the node waits for a member of a cluster";
    if (damaged == null) {
      discoverCluster(otherSeeds);
    } else {
      formerIdentity = damaged;
      discoverCluster(
          Stream.concat(damaged.knownPeers().stream().map(Peer::withoutNodeId), otherSeeds.stream())
              .distinct()
              .toList());
    }
  }

  private void discoverCluster(List<Peer> otherSeeds) {
    if (loop.getNanoTime() - lastWarningNanos > WaitReporter.WARNING_INTERVAL.toNanos()) {
      lastWarningNanos = loop.getNanoTime();
      LOGGER.warn(
          "{}. The 'join' addresses, which must all name HTTP ports or all internal ports, answer: [{}]",
          hasFoundSeveralClusters
              ? "waiting for the nodes to agree on one cluster"
              : waitDescription,
          discovery.describeSeeds(otherSeeds));
    }
    Futures.onCompletion(
        discovery.askPeers(
            Stream.concat(otherSeeds.stream(), initializer.getInitiators().stream())
                .distinct()
                .toList()),
        loop,
        answers -> runStep(() -> handleAnswers(answers, otherSeeds)),
        environment::halt);
  }

  private void handleAnswers(List<Discovery.Announcement> answers, List<Peer> otherSeeds) {
    if (future.isDone()) {
      return;
    }
    List<Discovery.Announcement> members = answers.stream().filter(this::isJoinable).toList();
    // After a forced recovery, a removed node may still announce the cluster that has no leader.
    List<Discovery.Announcement> ledMembers =
        members.stream().filter(member -> member.leader() != null).toList();
    List<Discovery.Announcement> candidates = ledMembers.isEmpty() ? members : ledMembers;
    hasFoundSeveralClusters =
        candidates.stream().map(Discovery.Announcement::clusterId).distinct().count() > 1;
    Discovery.Announcement announcement = receivedInvitation;
    if (hasFoundSeveralClusters) {
      loop.schedule(DISCOVERY_INTERVAL, () -> discoverCluster(otherSeeds));
    } else if (!candidates.isEmpty()) {
      joinCluster(candidates.getFirst());
    } else if (announcement != null
        && (announcement.leader() != null || joinList.isFirstSeed())
        && isJoinable(announcement)) {
      LOGGER.info(
          "joining the cluster of {}, which expects a node at this address", announcement.self());
      joinCluster(announcement);
    } else {
      loop.schedule(DISCOVERY_INTERVAL, () -> discoverCluster(otherSeeds));
    }
  }

  private boolean isJoinable(Discovery.Announcement announcement) {
    NodeIdentity former = formerIdentity;
    return former == null
        ? announcement.clusterId() != 0
        : announcement.clusterId() == former.clusterId();
  }

  private void joinCluster(Discovery.Announcement member) {
    NodeIdentity former = formerIdentity;
    List<Peer> knownPeers = former == null ? List.of() : former.knownPeers();
    createNode(
        member.clusterId(),
        false,
        Stream.concat(Stream.of(requireNonNull(member.self())), knownPeers.stream())
            .distinct()
            .toList(),
        member.initialNodeCount());
  }

  private void createNode(
      long clusterId, boolean isFounding, List<Peer> knownPeers, int initialNodeCount) {
    long nodeId = NodeIdentity.createId(environment.getRandom());
    NodeIdentity identity =
        new NodeIdentity(
            clusterId, nodeId, isFounding, knownPeers, initialNodeCount, createPeer(nodeId));

    identity.write(disk);

    openNode(identity);
  }

  private void openNode(NodeIdentity identity) {
    NodeStateFile.convertMarkers(disk);
    openedClusterId = identity.clusterId();
    waitDescription = STARTING_MESSAGE;
    Supplier<ClusterNode> constructor =
        () ->
            new ClusterNode(
                environment, loop, transport, settings, identity, discovery, placementFactory);
    try {
      future.complete(constructor.get());
    } catch (SoleLogRepair.DamageException damage) {
      // The directory may be a copy from before other nodes joined, whose log has gone on.
      if (!SoleMemberFile.checkSoleMember(disk) && !settings.isStandalone()) {
        throw damage.createConfirmationRequest();
      }
      SoleLogRepair.repairLog(disk, identity, damage);
      future.complete(constructor.get());
    }
  }

  private Peer createPeer(long nodeId) {
    return new Peer(nodeId, settings.host(), settings.port());
  }
}
