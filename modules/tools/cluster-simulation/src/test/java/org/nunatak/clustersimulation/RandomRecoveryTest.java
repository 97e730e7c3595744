package org.nunatak.clustersimulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.nunatak.node.LogSummary;
import org.nunatak.node.RecoveryPlan;
import org.nunatak.protocol.ClusterSettings;
import org.nunatak.protocol.ClusterStatus;
import org.nunatak.protocol.Gap;
import org.nunatak.protocol.Keyspace;
import org.nunatak.protocol.NamedSnapshot;
import org.nunatak.protocol.Range;
import org.nunatak.protocol.Span;
import org.nunatak.protocol.Timeline;
import org.nunatak.replica.ReplicaSummary;
import org.nunatak.runtime.Empty;
import org.nunatak.simulatedruntime.PowerLossError;
import org.nunatak.simulatedruntime.Simulation;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.Key;
import org.nunatak.term.TermIds;

/**
 * Loses two zones of three at a random moment under commits, loads, copies and faults, recovers the
 * third with interruptions, and compares it with the model.
 */
final class RandomRecoveryTest {
  private static final int SEED_COUNT = Integer.getInteger("seedCount", 16);
  private static final Duration SHORT_RETENTION = Duration.ofSeconds(2);

  private RunContext context;
  private Simulation simulation;
  private SimulatedCluster cluster;
  private RandomGenerator random;
  private Checkers checkers;
  private TermGenerator oldTerms;
  private boolean areFaultsStopped;

