package org.nunatak.query.distributed;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.nunatak.protocol.ClusterState;
import org.nunatak.protocol.Futures;
import org.nunatak.protocol.GraphScope;
import org.nunatak.protocol.LeaderTracker;
import org.nunatak.protocol.Lineage;
import org.nunatak.protocol.PeerMonitor;
import org.nunatak.query.distributed.StageMessages.SessionContext;
import org.nunatak.query.distributed.StagePlacement.Division;
import org.nunatak.query.exchange.Exchange;
import org.nunatak.query.exchange.Routing;
import org.nunatak.query.stage.FragmentSpec;
import org.nunatak.query.stage.StageKey;
import org.nunatak.rpc.Peer;
import org.nunatak.rpc.Transport;
import org.nunatak.runtime.EventLoop;
import org.nunatak.runtime.StoreException;
import org.nunatak.simulatedruntime.Latency;
import org.nunatak.simulatedruntime.SimulatedNode;
import org.nunatak.simulatedruntime.Simulation;
import org.nunatak.term.TermBatch;

/**
 * Runs both sides of the stage protocol in the simulator, with {@link ModelSession} as the tasks.
 */
class StageSimulationTest {
  private static final int NODE_COUNT = 12;
  private static final int SLICES_PER_NODE = 4;
  private static final int SCANNED_ROW_COUNT = NODE_COUNT * SLICES_PER_NODE;
  private static final Duration TIME_PER_ROW = Duration.ofMillis(25);
  private static final Duration TIMEOUT = Duration.ofSeconds(8);
  private static final Duration TICK = Duration.ofMillis(4);

  static final FragmentId FRAGMENT = new FragmentId(new FragmentSpec(0, List.of()), 0);
  static final Routing SPREAD = Routing.fromPartitions(IntStream.range(0, NODE_COUNT).toArray());

  private final List<SimulatedNode> nodes = new ArrayList<>();
  private final List<Peer> peers = new ArrayList<>();
  private final SessionTable[] tables = new SessionTable[NODE_COUNT];
  private final PeerMonitor[] monitors = new PeerMonitor[NODE_COUNT];
  private final int[] slowdowns = new int[NODE_COUNT];
  private Simulation simulation;
  private double inlineProbability = 1;
  private boolean forcesRelay;
  private boolean forcesRepeats;
  private int piecesPerNode = 1;

  @Test
  void oneStageTakesOneCallPerNode() {
    startCluster(1);
    Arrays.fill(slowdowns, 0);
    checkRows(simulation.await(startAttempt(placeStages(1, true))), 1);
    assertThat(simulation.getNetwork().getMessageCounts()).containsOnlyKeys("query.runPiece");
    assertThat(tables).allMatch(table -> table.getSessionCount() == 0);
  }

  /** A healthy node takes 100 ms for its share, and all nodes together need at least 115 ms. */
  @ParameterizedTest
  @CsvSource({"true, 4, 115, 185", "true, 1, 240, 260", "false, 4, 500, 520"})
  void piecesBoundTheDelayOfSlowNodes(
      boolean hasReplicas, int pieceCount, long minMillis, long maxMillis) {
    startCluster(2);
    piecesPerNode = pieceCount;
    slowdowns[3] = 5;
    slowdowns[7] = 5;

    checkRows(simulation.await(startAttempt(placeStages(1, hasReplicas))), 1);

    assertThat(simulation.getNanoTime() / 1_000_000).isBetween(minMillis, maxMillis);
  }

  @Test
  void attemptSurvivesANodeThatRefusesEveryStage() {
    startCluster(3);
    inlineProbability = 0;
    nodes.get(5).kill();
    checkRows(simulation.await(startAttempt(placeStages(2, true))), 2);
  }

  @ParameterizedTest
  @CsvSource({"1, true", "1, false", "2, true", "2, false"})
  void attemptSurvivesAPauseOfAllOtherNodes(int scanCount, boolean hasReplicas) {
    startCluster(4);
    inlineProbability = 0;
    simulation.schedule(
        Duration.ofMillis(50),
        () -> nodes.stream().skip(1).forEach(node -> node.pause(Duration.ofMillis(1500))));

    checkRows(simulation.await(startAttempt(placeStages(scanCount, hasReplicas))), scanCount);
  }

  @Test
  void silentOwnerCostsARepeatedTask() {
    startCluster(5);
    simulation.getNetwork().partition(List.of(nodes.get(5)));

    checkRows(simulation.await(startAttempt(placeStages(1, false))), 1);
    assertThat(simulation.getNanoTime() / 1_000_000).isLessThan(350);
  }

