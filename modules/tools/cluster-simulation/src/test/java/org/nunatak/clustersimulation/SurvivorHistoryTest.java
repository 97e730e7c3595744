package org.nunatak.clustersimulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.jena.graph.NodeFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nunatak.gateway.access.AccessService;
import org.nunatak.gateway.bulk.BulkCommits;
import org.nunatak.gateway.commit.Transaction;
import org.nunatak.gateway.snapshot.CommitHistory;
import org.nunatak.lexicon.Lexicon;
import org.nunatak.lexicon.LexiconStore;
import org.nunatak.node.ForcedRecovery;
import org.nunatak.node.LogSummary;
import org.nunatak.node.RecoveryPlan;
import org.nunatak.node.SurvivorDirectory;
import org.nunatak.protocol.AccessRules;
import org.nunatak.protocol.ClusterJob;
import org.nunatak.protocol.ClusterMetadata;
import org.nunatak.protocol.ClusterSettings;
import org.nunatak.protocol.ClusterStatus;
import org.nunatak.protocol.GraphScope;
import org.nunatak.protocol.IdempotencyKey;
import org.nunatak.protocol.Keyspace;
import org.nunatak.protocol.LeaderMethods;
import org.nunatak.protocol.NodeInfo;
import org.nunatak.protocol.Placeholders;
import org.nunatak.protocol.ShapeRules;
import org.nunatak.protocol.Span;
import org.nunatak.protocol.Submission;
import org.nunatak.protocol.Timeline;
import org.nunatak.replica.ReplicaSummary;
import org.nunatak.runtime.CorruptDataException;
import org.nunatak.runtime.Empty;
import org.nunatak.runtime.StoreException;
import org.nunatak.simulatedruntime.PowerLossError;
import org.nunatak.simulatedruntime.SimulatedDisk;
import org.nunatak.simulatedruntime.SimulatedNode;
import org.nunatak.simulatedruntime.Simulation;
import org.nunatak.storage.key.Key;
import org.nunatak.term.TermBatch;

/** Recovers survivors whose logs, replicas and lexicons end at different positions. */
final class SurvivorHistoryTest {
  private RunContext context;
  private Simulation simulation;
  private SimulatedCluster cluster;
  private Workload workload;
  private Recovery recovery;
  private ClusterStatus status;

  @Test
  void doesNotClaimTheTimestampsOfUncommittedEntries() {
    startCluster(3);
    Member oldLeader = findLeader();
    long lastKeptTimestamp = commitChanges(oldLeader, 1);
    long firstLostTimestamp = replaceEndOfLog(oldLeader);

    RecoveryPlan plan = recoverCluster(List.of(oldLeader));

    assertThat(plan.lastPosition()).isGreaterThan(firstLostTimestamp);
    assertThat(plan.commitPosition()).isBetween(lastKeptTimestamp, firstLostTimestamp - 1);
  }

  @Test
  void aTimeThatNamedALostSnapshotNamesNoOther() {
    startCluster(3);
    Member survivor = findLeader();
    List<Member> others = listOthers(survivor);
    cluster.listMembers().forEach(member -> setClock(member, Duration.ofDays(100)));
    simulation.runFor(Duration.ofSeconds(1));
    long keptMillis = survivor.getMachine().getEnvironment().getEpochMillis();
    long keptSnapshot = findSnapshot(survivor, keptMillis);
    commitChanges(survivor, 1);
    simulation.runFor(Duration.ofSeconds(1));
    survivor.getMachine().kill();
    long lostTimestamp = commitChanges(others.getFirst(), 1);
    long lostMillis = others.getFirst().getMachine().getEnvironment().getEpochMillis();
    assertThat(findSnapshot(others.getFirst(), lostMillis)).isGreaterThanOrEqualTo(lostTimestamp);

    stopCluster(List.of(survivor));
    Survivors.openRecovery(List.of(survivor)).applyPlan(new SplittableRandom(0), _ -> {});
    cluster.startMember(survivor);
    setClock(survivor, Duration.ofDays(101));
    simulation.runFor(Duration.ofSeconds(3));

    assertThatThrownBy(() -> findSnapshot(survivor, lostMillis)).hasMessageContaining("abandoned");
    assertThat(findSnapshot(survivor, keptMillis)).isEqualTo(keptSnapshot);
    assertThat(findSnapshot(survivor, survivor.getMachine().getEnvironment().getEpochMillis()))
        .isGreaterThan(keptSnapshot);
  }

