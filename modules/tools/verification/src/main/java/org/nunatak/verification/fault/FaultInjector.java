package org.nunatak.verification.fault;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.nunatak.verification.history.History;
import org.nunatak.verification.history.Isolation;

/** Injects one fault at a time into a cluster, and undoes it. */
public final class FaultInjector {
  public static final Duration RECOVERY_TIMEOUT = Duration.ofMinutes(3);
  private static final Duration QUIET_PERIOD = Duration.ofSeconds(2);
  private static final Duration PAUSE_COMPLETION_DELAY = Duration.ofMillis(500);
  private static final Duration LAG_DURATION = Duration.ofMillis(1500);

  private final ChildProcessCluster cluster;
  private final @Nullable PrivateNetwork network;
  private final History history;
  private final RandomGenerator random;
  private final FileSweep sweep;
  private boolean lastFaultLostData;

  /**
   * Creates an injector that records partitions in {@code history}. They need a {@code network}.
   */
  public FaultInjector(
      ChildProcessCluster cluster,
      @Nullable PrivateNetwork network,
      History history,
      FileSweep sweep,
      RandomGenerator random) {
    this.sweep = sweep;
    this.cluster = cluster;
    this.network = network;
    this.history = history;
    this.random = random;
  }

  /**
   * Waits for the cluster to recover from the previous fault, then injects and undoes {@code
   * fault}.
   */
  public InjectedFault injectFault(Fault fault) throws IOException, InterruptedException {
    cluster.awaitHealth(fault.needsSettledCluster() || lastFaultLostData, RECOVERY_TIMEOUT);
    Thread.sleep(
        fault.needsSettledCluster()
            ? QUIET_PERIOD.toMillis()
            : random.nextLong(QUIET_PERIOD.toMillis()));
    lastFaultLostData = fault.kind().losesData();
    Set<Integer> victims = chooseVictims(fault.victims());
    int firstVictim = victims.iterator().next();
    if (fault.kind().damagesFile()) {
      return injectDamage(fault, firstVictim);
    }
    long startNanos = System.nanoTime();
    switch (fault.kind()) {
      case KILL, WIPE -> cluster.killNodes(victims);
      case PAUSE -> cluster.signalNodes("STOP", victims);
      case PARTITION, ONE_WAY -> partitionNodes(victims, fault.kind() == FaultKind.PARTITION);
      case ROLLBACK -> {
        cluster.signalNodes("STOP", victims);
        Thread.sleep(PAUSE_COMPLETION_DELAY);
        cluster.saveDiskImage(firstVictim);
        cluster.signalNodes("CONT", victims);
      }
      case DAMAGE, DAMAGE_LIVE, DAMAGE_PAUSED -> {}
    }
    long injectedNanos = System.nanoTime();
    Thread.sleep(fault.duration());
    long endNanos = System.nanoTime();
    switch (fault.kind()) {
      case KILL, DAMAGE, DAMAGE_LIVE, DAMAGE_PAUSED -> {}
      case PAUSE -> cluster.signalNodes("CONT", victims);
      case PARTITION, ONE_WAY -> {
        history.isolations().add(new Isolation(victims, injectedNanos, endNanos));
        requireNonNull(network).healPartitions();
      }
      case WIPE -> cluster.wipeDisk(firstVictim);
      case ROLLBACK -> {
        cluster.killNodes(victims);
        cluster.restoreDiskImage(firstVictim);
      }
    }
    cluster.startNodes();
    return new InjectedFault(fault, victims, startNanos, endNanos, "");
  }

  /** Returns once the damage is repaired, because the next fault may hit another node. */
  private InjectedFault injectDamage(Fault fault, int victim)
      throws IOException, InterruptedException {
    Path directory = cluster.getDataDirectory(victim);
    List<Integer> otherNodes = shuffleNodes();
    otherNodes.remove(Integer.valueOf(victim));
    boolean pausesNode = fault.kind() == FaultKind.DAMAGE_PAUSED;
    List<Integer> laggingNodes = otherNodes.subList(0, pausesNode ? 1 : 0);
    List<Integer> pausedNodes = otherNodes.subList(1, pausesNode ? 2 : 1);
    sweep.saveSamples(directory);

    long startNanos = System.nanoTime();
    cluster.killNodes(laggingNodes);
    Thread.sleep(LAG_DURATION);
    sweep.waitForOpenCase(fault.kind(), directory);
    String details;
    if (fault.kind() == FaultKind.DAMAGE_LIVE) {
      details = sweep.damageFile(fault.kind(), directory);
      Thread.sleep(fault.duration());
      details += cluster.isRunning(victim) ? "" : ", exited";
      cluster.killNodes(List.of(victim));
    } else {
      cluster.killNodes(List.of(victim));
      details = sweep.damageFile(fault.kind(), directory);
    }
    try {
      cluster.permitHalt(victim);
      if (pausesNode) {
        cluster.signalNodes("STOP", pausedNodes);
      }
      cluster.startNodes();
      if (pausesNode) {
        cluster.waitForListening(List.of(victim, laggingNodes.getFirst()), RECOVERY_TIMEOUT);
        Thread.sleep(fault.duration());
        cluster.signalNodes("CONT", pausedNodes);
      }
      long endNanos = System.nanoTime();
      cluster.waitForScrub(victim, RECOVERY_TIMEOUT);
      Set<Integer> nodes = new TreeSet<>(otherNodes.subList(0, pausesNode ? 2 : 0));
      nodes.add(victim);
      return new InjectedFault(
          fault, nodes, startNanos, endNanos, "node %d: %s".formatted(victim, details));
    } catch (IOException failure) {
      throw new IOException(
          "after %s of node %d: %s: %s"
              .formatted(fault.kind(), victim, details, failure.getMessage()),
          failure);
    }
  }

  private List<Integer> shuffleNodes() {
    List<Integer> nodes =
        new ArrayList<>(IntStream.range(0, cluster.getNodeCount()).boxed().toList());
    Collections.shuffle(nodes, random);
    return nodes;
  }

  private Set<Integer> chooseVictims(Fault.Victims victims) throws IOException {
    List<Integer> nodes = shuffleNodes();
    Integer leader = cluster.findLeader();
    return new TreeSet<>(
        switch (victims) {
          case LEADER -> List.of(leader);
          case NON_LEADER -> nodes.stream().filter(node -> !node.equals(leader)).limit(1).toList();
          case MINORITY -> nodes.subList(0, (nodes.size() - 1) / 2);
          case ALL -> nodes;
        });
  }

  private void partitionNodes(Set<Integer> victims, boolean inBothDirections)
      throws IOException, InterruptedException {
    requireNonNull(network)
        .dropPackets(
            victims.stream().map(ChildProcessCluster::getHost).toList(),
            IntStream.range(0, cluster.getNodeCount())
                .filter(node -> !victims.contains(node))
                .mapToObj(ChildProcessCluster::getHost)
                .toList(),
            inBothDirections);
  }
}