  /** The scans end after 100 ms, except on the slow node, so nobody has pulled their rows yet. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void nodeThatIsLostWithItsRowsCostsOneRepeatedTaskPerStage(boolean isKilled) {
    startCluster(6);
    inlineProbability = 0;
    slowdowns[7] = 2;
    simulation.schedule(
        Duration.ofMillis(190),
        isKilled
            ? nodes.get(5)::kill
            : () -> simulation.getNetwork().partition(List.of(nodes.get(5))));
    Coordinator coordinator = new Coordinator(placeStages(2, false));
    coordinator.loop.execute(coordinator::runTick);

    checkRows(simulation.await(coordinator.rows), 2);
    assertThat(coordinator.attempt.getStages().subList(0, 2))
        .extracting(run -> run.getTasks().getTaskCount())
        .containsOnly(NODE_COUNT + 1);
  }

  /** Node 1 has a relay task from 100 to 125 ms, and its receivers end after 325 ms. */
  @ParameterizedTest
  @ValueSource(ints = {90, 110, 124, 127, 130, 200})
  void attemptSurvivesTheLossOfARelayNode(int lossMillis) {
    startCluster(10);
    inlineProbability = 0;
    forcesRelay = true;
    simulation.schedule(Duration.ofMillis(lossMillis), nodes.get(1)::crash);
    checkRows(simulation.await(startAttempt(placeStages(2, false))), 2);
  }

  @ParameterizedTest
  @CsvSource({"false, 50", "true, 110", "true, 120"})
  void newStagesReuseAStartedOneWithTheSameKey(boolean isRelayed, int replanMillis) {
    forcesRelay = isRelayed;
    startCluster(8);
    inlineProbability = 0;
    StagePlacement otherScan = placeStage(List.of(), 1000, new Exchange.ByHash(0), true);
    List<StagePlacement> stages = placeStages(2, true);
    Coordinator coordinator = new Coordinator(List.of(stages.get(0), otherScan, stages.get(2)));
    StageRun firstScan = coordinator.attempt.getStages().getFirst();
    coordinator.loop.execute(coordinator::runTick);
    coordinator.loop.schedule(
        Duration.ofMillis(replanMillis), () -> coordinator.attempt.setStages(FRAGMENT, stages));

    checkRows(simulation.await(coordinator.rows), 2);
    assertThat(coordinator.attempt.getStages().getFirst()).isSameAs(firstScan);
  }

  /** No other node can repeat the only task of a stage. */
  @Test
  void silentNodeStallsTheAttemptLongBeforeItFails() {
    startCluster(5);
    simulation.getNetwork().partition(List.of(nodes.get(5)));
    Coordinator coordinator = new Coordinator(List.of(StagePlacement.placeOnNode(5)));
    coordinator.loop.execute(coordinator::runTick);

    simulation.runFor(Duration.ofMillis(250));
    assertThat(coordinator.participants.isStalled()).isTrue();
    assertThat(coordinator.rows).isNotDone();

    simulation.runFor(Duration.ofSeconds(2));
    assertThat(coordinator.rows.exceptionNow()).hasMessageContaining("does not answer");
  }