  @Test
  void aRecoveredReplicaGivesUnconfirmedEntriesNewTimestampsBeforeItAppliesThem() {
    startCluster(3);
    Member oldLeader = findLeader();
    commitChanges(oldLeader, 1);
    long lostPosition = replaceEndOfLog(oldLeader);
    stopCluster(List.of(oldLeader));
    ForcedRecovery forcedRecovery = Survivors.openRecovery(List.of(oldLeader));

    forcedRecovery.applyPlan(new SplittableRandom(0), _ -> {});

    RecoveryPlan plan = forcedRecovery.getPlan();
    Timeline oldTimeline = plan.metadata().getTimeline();
    Timeline secondRecoveryTimeline =
        ReplicaSummary.read(
                oldLeader.getMachine().getDisk().openDirectory(oldLeader.getStorePath()),
                oldLeader.getNodeId())
            .metadata()
            .getTimeline()
            .forkAt(plan.lastPosition(), 1);
    assertThat(secondRecoveryTimeline.toPosition(oldTimeline.toTimestamp(plan.commitPosition())))
        .isEqualTo(plan.commitPosition());
    assertThatThrownBy(
            () -> secondRecoveryTimeline.toPosition(oldTimeline.toTimestamp(lostPosition)))
        .hasMessageContaining("history");
  }

  @Test
  void dropsEntriesThatAnotherSurvivorContradicts() {
    startCluster(4);
    Member oldLeader = findLeader();
    Member nonVoter = findNonVoter();
    long snapshot = commitChanges(oldLeader, 1);
    List<Key> expected = readStatements(oldLeader, snapshot);
    replaceEndOfLog(oldLeader);

    RecoveryPlan plan = recoverCluster(List.of(oldLeader, nonVoter));

    assertThat(plan.listMembers()).hasSize(2);
    assertThat(plan.lastPosition()).isEqualTo(plan.commitPosition());
    checkStatements(expected);
  }

  @Test
  void aSurvivorThatLacksAFileAtItsFirstStartKeepsTheOthers() {
    startCluster(4);
    List<Member> survivors = List.of(findLeader(), findNonVoter());
    Member member = survivors.getFirst();
    commitChanges(member, 5);
    simulation.runFor(Duration.ofSeconds(1));
    stopCluster(survivors);
    Survivors.openRecovery(survivors).applyPlan(new SplittableRandom(0), _ -> {});
    SimulatedDisk disk = member.getMachine().getDisk();
    disk.deletePath(member.getStorePath() + "/statements/manifest");
    List<Throwable> haltCauses = new ArrayList<>();
    cluster.setHaltListener((_, cause) -> haltCauses.add(cause));

    cluster.startMember(member);
    simulation.runFor(Duration.ofSeconds(1));

    assertThat(disk.getFileSizes().keySet()).noneMatch(path -> path.contains(".damaged"));
    assertThat(haltCauses).singleElement().asString().contains("put them back");
  }

  @Test
  void leavesOutASurvivorWhoseCommitsTheOthersHaveLost() {
    startCluster(3);
    Member diverged = findLeader();
    List<Member> others = listOthers(diverged);
    List<Runnable> rollbacks =
        others.stream().map(member -> member.getMachine().getDisk().takeDeviceSnapshot()).toList();
    commitChanges(diverged, 5);
    simulation.runFor(Duration.ofSeconds(1));
    cluster.listMembers().forEach(member -> member.getMachine().crash());
    rollbacks.forEach(Runnable::run);
    others.forEach(cluster::startMember);
    simulation.runFor(Duration.ofSeconds(10));
    Member survivor = others.getFirst();
    TermGenerator oldTerms = workload.getTermGenerator();
    createWorkload();
    workload.getTermGenerator().skipMarkersOf(oldTerms);
    commitChanges(survivor, 50);
    simulation.runFor(Duration.ofSeconds(1));
    stopCluster(List.of(diverged, survivor));

    RecoveryPlan plan = Survivors.openRecovery(List.of(diverged, survivor)).getPlan();

    assertThat(plan.listMembers())
        .singleElement()
        .matches(node -> node.getNodeId() == survivor.getNodeId());
  }

  @Test
  void rewindsANodeThatIsAheadOfTheVoterOfItsZone() {
    startCluster(6);
    Member nonVoter = findNonVoter();
    List<Member> zone = listZoneMembers(nonVoter);
    List<Key> expected = readStatements(nonVoter, commitChanges(nonVoter, 1));
    simulation.runFor(Duration.ofSeconds(1));
    zone.stream().filter(member -> member != nonVoter).forEach(voter -> voter.getMachine().kill());
    simulation.runFor(Duration.ofSeconds(2));
    commitChanges(nonVoter, 20);
    runLoad(nonVoter);

    assertThat(recoverCluster(zone).listMembers()).hasSize(2);

    checkStatements(expected);
  }

