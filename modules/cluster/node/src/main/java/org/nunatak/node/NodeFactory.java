package org.nunatak.node;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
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
import org.nunatak.runtime.DivergenceMarker;
import org.nunatak.runtime.Environment;
import org.nunatak.runtime.EventLoop;
import org.nunatak.runtime.StoreException;
import org.nunatak.runtime.UnsupportedFormatException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Starts a node: it recovers its identity and files, or else creates or joins a cluster. */
public final class NodeFactory {
  private static final Logger LOGGER = LoggerFactory.getLogger(NodeFactory.class);
  private static final Duration DISCOVERY_INTERVAL = Duration.ofMillis(100);
  private static final Duration WARNING_INTERVAL = Duration.ofSeconds(10);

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
  private final long startNanos;
  private long lastWarningNanos;
  private boolean hasFoundSeveralClusters;

  /** The identity whose store is missing, if the node is to rejoin that cluster. */
  private @Nullable NodeIdentity formerIdentity;

  /** The last announcement that a member of a cluster sent to this node. */
  private volatile Discovery.@Nullable Announcement receivedAnnouncement;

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
    discovery = new Discovery(this.transport, environment.getRandom().nextLong(), hasData);
    startNanos = loop.getNanoTime();
    lastWarningNanos = startNanos;
    discovery.setRequestListener(request -> {
      if (request.isInvitation() && request.announcement().clusterId() != 0) {
        receivedAnnouncement = request.announcement();
      }
    });
  }

  /** Returns the node once it has a cluster ID. It serves clients once {@link Node#isReady}. */
  public static CompletableFuture<Node> start(
      Environment environment, Transport transport, NodeSettings settings) {
    return start(environment, transport, settings, () -> new Balancer(settings.cluster()));
  }

  /**
   * Starts a node that creates its placement policy with {@code placementFactory} when it leads.
   */
  public static CompletableFuture<Node> start(
      Environment environment,
      Transport transport,
      NodeSettings settings,
      Supplier<Placement> placementFactory) {
    NodeFactory factory = new NodeFactory(environment, transport, settings, placementFactory);
    factory.loop.execute(() -> factory.runStep(factory::recoverIdentity));
    return factory.future;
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
    DivergenceMarker.checkAbsent(disk);
    NodeIdentity identity;
    try {
      identity = NodeIdentity.read(disk);
      if (identity == null && hasData) {
        throw new CorruptDataException("the data directory has a store but no identity file");
      }

    } catch (CorruptDataException failure) {
      replaceIdentity(null, failure);
      return;
    }
    if (identity == null) {
      discoverCluster(joinList.readOtherSeeds());
      return;
    }
    SurvivorDirectory.finishRecovery(disk, identity);
    Peer lastAddress = identity.lastAddress();
    if (lastAddress == null || lastAddress.equals(createPeer(identity.nodeId()))) {
      resumeIdentity(identity);
    } else {
      Futures.onCompletion(
          discovery.checkVacated(
              identity.clusterId(), lastAddress, !identity.knownPeers().isEmpty()),
          loop,
          _ -> runStep(() -> resumeIdentity(identity)),
          future::completeExceptionally);
    }
  }

  private void resumeIdentity(NodeIdentity identity) {
    joinList.recordPeers(identity.knownPeers());
    if (identity.isFounding() || disk.exists(identity.getStoreDirectoryName())) {
      reopenNode(identity);
    } else {
      replaceIdentity(
          identity,
          new CorruptDataException(
              "the directory %s is missing".formatted(identity.getStoreDirectoryName())));
    }
  }

  private void reopenNode(NodeIdentity identity) {
    if (NodeIdentity.hasFirstVersion(disk)) {
      // Its release did not mark every only copy. The marker goes once the cluster shows others.
      UnreplicatedMarker.writeMarker(disk);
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
   * Treats missing files as a lost disk, provided that there are other nodes to copy from. The
   * identity stays until one of them has answered, so that the files can still be put back.
   */
  private void replaceIdentity(@Nullable NodeIdentity damaged, CorruptDataException failure) {
    List<Peer> otherSeeds = joinList.readOtherSeeds();
    if (damaged == null ? otherSeeds.isEmpty() : damaged.knownPeers().isEmpty()) {
      throw failure;
    }
    if (UnreplicatedMarker.isPresent(disk)) {
      throw new CorruptDataException(
          "this node has the only copy of some data, so no other node can replace its files; put them back or restore a backup: "
              + failure.getMessage(),
          failure);
    }
    LOGGER.error("the data directory is damaged; rejoining as a new node", failure);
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
    if (loop.getNanoTime() - lastWarningNanos > WARNING_INTERVAL.toNanos()) {
      lastWarningNanos = loop.getNanoTime();
      LOGGER.warn(
          "waiting for {} at {}: {}",
          hasFoundSeveralClusters ? "the nodes to agree on one cluster" : "a member of a cluster",
          joinList.describeOtherSeeds(),
          discovery.describeSeeds(otherSeeds));
    }
    Futures.onCompletion(
        discovery.askPeers(otherSeeds),
        loop,
        answers -> runStep(() -> handleAnswers(answers, otherSeeds)),
        environment::halt);
  }

  private void handleAnswers(List<Discovery.Announcement> answers, List<Peer> otherSeeds) {
    List<Discovery.Announcement> members = answers.stream().filter(this::isJoinable).toList();
    // After a forced recovery, a removed node may still announce the cluster that has no leader.
    List<Discovery.Announcement> ledMembers =
        members.stream().filter(member -> member.leader() != null).toList();
    List<Discovery.Announcement> candidates = ledMembers.isEmpty() ? members : ledMembers;
    hasFoundSeveralClusters =
        candidates.stream().map(Discovery.Announcement::clusterId).distinct().count() > 1;
    boolean isFirstSeed = joinList.isFirstSeed();
    Discovery.Announcement announcement = receivedAnnouncement;
    if (hasFoundSeveralClusters) {
      loop.schedule(DISCOVERY_INTERVAL, () -> discoverCluster(otherSeeds));
    } else if (!candidates.isEmpty()) {
      joinCluster(candidates.getFirst());
    } else if (isFirstSeed && announcement != null && isJoinable(announcement)) {
      LOGGER.warn(
          "joining the cluster of {}, which expects a node at this address", announcement.self());
      joinCluster(announcement);
    } else if (isFirstSeed
        && !hasData
        && loop.getNanoTime() - startNanos >= settings.foundingDelay().toNanos()
        && answers.size() == otherSeeds.size()
        && answers.stream().noneMatch(Discovery.Announcement::hasData)) {
      int nodeCount = countNodes(answers);
      LOGGER.info("creating a new cluster of {} nodes", nodeCount);
      createNode(NodeIdentity.createId(environment.getRandom()), true, List.of(), nodeCount);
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

  /** Counts this node and those that have answered. A list may name a node more than once. */
  private int countNodes(List<Discovery.Announcement> answers) {
    Set<Long> processIds = new HashSet<>(List.of(discovery.getProcessId()));
    answers.forEach(answer -> processIds.add(answer.processId()));
    return processIds.size();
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
    joinList.recordPeers(knownPeers);
    long nodeId = NodeIdentity.createId(environment.getRandom());
    NodeIdentity identity =
        new NodeIdentity(
            clusterId, nodeId, isFounding, knownPeers, initialNodeCount, createPeer(nodeId));

    identity.write(disk);

    openNode(identity);
  }

  private void openNode(NodeIdentity identity) {
    future.complete(
        new ClusterNode(
            environment, loop, transport, settings, identity, discovery, placementFactory));
  }

  private Peer createPeer(long nodeId) {
    return new Peer(nodeId, settings.host(), settings.port());
  }
}