  static LongStream listSeeds() {
    return LongStream.range(0, SEED_COUNT);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void keepsWhatThePlanStates(long seed) {
    checkRecovery(
        createScenario(seed, ClusterSettings.DEFAULTS.relayThreshold(), List.of(3, 3, 6, 6, 6, 9)));
  }

  static LongStream listRelaySeeds() {
    return LongStream.range(0, SEED_COUNT / 4);
  }

  /** The survivors may have tentative entries, also of a leadership that has ended. */
  @ParameterizedTest
  @MethodSource("listRelaySeeds")
  void keepsWhatThePlanStatesWithRelays(long seed) {
    checkRecovery(createScenario(seed, 6, List.of(9, 12)));
  }

  private void checkRecovery(Scenario scenario) {
    context = RunContext.create(scenario, _ -> {});
    simulation = context.simulation();
    cluster = context.cluster();
    random = context.getRandom();
    checkers = Checkers.create(context);

    List<Member> survivors = loseMajority();
    long commonPosition = findCommonPosition(survivors);
    if (collectsVersions()
        && survivors.stream()
            .anyMatch(member -> readReplica(member).oldestTimestamp() > commonPosition)) {
      // Only then may there be no position that all ranges still have.
      Throwable refusal = catchThrowable(() -> Survivors.openRecovery(survivors));
      if (refusal != null) {
        assertThat(refusal).hasMessageContaining("no complete replica");
        return;
      }
    }
    RecoveryPlan plan = recoverWithPowerLosses(survivors);
    for (Member survivor : survivors) {
      if (plan.listMembers().stream().noneMatch(node -> node.getNodeId() == survivor.getNodeId())) {
        survivor.getMachine().getDisk().wipe();
      }
      cluster.startMember(survivor);
    }

    assertThat(plan.commitPosition()).isBetween(commonPosition, context.history().getPosition());
    checkNewCluster(plan);
  }

  private static Scenario createScenario(long seed, int relayThreshold, List<Integer> nodeCounts) {
    RandomGenerator random = new SplittableRandom(seed);
    ClusterSettings defaults = ClusterSettings.DEFAULTS;
    ClusterSettings settings =
        new ClusterSettings(
            3,
            random.nextInt(3) == 0 ? SHORT_RETENTION : defaults.retention(),
            Duration.ofSeconds(10),
            random.nextBoolean() ? 256 << 10 : defaults.logByteLimit(),
            defaults.repairDelay(),
            Duration.ofSeconds(4),
            1L << random.nextInt(12, 15),
            true,
            0,
            Choices.pick(random, List.of(32L << 10, 1L << 20)),
            relayThreshold,
            defaults.directRoundSize());
    return new Scenario(
        seed,
        Choices.pick(random, nodeCounts),
        0,
        3,
        settings,
        1L << random.nextInt(15, 19),
        Duration.ofMillis(random.nextInt(2000, 9000)),
        Duration.ofMillis(Choices.pick(random, List.of(400, 1500))),
        Duration.ofMillis(30),
        Duration.ofMillis(500),
        false,
        true,
        false);
  }

  private boolean collectsVersions() {
    return context.scenario().settings().retention().equals(SHORT_RETENTION);
  }

  /** Returns the last position before any survivor missed an entry or a load. */
  private static long findCommonPosition(List<Member> survivors) {
    return survivors.stream()
        .map(RandomRecoveryTest::readReplica)
        .flatMapToLong(replica ->
            LongStream.concat(
                LongStream.of(replica.position()),
                replica.gaps().stream().mapToLong(Gap::afterTimestamp)))
        .filter(position -> position > 0)
        .min()
        .orElseThrow();
  }

  /** Runs the old cluster, and returns its last zone, stopped. */
  private List<Member> loseMajority() {
    SingleLog log = new SingleLog(context);
    log.startPolling();
    context
        .history()
        .addTermListener(
            (terms, ids) -> checkers.uniqueTermIds().checkMappings("the log", terms, ids));
    context.history().addChangeListener(checkers.truthfulOutcomes());
    context.history().addChangeListener(checkers.retractionConflicts());
    cluster.addSubmissionListener(checkers.retractionConflicts());
    cluster.setHaltListener(checkers.noInternalErrors()::checkHalt);
    Workload workload = new Workload(context, checkers);
    oldTerms = workload.getTermGenerator();
    cluster.start();
    new Recovery(context, checkers, workload).awaitSettled();
    String zone = Choices.pick(random, cluster.listMembers()).getZone();

    workload.start();
    TransientFaults faults = new TransientFaults(context, checkers.minorityRefusal());
    Choices.repeatRandomly(
        simulation,
        context.scenario().faultInterval(),
        () -> !areFaultsStopped,
        () -> faults.injectFault(Choices.pick(random, cluster.listMembers()), false));
    simulation.runFor(context.scenario().duration().dividedBy(2));
    // A new node makes ranges move.
    for (int count = random.nextInt(4); count > 0; count--) {
      cluster.addMember();
    }
    simulation.runFor(context.scenario().duration().dividedBy(2));
    areFaultsStopped = true;

    List<Member> zoneMembers =
        cluster.listMembers().stream().filter(member -> member.getZone().equals(zone)).toList();
    isolateAndStop(zoneMembers);
    // The model reads the log from the other zones, which go on alone.
    faults.healNetworkAndDisks();
    workload.stop();
    catchUpModel(zoneMembers);
    log.stopPolling();
    simulation.runFor(Duration.ofSeconds(1));
    cluster.listMembers().stream()
        .filter(member -> !zoneMembers.contains(member) || member.getNodeId() == 0)
        .forEach(cluster::retireMember);
    List<Member> survivors = cluster.listMembers();
    survivors.forEach(member -> member.getMachine().crash());
    simulation.getNetwork().heal();
    return survivors;
  }

  /** Cuts the members off one by one, so that they end at different positions. */
  private void isolateAndStop(List<Member> members) {
    for (Member member : members) {
      cluster.listMembers().stream()
          .filter(other -> !members.contains(other))
          .forEach(other -> {
            simulation.getNetwork().blockLink(member.getMachine(), other.getMachine());
            simulation.getNetwork().blockLink(other.getMachine(), member.getMachine());
          });
      simulation.runFor(Choices.drawDuration(random, 600));
    }
    members.forEach(member -> member.getMachine().crash());
  }

  private void catchUpModel(List<Member> zoneMembers) {
    for (int step = 0; step < 20; step++) {
      simulation.getNetwork().partition(zoneMembers.stream().map(Member::getMachine).toList());
      simulation.runFor(Duration.ofSeconds(1));
    }
  }

  private RecoveryPlan recoverWithPowerLosses(List<Member> survivors) {
    RecoveryPlan plan = Survivors.openRecovery(survivors).getPlan();
    if (plan.hasUnknownKeys()) {
      assertThat(
              plan.listMembers().stream()
                  .map(node -> requireNonNull(cluster.findMember(node.getNodeId())))
                  .map(member -> Survivors.openDirectory(member).createReport().log())
                  .filter(Objects::nonNull)
                  .map(LogSummary::commitPosition))
          .as("the commit positions of the surviving logs")
          .allMatch(position -> position < plan.commitPosition());
    }
    for (int count = random.nextInt(4); count > 0; count--) {
      Member victim = Choices.pick(random, survivors);
      victim.getMachine().getDisk().schedulePowerLoss(random.nextInt(80));
      try {
        Survivors.openRecovery(survivors).applyPlan(new SplittableRandom(0), _ -> {});
      } catch (PowerLossError _) {
        context.recorder().countEvent("interrupted recovery");
      }
      survivors.forEach(member -> member.getMachine().getDisk().crash());
    }
    Survivors.openRecovery(survivors).applyPlan(new SplittableRandom(0), _ -> {});
    survivors.forEach(member -> member.getMachine().getDisk().crash());
    assertThat(Survivors.openRecovery(survivors).getPlan())
        .usingRecursiveComparison()
        .withEqualsForFields(
            Object::equals, "metadata", "termCountLimitsByShard", "replayedLoadIds")
        .isEqualTo(plan);
    return plan;
  }

  private void checkNewCluster(RecoveryPlan plan) {
    // The checkers of the new cluster have an empty model, and know only the kept terms.
    RunContext newContext =
        new RunContext(
            context.scenario(), simulation, context.recorder(), cluster, new ReferenceModel());
    Checkers newCheckers = Checkers.create(newContext);
    Workload workload = new Workload(newContext, newCheckers);
    workload.getTermGenerator().skipMarkersOf(oldTerms);
    if (plan.hasUnknownKeys()) {
      // Keyed writes fail for one key lifetime, which SurvivorHistoryTest checks.
      workload.getWriters().disableKeys();
    }
    Recovery recovery = new Recovery(newContext, newCheckers, workload);
    ClusterStatus status = recovery.awaitSettled();
    long position = plan.commitPosition();
    List<NamedSnapshot> expectedNames =
        new ArrayList<>(context.history().getState().getMetadata().namedSnapshots());
    context
        .history()
        .listStates(position, position)
        .forEach(state -> expectedNames.retainAll(state.getMetadata().namedSnapshots()));
    if (plan.lastPosition() > position) {
      // The unconfirmed entries may have a drop that the old cluster never committed.
      expectedNames.removeIf(context.history()::isDropRequested);
    }
    assertThat(expectedNames).isSubsetOf(status.metadata().namedSnapshots());
    checkKeptSnapshot(status, position);
    if (plan.lastPosition() == position) {
      checkReplicas(status, status.committedPosition(), position);
    }
    long[] keptIds =
        Arrays.stream(Quads.flatten(context.history().listKeys(Span.ofAll(Keyspace.SPO), position)))
            .filter(id -> id != TermIds.UNBOUND)
            .distinct()
            .toArray();
    for (Session session : cluster.listSessions()) {
      for (Checkers each : List.of(checkers, newCheckers)) {
        simulation.await(
            session
                .call(
                    "decode",
                    gateway ->
                        gateway
                            .getTermResolver()
                            .getTerms(keptIds, keptIds.length, Integer.MAX_VALUE))
                .thenAccept(terms -> each.uniqueTermIds().checkMappings(session, terms, keptIds)));
      }
    }

    // The new cluster reuses the lost positions, load IDs and term IDs.
    for (int count = 0; count < 60; count++) {
      Session session = Choices.pick(random, cluster.listSessions());
      simulation.await(workload.getWriters().runPlainTransaction(session));
      if (count % 6 == 0) {
        simulation.await(workload.getTermGenerator().internLargeBatch(session));
        simulation.await(workload.getLoaders().runLoad(session, 0, true));
      }
    }
    status = recovery.awaitSettled();
    checkKeptSnapshot(status, position);
    checkTimestamps(plan.metadata().getTimeline(), position);
    checkOrdersAgree(status);
    simulation.runFor(Duration.ofSeconds(2));
    checkLexiconsAgree(recovery.awaitSettled());
  }

  private void checkTimestamps(Timeline oldTimeline, long keptPosition) {
    for (Session session : cluster.listSessions()) {
      assertThat(findPosition(session, oldTimeline.toTimestamp(keptPosition)))
          .isEqualTo(keptPosition);
      for (long lostPosition : List.of(keptPosition + 1, context.history().getPosition() + 1)) {
        assertThatThrownBy(() -> findPosition(session, oldTimeline.toTimestamp(lostPosition)))
            .hasMessageContaining("abandoned");
      }
      long newTimestamp =
          cluster
              .listSessions()
              .getFirst()
              .getNode()
              .getGateway()
              .getTimelines()
              .toTimestamp(keptPosition + 1);
      assertThat(findPosition(session, newTimestamp)).isEqualTo(keptPosition + 1);
    }
  }

  private long findPosition(Session session, long timestamp) {
    return simulation.await(
        session.call(
            "timestamp",
            gateway -> gateway.getTimelines().findPosition(timestamp, Readers.TIMEOUT)));
  }

  private void checkKeptSnapshot(ClusterStatus status, long position) {
    for (NamedSnapshot named : status.metadata().namedSnapshots()) {
      if (named.position() <= position) {
        checkReplicas(status, named.position(), named.position());
      }
    }
    if (!collectsVersions()) {
      checkReplicas(status, position, position);
    }
  }

  /** Compares each replica at {@code snapshot} with the model at {@code modelPosition}. */
  private void checkReplicas(ClusterStatus status, long snapshot, long modelPosition) {
    for (Range range : status.metadata().ranges()) {
      for (long nodeId : range.span().isLexicon() ? List.<Long>of() : range.voters()) {
        assertThat(readKeys(nodeId, range.span(), snapshot))
            .as("%s on node %d at snapshot %d", range.span(), nodeId, snapshot)
            .isEqualTo(context.history().listKeys(range.span(), modelPosition));
      }
    }
  }

  /** A version of a lost commit that remained in some replica would be visible by now. */
  private void checkOrdersAgree(ClusterStatus status) {
    List<Key> quads = readOrder(status, IndexOrder.SPO);
    for (IndexOrder order : IndexOrder.values()) {
      assertThat(readOrder(status, order))
          .isEqualTo(
              quads.stream()
                  .flatMap(quad -> Stream.ofNullable(Quads.getKeysByOrder(quad).get(order)))
                  .sorted()
                  .toList());
    }
  }

  private List<Key> readOrder(ClusterStatus status, IndexOrder order) {
    return status.metadata().ranges().stream()
        .filter(range -> range.span().keyspace() == Keyspace.of(order))
        .flatMap(range -> {
          List<List<Key>> copies =
              range.voters().stream()
                  .map(nodeId -> readKeys(nodeId, range.span(), status.committedPosition()))
                  .distinct()
                  .toList();
          assertThat(copies).as("the replicas of %s", range.span()).hasSize(1);
          return copies.getFirst().stream();
        })
        .toList();
  }

  private List<Key> readKeys(long nodeId, Span span, long snapshot) {
    Session session = requireNonNull(requireNonNull(cluster.findMember(nodeId)).getSession());
    return Quads.toKeys(
        simulation.await(
            session.call(
                "replica read",
                _ ->
                    session
                        .getScan()
                        .readFrom(
                            session.getMember().getMachine().createPeer(nodeId),
                            snapshot,
                            List.of(span),
                            Empty.INSTANCE,
                            Readers.TIMEOUT))));
  }

  private void checkLexiconsAgree(ClusterStatus status) {
    cluster.listMembers().forEach(member -> member.getMachine().kill());
    Map<Long, ReplicaSummary> replicasByNode = new HashMap<>();
    cluster
        .listMembers()
        .forEach(member -> replicasByNode.put(member.getNodeId(), readReplica(member)));
    for (Range range : status.metadata().ranges()) {
      Span span = range.span();
      if (span.isLexicon()) {
        assertThat(
                range.voters().stream()
                    .map(nodeId ->
                        requireNonNull(replicasByNode.get(nodeId))
                            .shardDigests()
                            .subList(span.getFirstShard(), span.getEndShard()))
                    .distinct())
            .as("the replicas of %s", span)
            .hasSize(1);
      }
    }
  }

  private static ReplicaSummary readReplica(Member member) {
    return Survivors.openDirectory(member).createReport().replica();
  }
}