  @Test
  void aRewindGivesEveryMemberTheRulesAndLoadsOfTheKeptPosition() {
    startCluster(6);
    Member nonVoter = findNonVoter();
    List<Member> zone = listZoneMembers(nonVoter);
    Member voter = zone.stream().filter(member -> member != nonVoter).findFirst().orElseThrow();
    Change change = simulation.await(workload.getWriters().createChange(voter.getSession(), 1, 0));
    simulation.await(workload.getLoaders().beginLoad(voter.getSession(), change));
    simulation.runFor(Duration.ofSeconds(1));
    nonVoter.getMachine().kill();
    simulation.runFor(Duration.ofSeconds(2));
    runLoad(voter);
    bindShapes(voter, "urn:later");
    simulation.await(
        AccessRulesTest.getService(voter)
            .commitRules(AccessRulesTest.createRules(1), AccessRulesTest.TIMEOUT));
    simulation.runFor(Duration.ofSeconds(1));

    recoverCluster(zone);

    for (Member member : zone) {
      ClusterMetadata metadata =
          member.getSession().getNode().getGateway().getClusterState().getMetadata();
      assertThat(metadata.shapeBindings()).isEmpty();
      assertThat(metadata.loads()).isEmpty();
      assertThat(metadata.roles()).isEmpty();
    }
  }

  @Test
  void aRevocationThatOnlyARewoundSurvivorHasStaysInForce() {
    startCluster(6);
    Member nonVoter = findNonVoter();
    List<Member> zone = listZoneMembers(nonVoter);
    AccessService access = AccessRulesTest.getService(nonVoter);
    simulation.await(access.commitRules(AccessRulesTest.createRules(1), AccessRulesTest.TIMEOUT));
    simulation.runFor(Duration.ofSeconds(1));
    zone.stream().filter(member -> member != nonVoter).forEach(voter -> voter.getMachine().kill());
    simulation.runFor(Duration.ofSeconds(2));
    simulation.await(access.commitRules(new AccessRules(2, List.of()), AccessRulesTest.TIMEOUT));
    simulation.runFor(Duration.ofSeconds(1));

    assertThat(recoverCluster(zone).metadata().roles()).isEmpty();
  }

  @Test
  void aRecoveryLeavesNoJobAnOwner() {
    startCluster(3);
    Member leader = findLeader();
    ClusterJob job = new ClusterJob(1, 1, leader.getNodeId(), ClusterJob.NO_HOLD, new byte[0]);
    Session session = leader.getSession();
    simulation.await(
        session.call(
            "put job",
            _ ->
                session
                    .getNode()
                    .getGateway()
                    .getLeaderClient()
                    .submitChange(LeaderMethods.PUT_JOB, job, AccessRulesTest.TIMEOUT)));
    List<Member> survivors = cluster.listMembers();

    recoverCluster(survivors);

    for (Member member : survivors) {
      assertThat(member.getSession().getNode().getGateway().getClusterState().getMetadata().jobs())
          .containsExactly(job.withoutOwner());
    }
  }

  @Test
  void aRecoveryCancelsTheDecommissionOfASurvivor() {
    startCluster(4);
    Member survivor = findLeader();
    Session session = survivor.getSession();
    simulation.await(
        session.call("decommission", _ -> session.getNode().decommission(survivor.getNodeId())));
    List<Member> survivors = cluster.listMembers();
    stopCluster(survivors);

    assertThat(Survivors.openRecovery(survivors).getPlan().listMembers())
        .hasSize(4)
        .allMatch(node -> node.state() == NodeInfo.State.ACTIVE);
  }