  /** With a {@code slowdown} of 0 the node pauses after its task and holds rows, else during it. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void attemptSurvivesAPauseOfTheOnlyReplicaOfAStage(int slowdown) {
    startCluster(9);
    inlineProbability = 0;
    slowdowns[5] = slowdown;
    List<StagePlacement> stages = new ArrayList<>(placeStages(2, true));
    stages.set(0, restrictToNode(stages.getFirst(), 5));
    simulation.schedule(Duration.ofMillis(50), () -> nodes.get(5).pause(Duration.ofMillis(500)));

    checkRows(simulation.await(startAttempt(stages)), 2);
  }

  /** {@code -DseedCount} selects a longer run. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void attemptUnderFaultsReturnsEachRowOnceOrFailsAndLeavesNoSession(boolean isRelayed) {
    forcesRelay = isRelayed;
    int seedCount = Integer.getInteger("seedCount", 500);
    int successCount = 0;
    for (int seed = 0; seed < seedCount; seed++) {
      try {
        successCount += runWithFaults(seed) ? 1 : 0;
      } catch (AssertionError | RuntimeException failure) {
        throw new AssertionError("seed=" + seed, failure);
      }
    }
    assertThat(successCount).isBetween(seedCount / 4, seedCount * 9 / 10);
  }

  @Test
  void seedDeterminesTheRun() {
    runWithFaults(7);
    long expectedHash = simulation.getTraceHash();
    runWithFaults(7);
    assertThat(simulation.getTraceHash()).isEqualTo(expectedHash);
  }

  /** Returns whether the attempt succeeded. */
  private boolean runWithFaults(long seed) {
    startCluster(seed);
    RandomGenerator random = simulation.getRandom();
    inlineProbability = random.nextInt(3) / 2.0;
    Arrays.setAll(slowdowns, _ -> random.nextInt(6) == 0 ? random.nextInt(2, 6) : 1);
    simulation.getNetwork().setStragglers(0.02, Latency.ofMicros(1000, 80_000));
    simulation.getNetwork().setDuplicationProbability(0.1);
    simulation.getNetwork().setLossProbability(random.nextBoolean() ? 0.005 : 0);
    for (int count = random.nextInt(3); count > 0; count--) {
      simulation.schedule(Duration.ofMillis(random.nextInt(400)), () -> injectFault(random));
    }
    int scanCount = random.nextInt(1, 3);
    piecesPerNode = 1 << (seed % 3);
    forcesRepeats = seed % 4 == 0;
    CompletableFuture<long[]> rows = startAttempt(placeStages(scanCount, random.nextInt(4) > 0));
    simulation.runFor(TIMEOUT.multipliedBy(3));

    assertThat(rows.isDone() || !nodes.getFirst().isRunning()).as("the attempt has ended").isTrue();
    for (int index = 0; index < NODE_COUNT; index++) {
      assertThat(nodes.get(index).isRunning() ? tables[index].getSessionCount() : 0).isZero();
    }
    boolean isSuccess = rows.state() == Future.State.SUCCESS;
    if (isSuccess) {
      checkRows(rows.resultNow(), scanCount);
    }
    return isSuccess;
  }

  private void injectFault(RandomGenerator random) {
    int index = random.nextInt(NODE_COUNT);
    SimulatedNode node = nodes.get(index);
    if (!node.isRunning()) {
      return;
    }
    switch (random.nextInt(index == 0 ? 5 : 6)) {
      case 0 -> node.crash();
      case 1 -> node.kill();
      case 2 -> node.pause(Duration.ofMillis(1L << random.nextInt(4, 14)));
      case 3 -> simulation.getNetwork().partition(List.of(node));
      case 4 -> simulation.getNetwork().blockLink(node, nodes.get(random.nextInt(NODE_COUNT)));
      default -> {
        node.restart();
        startServer(index);
      }
    }
  }

  private static void checkRows(long[] rows, int scanCount) {
    assertThat(Arrays.stream(rows).sorted().toArray())
        .isEqualTo(LongStream.range(0, (long) scanCount * SCANNED_ROW_COUNT).toArray());
  }

  private void startCluster(long seed) {
    simulation = new Simulation(seed);
    nodes.clear();
    peers.clear();
    Arrays.fill(slowdowns, 1);
    for (int index = 0; index < NODE_COUNT; index++) {
      nodes.add(simulation.addNode("node" + index));
      peers.add(nodes.getLast().createPeer(index + 1));
      startServer(index);
    }
  }

  private void startServer(int index) {
    Transport transport = nodes.get(index).getTransport();
    transport.setIdentity(1, index + 1);
    EventLoop loop = nodes.get(index).getEnvironment().createEventLoop("stages");
    monitors[index] =
        new PeerMonitor(
            loop,
            transport,
            new LeaderTracker(loop, transport),
            index + 1,
            () -> ClusterState.EMPTY,
            () -> Duration.ZERO);
    tables[index] =
        new SessionTable(
            transport,
            () -> 1,
            _ -> 0,
            loop::getNanoTime,
            _ ->
                new ModelSession(
                    transport,
                    loop,
                    TIME_PER_ROW.multipliedBy(slowdowns[index]),
                    simulation.getRandom().nextDouble() < inlineProbability));
    expireSessions(loop, tables[index]);
  }

  private static void expireSessions(EventLoop loop, SessionTable table) {
    table.closeExpiredSessions();
    loop.schedule(Duration.ofSeconds(1), () -> expireSessions(loop, table));
  }

  /** Returns one scan that gathers, or two scans that a third stage combines. */
  private List<StagePlacement> placeStages(int scanCount, boolean hasReplicas) {
    return scanCount == 1
        ? List.of(placeStage(List.of(), 0, new Exchange.Gather(), hasReplicas))
        : List.of(
            placeStage(List.of(), 0, new Exchange.ByHash(0), hasReplicas),
            placeStage(List.of(), SCANNED_ROW_COUNT, new Exchange.ByHash(0), hasReplicas),
            placeStage(List.of(0, 1), 0, new Exchange.Gather(), hasReplicas));
  }

