package org.nunatak.node;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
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
  private final Discovery discovery;
  private final long startNanos;
  private long lastWarningNanos;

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
    hasData = !NodeIdentity.listStoreDirectories(disk).isEmpty();
    discovery = new Discovery(this.transport, hasData);
    startNanos = loop.getNanoTime();
    lastWarningNanos = startNanos;
    discovery.setRequestListener(request -> {
      if (request.announcement().clusterId() != 0) {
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
    } catch (CorruptDataException | DivergenceException | UnsupportedFormatException failure) {
      future.completeExceptionally(failure);
    }
  }

  private void recoverIdentity() {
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
      discoverCluster();
    } else if (identity.isFounding() || disk.exists(identity.getStoreDirectoryName())) {
      reopenNode(identity);
    } else {
      replaceIdentity(
          identity,
          new CorruptDataException(
              "the directory %s is missing".formatted(identity.getStoreDirectoryName())));
    }
  }

  private void reopenNode(NodeIdentity identity) {
    try {
      openNode(identity);
    } catch (CorruptDataException failure) {
      if (!identity.knownPeers().isEmpty()) {
        // A member repairs its files in place, unless it has the only copy of their data.
        throw failure;
      }
      replaceIdentity(identity, failure);
    }
  }

  /** Treats damaged files as a lost disk, provided that there are other nodes to copy from. */
  private void replaceIdentity(@Nullable NodeIdentity damaged, CorruptDataException failure) {
    boolean hasPeers = damaged != null && !damaged.knownPeers().isEmpty();
    if (!hasPeers && getOtherSeeds().isEmpty()) {
      throw failure;
    }
    if (UnreplicatedMarker.isPresent(disk)) {
      throw new CorruptDataException(
          "with replication factor 1 no other node can replace this node's files; put them back or restore a backup: "
              + failure.getMessage(),
          failure);
    }
    LOGGER.error("the data directory is damaged; rejoining as a new node", failure);
    if (damaged == null) {
      discoverCluster();
    } else {
      createNode(damaged.clusterId(), false, damaged.knownPeers());
    }
  }

  private void discoverCluster() {
    List<Peer> otherSeeds = getOtherSeeds();
    if (loop.getNanoTime() - lastWarningNanos > WARNING_INTERVAL.toNanos()) {
      lastWarningNanos = loop.getNanoTime();
      LOGGER.warn(
          "waiting for a member of a cluster at the join addresses, which must all name HTTP ports or all internal ports: {}",
          discovery.describeSeeds(otherSeeds));
    }
    Futures.onCompletion(
        discovery.askPeers(otherSeeds),
        loop,
        answers -> runStep(() -> handleAnswers(answers, otherSeeds.size())),
        environment::halt);
  }

  private void handleAnswers(List<Discovery.Announcement> answers, int probedCount) {
    for (Discovery.Announcement answer : answers) {
      if (answer.clusterId() != 0) {
        createNode(answer.clusterId(), false, List.of(requireNonNull(answer.self())));
        return;
      }
    }
    boolean isFirstSeed = settings.seeds().isEmpty() || isSelf(settings.seeds().getFirst());
    Discovery.Announcement announcement = receivedAnnouncement;
    if (isFirstSeed && announcement != null) {
      Peer sender = requireNonNull(announcement.self());
      LOGGER.warn("joining the cluster of {}, which expects a node at this address", sender);
      createNode(announcement.clusterId(), false, List.of(sender));
    } else if (isFirstSeed
        && !hasData
        && loop.getNanoTime() - startNanos >= settings.foundingDelay().toNanos()
        && answers.size() == probedCount
        && answers.stream().noneMatch(Discovery.Announcement::hasData)) {
      LOGGER.info("creating a new cluster");
      createNode(NodeIdentity.createId(environment.getRandom()), true, List.of());
    } else {
      loop.schedule(DISCOVERY_INTERVAL, this::discoverCluster);
    }
  }

  private void createNode(long clusterId, boolean isFounding, List<Peer> knownPeers) {
    NodeIdentity identity =
        new NodeIdentity(
            clusterId, NodeIdentity.createId(environment.getRandom()), isFounding, knownPeers);

    identity.write(disk);

    openNode(identity);
  }

  private void openNode(NodeIdentity identity) {
    future.complete(
        new ClusterNode(
            environment, loop, transport, settings, identity, discovery, placementFactory));
  }

  private List<Peer> getOtherSeeds() {
    return settings.seeds().stream().filter(seed -> !isSelf(seed)).toList();
  }

  private boolean isSelf(Peer seed) {
    return seed.host().equals(settings.host()) && seed.port() == settings.port();
  }
}