  @Test
  void aKeyThatNoSurvivingLogCoversIsUnknownUntilItsLifetimeHasPassed() {
    startCluster(4);
    Member survivor = findLeader();
    Transaction transaction =
        new Transaction(
            new IdempotencyKey("key", 1),
            "writer",
            0,
            new long[] {1, 2, 3, 0},
            new long[0],
            TermBatch.EMPTY);
    simulation.await(commitTransaction(survivor, transaction));
    simulation.runFor(Duration.ofSeconds(1));
    List<Member> survivors = cluster.listMembers();
    stopCluster(survivors);
    survivors.forEach(
        member -> member.getMachine().getDisk().openDirectory(member.getStorePath()).delete("log"));

    assertThat(recoverCluster(survivors).hasUnknownKeys()).isTrue();

    assertThatThrownBy(() -> simulation.await(commitTransaction(survivor, transaction)))
        .satisfies(failure ->
            assertThat(StoreException.from(failure).getCode())
                .isEqualTo(StoreException.Code.TIMEOUT));
    assertThat(simulation.await(publishLoad(survivor, null)))
        .as("a load without a key, like that of 'nunatak load'")
        .isPositive();
    simulation.runFor(Duration.ofMinutes(11));
    assertThat(simulation.await(commitTransaction(survivor, transaction))).isPositive();
  }

  @Test
  void aRecoveryWithoutALogRefusesEarlierBases() {
    startCluster(1);
    Member member = findLeader();
    long[] quad = {1, 2, 3, 0};
    long baseSnapshot =
        simulation.await(commitTransaction(member, new Transaction(null, 0, quad, new long[0])));
    commitChanges(member, 1);
    simulation.runFor(Duration.ofSeconds(1));
    stopCluster(List.of(member));
    member.getMachine().getDisk().openDirectory(member.getStorePath()).delete("log");

    recoverCluster(List.of(member));

    Transaction retraction = new Transaction(null, baseSnapshot, new long[0], quad);
    assertThatThrownBy(() -> simulation.await(commitTransaction(member, retraction)))
        .extracting(failure -> StoreException.from(failure).getCode())
        .isEqualTo(StoreException.Code.SNAPSHOT_COLLECTED);
  }

  private void bindShapes(Member member, String... shapesGraphs) {
    List<ShapeRules.Binding> bindings =
        Stream.of(shapesGraphs)
            .map(iri -> new ShapeRules.Binding(iri, GraphScope.ALL, "# shapes"))
            .toList();
    simulation.await(
        member
            .getSession()
            .getNode()
            .getGateway()
            .getLeaderClient()
            .submitChange(
                LeaderMethods.SET_SHAPE_BINDINGS,
                new LeaderMethods.BindingChange(
                    bindings,
                    Submission.ShapeCheck.createUnconditional(0),
                    Submission.NO_RESERVATION),
                Readers.TIMEOUT));
  }

  @Test
  void namesASurvivorThatHasCollectedTheNeededTimestamp() {
    startCluster(6, 1L << 30, Duration.ofSeconds(2), Duration.ofHours(1));
    Member nonVoter = findNonVoter();
    List<Member> zone = listZoneMembers(nonVoter);
    zone.stream().filter(member -> member != nonVoter).forEach(voter -> voter.getMachine().kill());
    simulation.runFor(Duration.ofSeconds(2));
    while (new SurvivorDirectory(nonVoter.getMachine().getDisk().copy())
            .createReport()
            .replica()
            .oldestTimestamp()
        < status.committedPosition() + 100) {
      commitChanges(nonVoter, 20);
      simulation.runFor(Duration.ofSeconds(5));
    }
    stopCluster(zone);

    assertThatThrownBy(() -> Survivors.openRecovery(zone))
        .hasMessageContainingAll("node " + nonVoter.getNodeId(), "has collected the versions");
  }

  @Test
  void survivorsOnNewAddressesFindALeaderThatIsNoSeed() {
    startRecoveredLeaderOnANewAddress();
    cluster.listSeedMembers().forEach(cluster::startMember);

    assertThat(recovery.awaitSettled().nodes()).hasSize(3);
  }

  @Test
  void theSearchForSurvivorsDoesNotInviteAnEmptyNodeAtASeed() {
    startRecoveredLeaderOnANewAddress();
    Member seed = cluster.listSeedMembers().getFirst();
    cluster.setAbsentSeedCount(0);
    cluster.setSeedCount(1);
    seed.getMachine().getDisk().wipe();
    cluster.startMember(seed);
    simulation.runFor(Duration.ofSeconds(10));
    simulation.await(cluster.getStartingNode(seed).initializeCluster());
    simulation.runFor(Duration.ofSeconds(10));

    assertThat(seed.getSession().getNode().getGateway().getClusterState().getNodes()).hasSize(1);
  }