  private StagePlacement placeStage(
      List<Integer> inputStages, int firstRow, Exchange output, boolean hasReplicas) {
    BitSet replicas = KeyDividerTest.createNodes(hasReplicas ? (1L << NODE_COUNT) - 1 : 0);
    int pieceCount = inputStages.isEmpty() ? piecesPerNode : 1;
    List<Partition> partitions = new ArrayList<>();
    for (List<ScanSlice> slices :
        Lists.partition(
            IntStream.range(firstRow, firstRow + SCANNED_ROW_COUNT)
                .mapToObj(row ->
                    inputStages.isEmpty() ? ModelSession.createSlice(row) : ScanSlice.NO_SCANS)
                .toList(),
            SLICES_PER_NODE / pieceCount)) {
      BitSet owners =
          hasReplicas
              ? replicas
              : KeyDividerTest.createNodes(1L << (partitions.size() / pieceCount));
      partitions.add(new Partition(ScanSlice.mergeSlices(slices), owners, replicas));
    }
    Set<StageAdaptation> forcedAdaptations = EnumSet.noneOf(StageAdaptation.class);
    if (forcesRelay) {
      forcedAdaptations.add(StageAdaptation.RELAYED_INPUT);
    }
    if (forcesRepeats) {
      forcedAdaptations.add(StageAdaptation.REPEATED_PIECE);
    }
    return new StagePlacement(
        new StageKey(List.of(inputStages, firstRow, output)),
        inputStages,
        inputStages.isEmpty() ? Division.BY_KEYS : Division.BY_SOURCE,
        partitions,
        null,
        output,
        output instanceof Exchange.Gather ? Routing.fromPartitions(0) : SPREAD,
        true,
        (double) SLICES_PER_NODE / piecesPerNode,
        1,
        null,
        forcedAdaptations);
  }

  /** Returns {@code stage} with one task for all slices, whose only replica is {@code node}. */
  private static StagePlacement restrictToNode(StagePlacement stage, int node) {
    return new StagePlacement(
        stage.key(),
        stage.inputStages(),
        Division.NONE,
        List.of(
            Partition.placeOnNode(node, KeyDividerTest.createNodes(1L << node))
                .replaceKeys(
                    ScanSlice.mergeSlices(Lists.transform(stage.partitions(), Partition::keys)))),
        null,
        stage.output(),
        stage.outputRouting(),
        stage.isRepeatable(),
        stage.pieceRowCount(),
        stage.minSplitRowCount(),
        null,
        stage.forcedAdaptations());
  }

  private CompletableFuture<long[]> startAttempt(List<StagePlacement> stages) {
    Coordinator coordinator = new Coordinator(stages);
    coordinator.loop.execute(coordinator::runTick);
    return coordinator.rows;
  }

  /** Drives one attempt on node 0. */
  private final class Coordinator {
    final Transport transport = nodes.getFirst().getTransport();
    final EventLoop loop = nodes.getFirst().getEnvironment().createEventLoop("coordinator");
    final CompletableFuture<long[]> rows = new CompletableFuture<>();
    final Participants participants;
    final FragmentAttempt attempt;
    boolean isPulling;

    Coordinator(List<StagePlacement> stages) {
      LongSupplier clock = loop::getNanoTime;
      participants =
          new Participants(transport, monitors[0], clock, peers, 1, TIMEOUT, clock.getAsLong());
      SessionContext context =
          new SessionContext(
              1,
              "tester",
              new byte[0],
              0,
              new Lineage.Point(0, 0, 0),
              0,
              TermBatch.fromNodes(List.of()),
              null,
              null,
              GraphScope.ALL,
              Map.of(),
              false,
              false);
      attempt = new FragmentAttempt(participants, context, 1, this::handleReply, clock);
      attempt.setStages(FRAGMENT, stages);
      rows.whenComplete((_, _) -> participants.close());
    }

    void handleReply(Runnable reply) {
      loop.execute(reply);
      loop.execute(this::advanceStages);
    }

    void runTick() {
      advanceStages();
      if (!rows.isDone()) {
        loop.schedule(TICK, this::runTick);
      }
    }

    void advanceStages() {
      if (rows.isDone()) {
        return;
      }
      try {
        attempt.advanceStages();
      } catch (StoreException failure) {
        rows.completeExceptionally(failure);
      }
      if (attempt.isFinished() && !isPulling) {
        isPulling = true;
        Futures.forward(ModelSession.pullRows(transport, attempt.getResult()), rows);
      }
    }
  }
}