  private void startRecoveredLeaderOnANewAddress() {
    startCluster(3);
    List<Member> survivors = cluster.listMembers();
    stopCluster(survivors);
    ForcedRecovery forcedRecovery = Survivors.openRecovery(survivors);
    forcedRecovery.applyPlan(new SplittableRandom(0), _ -> {});
    Member source = requireNonNull(cluster.findMember(forcedRecovery.getPlan().sourceId()));
    for (Member survivor : Stream.concat(listOthers(source).stream(), Stream.of(source)).toList()) {
      cluster.retireMember(survivor);
      SimulatedNode machine = cluster.addMember().getMachine();
      machine.crash();
      machine.getDisk().restoreFrom(survivor.getMachine().getDisk().copy());
    }
    cluster.setAbsentSeedCount(1);
    cluster.setSeedCount(2);
    createWorkload();

    cluster.startMember(cluster.listMembers().getLast());
    simulation.runFor(Duration.ofSeconds(20));
  }

  @Test
  void keepsWhatPrecedesALoadThatTheSurvivorHasMissed() {
    startCluster(3);
    Member leader = findLeader();
    Member survivor = listOthers(leader).getFirst();
    long snapshot = commitChanges(leader, 1);
    List<Key> expected = readStatements(leader, snapshot);
    survivor.getMachine().kill();
    simulation.runFor(Duration.ofSeconds(2));
    runLoad(leader);
    long laterTimestamp = commitChanges(leader, 1);
    cluster.startMember(survivor);
    simulation.runUntil(
        () -> {
          SimulatedDisk disk = survivor.getMachine().getDisk().copy();
          return new SurvivorDirectory(disk).createReport().replica().position() >= laterTimestamp;
        },
        Duration.ofSeconds(10));

    RecoveryPlan plan = recoverCluster(List.of(survivor));

    assertThat(plan.commitPosition()).isBetween(snapshot, laterTimestamp - 1);
    checkStatements(expected);
  }

  @Test
  void givesAllSurvivorsOneLexicon() {
    startCluster(3);
    List<Member> survivors = cluster.listMembers().subList(0, 2);
    List<Key> expected =
        readStatements(survivors.getFirst(), commitChanges(survivors.getFirst(), 1));
    simulation.runFor(Duration.ofSeconds(1));
    for (Member survivor : survivors) {
      simulation.await(requireNonNull(survivor.getSession()).getNode().prepareShutdown());
    }
    stopCluster(survivors);
    appendTerms(survivors.getLast(), 1);

    recoverCluster(survivors);

    checkStatements(expected);
    stopCluster(survivors);
    assertThat(
            survivors.stream()
                .map(member ->
                    Survivors.openDirectory(member).createReport().replica().shardDigests())
                .distinct())
        .hasSize(1);
  }

  /** The log then starts before the missed load and is cut there, or starts after it. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void keepsKeysAndReplacementsThatTheLogRepeatsAfterTheKeptPosition(boolean keepsLog) {
    startCluster(3, 128 << 10);
    Member leader = findLeader();
    Member survivor = listOthers(leader).getFirst();
    Change change = simulation.await(workload.getWriters().createChange(leader.getSession(), 1, 0));
    Transaction transaction =
        new Transaction(change.createKey(), 0, Quads.flatten(change.adds()), new long[0]);
    long timestamp = simulation.await(commitTransaction(leader, transaction));
    long[] replacedGraphIds = {change.getMarker().fourth()};
    simulation.await(
        publishLoad(
            leader,
            new BulkCommits.RetractionCheck(timestamp, new long[0], true, replacedGraphIds)));
    commitChanges(leader, 100);
    survivor.getMachine().kill();
    simulation.runFor(Duration.ofSeconds(2));
    runLoad(leader);
    cluster.startMember(survivor);
    simulation.runUntil(() -> survivor.getSession() != null, Duration.ofSeconds(10));
    survivor
        .getSession()
        .getTransport()
        .setCallDelay(TappedTransport.COPY_PREFIX, CompletableFuture::new);
    long loadTimestamp = commitChanges(leader, 1);
    CommitHistory commits = leader.getSession().getNode().getGateway().getCommitHistory();
    long releasedPosition = keepsLog ? timestamp : loadTimestamp;
    while (!simulation
        .await(commits.readPage(releasedPosition - 1, releasedPosition))
        .entries()
        .isEmpty()) {
      commitChanges(leader, 1);
      simulation.runFor(Duration.ofMillis(20));
    }
    simulation.runFor(Duration.ofSeconds(1));

    RecoveryPlan plan = recoverCluster(List.of(survivor));

    assertThat(plan.keepsLog()).isEqualTo(keepsLog);
    assertThat(plan.commitPosition()).isBetween(timestamp, loadTimestamp);
    Transaction retraction =
        new Transaction(null, timestamp, new long[0], change.getMarker().toArray());
    assertThat(
            Stream.of(retraction, transaction)
                .map(rejected ->
                    simulation.await(
                        commitTransaction(survivor, rejected)
                            .<Object>handle((result, failure) ->
                                failure == null
                                    ? result
                                    : StoreException.from(failure).getCode()))))
        .containsExactly(StoreException.Code.CONFLICT, StoreException.Code.TIMEOUT);
  }

  @Test
  void keepsWhatPrecedesALoadWhoseSealTheSurvivorHasLost() {
    startCluster(3);
    Member survivor = findLeader();
    List<Key> expected = readStatements(survivor, commitChanges(survivor, 1));
    partitionAtNextSubmission(survivor);
    var _ = publishLoad(survivor, null);
    simulation.runFor(Duration.ofSeconds(5));
    stopCluster(List.of(survivor));
    assertThat(Survivors.openRecovery(List.of(survivor)).getPlan().replayedLoadIds()).hasSize(1);
    SimulatedDisk disk = survivor.getMachine().getDisk();
    disk.getFileSizes().keySet().stream()
        .filter(path -> path.endsWith(".load"))
        .forEach(disk::deletePath);

    recoverCluster(List.of(survivor));

    checkStatements(expected);
  }

  @Test
  void removesLaterTermsBeforeAnUnconfirmedStagedBatch() {
    startCluster(3);
    Member survivor = findLeader();
    Session session = survivor.getSession();
    CompletableFuture<Void> partition = partitionAtNextSubmission(survivor);
    var _ = workload.getTermGenerator().internLargeBatch(session);
    simulation.await(partition);
    simulation.runFor(Duration.ofMillis(20));
    long[] quads = IntStream.range(0, 64).mapToLong(Placeholders::create).toArray();
    var _ =
        commitTransaction(
            survivor,
            new Transaction(
                null,
                "user",
                Transaction.CURRENT_SNAPSHOT,
                quads,
                new long[0],
                createTerms("predicted", quads.length)));
    simulation.runFor(Duration.ofSeconds(1));
    simulation.await(session.getNode().prepareShutdown());
    stopCluster(List.of(survivor));
    assertThat(Survivors.openDirectory(survivor).createReport().log().events())
        .hasAtLeastOneElementOfType(LogSummary.Interning.class);
    appendTerms(survivor, 2000);

    recoverCluster(List.of(survivor));

    checkStatements(readStatements(survivor, status.committedPosition()));
  }

  @Test
  void completesARecoveryThatIsInterruptedAtAnyWrite() {
    startCluster(4);
    List<Member> survivors = cluster.listMembers().subList(0, 2);
    List<Key> expected =
        readStatements(survivors.getFirst(), commitChanges(survivors.getFirst(), 1));
    simulation.runFor(Duration.ofSeconds(1));
    stopCluster(survivors);
    RecoveryPlan plan = Survivors.openRecovery(survivors).getPlan();
    SimulatedDisk disk = survivors.getLast().getMachine().getDisk();

    int operationCount = 0;
    for (boolean isInterrupted = true; isInterrupted; operationCount++) {
      disk.schedulePowerLoss(operationCount);
      try {
        ForcedRecovery forcedRecovery = Survivors.openRecovery(survivors);
        assertThat(forcedRecovery.getPlan()).isEqualTo(plan);
        forcedRecovery.applyPlan(new SplittableRandom(0), _ -> {});
        isInterrupted = false;
      } catch (PowerLossError _) {
        disk.crash();
      }
    }
    disk.crash();

    assertThat(operationCount).isGreaterThan(20);
    assertThat(recoverCluster(survivors)).isEqualTo(plan);
    checkStatements(expected);
  }

  @Test
  void refusesToStartAHalfRecoveredNode() {
    startCluster(3);
    Member survivor = findLeader();
    stopCluster(List.of(survivor));
    survivor.getMachine().getDisk().schedulePowerLoss(20);
    assertThatThrownBy(() ->
            Survivors.openRecovery(List.of(survivor)).applyPlan(new SplittableRandom(0), _ -> {}))
        .isInstanceOf(PowerLossError.class);
    survivor.getMachine().getDisk().crash();
    List<Throwable> haltCauses = new ArrayList<>();
    cluster.setHaltListener((_, cause) -> haltCauses.add(cause));

    cluster.startMember(survivor);
    simulation.runFor(Duration.ofSeconds(1));

    assertThat(haltCauses).singleElement().asString().contains("repeat 'nunatak recover");
  }

  @Test
  void plansWithoutWriting() {
    startCluster(3);
    Member survivor = findLeader();
    stopCluster(List.of(survivor));
    survivor.getMachine().getDisk().schedulePowerLoss(0);

    assertThat(Survivors.openRecovery(List.of(survivor)).getPlan().listMembers()).hasSize(1);
  }

  @Test
  void refusesASurvivorWithADamagedBlock() {
    startCluster(3);
    Member survivor = findLeader();
    simulation.await(requireNonNull(survivor.getSession()).getNode().prepareShutdown());
    simulation.runFor(Duration.ofSeconds(20));
    stopCluster(List.of(survivor));
    SimulatedDisk disk = survivor.getMachine().getDisk();
    disk.getFileSizes().keySet().stream()
        .filter(path -> path.startsWith("store-") && path.endsWith(".segment"))
        .forEach(path -> disk.corruptByte(path, 20));

    assertThatThrownBy(() -> Survivors.openRecovery(List.of(survivor)))
        .isInstanceOf(CorruptDataException.class);
  }

  private void startCluster(int nodeCount) {
    startCluster(nodeCount, 1L << 30);
  }

  private void startCluster(int nodeCount, long logByteLimit) {
    startCluster(nodeCount, logByteLimit, Duration.ofMinutes(10), Duration.ofSeconds(10));
  }

  /** Starts a cluster without a model, whose history could not follow a recovery with losses. */
  private void startCluster(
      int nodeCount, long logByteLimit, Duration retention, Duration repairDelay) {
    ClusterSettings settings =
        new ClusterSettings(
            3,
            retention,
            Duration.ofSeconds(10),
            logByteLimit,
            repairDelay,
            Duration.ofSeconds(10),
            4 << 10,
            true);
    context = RunContext.create(Scenario.createLarge(1, nodeCount, settings), _ -> {});
    simulation = context.simulation();
    cluster = context.cluster();
    createWorkload();
    cluster.start();
    recovery.awaitSettled();
    runLoad(cluster.listMembers().getFirst());
    commitChanges(cluster.listMembers().getFirst(), 50);
    simulation.runFor(Duration.ofSeconds(10));
    status = recovery.awaitSettled();
  }

  private static void setClock(Member member, Duration sinceEpoch) {
    SimulatedNode machine = member.getMachine();
    machine.shiftWallClock(sinceEpoch.minusMillis(machine.getEnvironment().getEpochMillis()));
  }

  private long findSnapshot(Member member, long epochMillis) {
    return simulation.await(
        member.getSession().getNode().getGateway().getCommitHistory().findSnapshot(epochMillis));
  }

  private void createWorkload() {
    Checkers checkers = Checkers.create(context);
    cluster.setHaltListener(checkers.noInternalErrors()::checkHalt);
    workload = new Workload(context, checkers);
    recovery = new Recovery(context, checkers, workload);
  }

  /**
   * Makes {@code oldLeader} append entries that no voter receives, and the other nodes commit
   * fewer. Returns the timestamp of their first commit.
   */
  private long replaceEndOfLog(Member oldLeader) {
    Session session = requireNonNull(oldLeader.getSession());
    List<Change> changes =
        Stream.generate(() -> simulation.await(workload.getWriters().createChange(session, 1, 0)))
            .limit(60)
            .toList();
    simulation.runFor(Duration.ofSeconds(1));
    simulation.getNetwork().partition(List.of(oldLeader.getMachine()));
    changes.forEach(change -> workload.getWriters().commitChange(session, change, Readers.TIMEOUT));
    simulation.runFor(Duration.ofSeconds(3));
    oldLeader.getMachine().kill();
    long timestamp = commitChanges(listOthers(oldLeader).getFirst(), 1);
    simulation.runFor(Duration.ofMillis(700));
    simulation.getNetwork().heal();
    return timestamp;
  }

  /** Adds terms to the stopped node, as a copy from a peer that is ahead does. */
  private void appendTerms(Member member, int termCount) {
    SimulatedNode machine = member.getMachine();
    machine.restart();
    try (Lexicon lexicon =
        LexiconStore.open(
            machine.getEnvironment(),
            machine.getDisk().openDirectory(member.getStorePath()).openDirectory("lexicon"),
            1 << 20)) {
      lexicon.intern(createTerms("of lost data", termCount));
      simulation.await(lexicon.checkpoint());
    }
  }

  private static TermBatch createTerms(String prefix, int termCount) {
    return TermBatch.fromNodes(
        IntStream.range(0, termCount)
            .mapToObj(index -> NodeFactory.createLiteralString(prefix + index))
            .toList());
  }

  private static CompletableFuture<Long> commitTransaction(Member member, Transaction transaction) {
    return member
        .getSession()
        .call("commit", gateway -> gateway.commit(transaction, Readers.TIMEOUT));
  }

  /** Stages a load, and submits it from {@code member}. */
  private CompletableFuture<Long> publishLoad(Member member, BulkCommits.RetractionCheck check) {
    Session session = member.getSession();
    Change change = simulation.await(workload.getWriters().createChange(session, 1, 0));
    Loaders.Load load = simulation.await(workload.getLoaders().beginLoad(session, change));
    List<BulkCommits.Receipt> receipts =
        simulation.await(workload.getLoaders().stageChange(session, load.loadId(), change));
    return session.call("publish", _ -> load.commit().publishLoad(receipts, check, null, "loader"));
  }

  /** Leaves the next submission of {@code leader} unconfirmed. Completes when it is sent. */
  private CompletableFuture<Void> partitionAtNextSubmission(Member leader) {
    CompletableFuture<Void> partition = new CompletableFuture<>();
    leader
        .getSession()
        .getTransport()
        .setSubmissionDelay(() -> {
          simulation.getNetwork().partition(List.of(leader.getMachine()));
          partition.complete(null);
          return partition;
        });
    return partition;
  }

  private void stopCluster(List<Member> survivors) {
    cluster.listMembers().stream()
        .filter(member -> !survivors.contains(member))
        .forEach(cluster::retireMember);
    survivors.forEach(survivor -> survivor.getMachine().kill());
  }

  private RecoveryPlan recoverCluster(List<Member> survivors) {
    stopCluster(survivors);
    ForcedRecovery forcedRecovery = Survivors.openRecovery(survivors);
    forcedRecovery.applyPlan(new SplittableRandom(0), _ -> {});
    createWorkload();
    survivors.forEach(cluster::startMember);
    status = recovery.awaitSettled();
    return forcedRecovery.getPlan();
  }

  /** Checks the newest snapshot, also once the lost timestamps have been used again. */
  private void checkStatements(List<Key> expected) {
    for (Member member : cluster.listMembers()) {
      assertThat(readStatements(member, status.committedPosition())).isEqualTo(expected);
      Session session = requireNonNull(member.getSession());
      for (int count = 0; count < 60; count++) {
        simulation.await(workload.getTermGenerator().internLargeBatch(session));
      }
      status = recovery.awaitSettled();
      assertThat(readStatements(member, status.committedPosition())).isEqualTo(expected);
    }
    simulation.runFor(Duration.ofSeconds(1));
  }

  private List<Key> readStatements(Member member, long snapshot) {
    Session session = requireNonNull(member.getSession());
    List<Span> spans = List.of(Span.ofAll(Keyspace.SPO));
    List<Key> keys = new ArrayList<>();
    simulation
        .await(
            session.call(
                "read",
                _ -> session.getScan().read(snapshot, spans, _ -> Empty.INSTANCE, Readers.TIMEOUT)))
        .forEach(part -> keys.addAll(Quads.toKeys(part.response())));
    Collections.sort(keys);
    assertThat(keys).isNotEmpty();
    return keys;
  }

  /** Returns the timestamp of the last commit. */
  private long commitChanges(Member member, int commitCount) {
    long timestamp = 0;
    for (int count = 0; count < commitCount; count++) {
      timestamp =
          simulation.await(
              workload.getWriters().runPlainTransaction(requireNonNull(member.getSession())));
    }
    return timestamp;
  }

  private void runLoad(Member member) {
    simulation.await(workload.getLoaders().runLoad(requireNonNull(member.getSession()), 0, true));
  }

  private Member findLeader() {
    return requireNonNull(cluster.findMember(status.leaderId()));
  }

  private Member findNonVoter() {
    return cluster.listMembers().stream()
        .filter(member -> !status.metadata().logVoters().contains(member.getNodeId()))
        .findFirst()
        .orElseThrow();
  }

  private List<Member> listZoneMembers(Member member) {
    return cluster.listMembers().stream()
        .filter(other -> other.getZone().equals(member.getZone()))
        .toList();
  }

  private List<Member> listOthers(Member excluded) {
    return cluster.listMembers().stream().filter(member -> member != excluded).toList();
  }
}
