package org.nunatak.clustersimulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nunatak.gateway.Gateway;
import org.nunatak.lexicon.Lexicon;
import org.nunatak.protocol.ClusterSettings;
import org.nunatak.replica.ReplicaStorage;
import org.nunatak.runtime.Disk;
import org.nunatak.runtime.Environment;
import org.nunatak.simulatedruntime.Latency;
import org.nunatak.simulatedruntime.SimulatedDisk;
import org.nunatak.simulatedruntime.SimulatedNode;
import org.nunatak.simulatedruntime.Simulation;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermIds;

/** Each term keeps one ID through faults in checkpoints, imports and staging. */
final class LexiconFaultTest {
  private static final Duration SUSPICION_DELAY = Duration.ofSeconds(2);

  private record InternedBatch(TermBatch terms, long[] ids) {}

  /** Remembers the IDs that the cluster has returned. */
  private static final class Fixture {
    final SettledCluster settled;
    final SimulatedCluster cluster;
    final Simulation simulation;
    final Member leader;
    final List<Member> followers;
    final List<InternedBatch> batches = new ArrayList<>();
    int createdTermCount;

    Fixture(long seed, int nodeCount) {
      ClusterSettings defaults = ClusterSettings.DEFAULTS;
      ClusterSettings settings =
          new ClusterSettings(
              3,
              defaults.retention(),
              defaults.maximumQueryAge(),
              defaults.logByteLimit(),
              defaults.repairDelay(),
              defaults.loadTimeout(),
              /* rangeByteLimit= */ 128 << 10,
              true);
      settled = SettledCluster.startCluster(Scenario.createLarge(seed, nodeCount, settings));
      cluster = settled.context().cluster();
      simulation = settled.context().simulation();
      leader = cluster.findMember(settled.status().leaderId());
      followers = cluster.listMembers().stream().filter(member -> !member.equals(leader)).toList();
    }

    CompletableFuture<?> startInterning(int termCount) {
      TermBatch terms = CommitTraffic.createTerms("interned", createdTermCount, termCount);
      createdTermCount += termCount;
      return leader
          .getSession()
          .call("intern", gateway -> gateway.getTermResolver().internTerms(terms))
          .thenAccept(ids -> batches.add(new InternedBatch(terms, ids)));
    }

    /** Stops {@code member} with two batches of 500 terms, at the position of the first. */
    void leaveLaterTerms(Member member) {
      SimulatedDisk disk = member.getMachine().getDisk();
      internAndCheckpoint(member);
      byte[] manifest = disk.readFile(findStatementManifest(disk));
      internAndCheckpoint(member);
      member.getMachine().crash();
      member.markCorrupt();
      disk.overwriteFile(findStatementManifest(disk), manifest);
      Disk walDirectory = disk.openDirectory(member.getStorePath()).openDirectory("wal");
      walDirectory.listNames().forEach(walDirectory::delete);
      walDirectory.syncDirectory();
    }

    private void internAndCheckpoint(Member member) {
      simulation.await(startInterning(500));
      simulation.runFor(Duration.ofSeconds(1));
      simulation.await(member.getSession().getNode().prepareShutdown());
    }

    long countLoggedBytes() {
      return simulation.await(cluster.requestStatus()).orElseThrow().retainedLogBytes();
    }

    /** Requires three nodes, so that each stores all shards. */
    void assertSameIdsOnAllNodes() {
      simulation.runFor(SUSPICION_DELAY);
      settled.recovery().awaitSettled();
      for (Member member : cluster.listMembers()) {
        try (RecoveredReplica disk = recoverReplica(member)) {
          Lexicon lexicon = disk.read().getLexicon();
          assertThat(countTerms(lexicon)).isEqualTo(createdTermCount);
          batches.forEach(
              batch -> assertThat(lexicon.findIds(batch.terms())).isEqualTo(batch.ids()));
        }
      }
    }

    RecoveredReplica recoverReplica(Member member) {
      return RecoveredReplica.recoverReplica(member, settled.context().scenario());
    }
  }

  /** The history check covers only the recovered position, so later terms would escape it. */
  @Test
  void aPowerLossKeepsNoTermOfAnEntryThatItDiscards() {
    Fixture fixture = new Fixture(1, 3);
    Member member = fixture.followers.getFirst();
    Gateway gateway = member.getSession().getNode().getGateway();
    member.getMachine().setIoLatency(Latency.ofMicros(50_000, 400_000));
    for (int round = 0; round < 5; round++) {
      long earlierTermCount = fixture.createdTermCount;
      fixture.startInterning(100);
      fixture.simulation.runUntil(
          () -> countTerms(gateway.getLocalLexicon()) > earlierTermCount, Duration.ofSeconds(5));
      long position = gateway.getLeaderTracker().getAppliedPoint().position();

      CompletableFuture<Void> checkpoint = member.getSession().getNode().prepareShutdown();
      while (!checkpoint.isDone()) {
        fixture.simulation.runFor(Duration.ofMillis(30));
        try (RecoveredReplica disk = fixture.recoverReplica(member)) {
          assertThat(countTerms(disk.read().getLexicon()) - earlierTermCount)
              .isEqualTo(disk.replica().getAppliedPosition() >= position ? 100 : 0);
        }
      }
    }
  }

  @Test
  void anInterruptedCheckpointKeepsNoTermOfALostWriteAheadLog() {
    Fixture fixture = new Fixture(1, 3);
    Member member = fixture.followers.getFirst();
    fixture.leaveLaterTerms(member);

    try (RecoveredReplica recovered = fixture.recoverReplica(member)) {
      assertThat(countTerms(recovered.read().getLexicon())).isEqualTo(500);
    }
    fixture.cluster.startMember(member);
    fixture.assertSameIdsOnAllNodes();
  }

  @Test
  void aPowerLossDuringTheTruncationKeepsTheEarlierTerms() {
    Fixture fixture = new Fixture(1, 3);
    Member member = fixture.followers.getFirst();
    fixture.leaveLaterTerms(member);
    SimulatedDisk original = member.getMachine().getDisk().copy();
    InternedBatch keptBatch = fixture.batches.getFirst();
    int operationCount = 0;
    for (boolean isComplete = false; !isComplete; operationCount++) {
      SimulatedNode machine = new Simulation(operationCount).addNode("interrupted");
      machine.getDisk().restoreFrom(original);
      Environment environment = machine.getEnvironment();
      Disk store = environment.getDisk().openDirectory(member.getStorePath());
      machine.getDisk().schedulePowerLoss(operationCount);
      Throwable failure =
          catchThrowable(() ->
              ReplicaStorage.open(environment, store, member.getNodeId(), true, 1 << 20, 1 << 20));
      isComplete = machine.isRunning();
      assertThat(failure == null)
          .as("operationCount=%d: %s", operationCount, failure)
          .isEqualTo(isComplete);

      member.getMachine().getDisk().restoreFrom(machine.getDisk().copyDurable());
      try (RecoveredReplica recovered = fixture.recoverReplica(member)) {
        Lexicon lexicon = recovered.read().getLexicon();
        assertThat(countTerms(lexicon)).isEqualTo(500);
        assertThat(lexicon.findIds(keptBatch.terms())).isEqualTo(keptBatch.ids());
      }
    }
    assertThat(operationCount).isGreaterThan(5);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void anImportSurvivesCrashesDamageAndNewTerms(long seed) {
    Fixture fixture = new Fixture(seed, 3);
    Simulation simulation = fixture.simulation;
    RandomGenerator random = simulation.getRandom();
    Member receiver = fixture.followers.getFirst();
    Member source = fixture.followers.getLast();
    for (int batch = 0; batch < 10; batch++) {
      simulation.await(fixture.startInterning(6_000));
    }
    simulation.runFor(Duration.ofSeconds(1));
    receiver.getMachine().crash();
    fixture.cluster.startWipedMember(receiver);
    simulation.runUntil(() -> !listTermFiles(receiver).isEmpty(), Duration.ofSeconds(30));
    if (seed % 2 == 0) {
      source.markCorrupt();
      SimulatedDisk disk = source.getMachine().getDisk();
      for (Map.Entry<String, Long> file : listTermFiles(source)) {
        random
            .longs(8, 0, file.getValue() / 2)
            .forEach(offset -> disk.corruptByte(file.getKey(), offset));
      }
    }

    for (int step = 0; step < 12; step++) {
      CompletableFuture<?> interning = fixture.startInterning(random.nextInt(1, 6_000));
      simulation.runFor(Duration.ofMillis(random.nextInt(400)));
      if (step >= 3) {
        Member victim = random.nextBoolean() ? receiver : source;
        if (random.nextBoolean()) {
          victim.getMachine().crash();
        } else {
          victim.getMachine().kill();
        }
        fixture.cluster.startMember(victim);
      }
      simulation.await(interning);
    }

    if (seed % 2 == 0) {
      fixture.settled.recovery().awaitSettled();
      source.getMachine().crash();
      fixture.cluster.startWipedMember(source);
    }
    fixture.assertSameIdsOnAllNodes();
  }

  @Test
  void termsStayOutOfTheLogWhileAReplicaIsDown() {
    Fixture fixture = new Fixture(1, 3);
    fixture.followers.getFirst().getMachine().crash();
    fixture.simulation.runFor(SUSPICION_DELAY);
    long loggedByteCount = fixture.countLoggedBytes();

    fixture.simulation.await(fixture.startInterning(8_000));

    assertThat(fixture.countLoggedBytes() - loggedByteCount).isLessThan(8_000);
    fixture.cluster.startMember(fixture.followers.getFirst());
    fixture.assertSameIdsOnAllNodes();
  }

  /** The first follower has a gap and would discard the batch, leaving one copy of its terms. */
  @Test
  void aReplicaThatMissedABatchDoesNotCountForTheNext() {
    Fixture fixture = new Fixture(1, 3);
    Simulation simulation = fixture.simulation;
    fixture.followers.getFirst().getMachine().crash();
    simulation.runFor(SUSPICION_DELAY);
    simulation.await(fixture.startInterning(2_000));
    Member returned = fixture.followers.getFirst();
    fixture.cluster.startMember(returned);
    simulation.runUntil(() -> returned.getSession() != null, Duration.ofSeconds(5));
    CompletableFuture<Void> copyRelease = new CompletableFuture<>();
    returned
        .getSession()
        .getTransport()
        .setCallDelay(TappedTransport.COPY_PREFIX, () -> copyRelease);
    simulation.runFor(SUSPICION_DELAY);
    fixture.followers.getLast().getMachine().crash();
    simulation.runFor(SUSPICION_DELAY);
    long loggedByteCount = fixture.countLoggedBytes();

    CompletableFuture<?> interning = fixture.startInterning(2_000);
    simulation.runFor(SUSPICION_DELAY);

    assertThat(fixture.countLoggedBytes() - loggedByteCount).isGreaterThan(20 * 2_000);
    copyRelease.complete(null);
    fixture.cluster.startMember(fixture.followers.getLast());
    simulation.await(interning);
    fixture.assertSameIdsOnAllNodes();
  }

  /** The leader is among the isolated nodes, and the next outage may begin before a gap closes. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void termsKeepTheirIdsThroughAlternatingOutagesMovesAndADiskLoss(long seed) {
    Fixture fixture = new Fixture(seed, 3);
    Simulation simulation = fixture.simulation;
    RandomGenerator random = simulation.getRandom();
    List<Member> members = List.copyOf(fixture.cluster.listMembers());
    for (int step = 0; step < 9; step++) {
      if (step == 2 || step == 5) {
        fixture.cluster.addMember();
      }
      simulation.getNetwork().partition(List.of(members.get(step % 3).getMachine()));
      for (int batch = 0; batch < 5; batch++) {
        TermBatch terms = CommitTraffic.createTerms("interned", fixture.createdTermCount, 1_500);
        fixture.createdTermCount += 1_000;
        members
            .get((step + 1 + batch % 2) % 3)
            .getSession()
            .call("intern", gateway -> gateway.getTermResolver().internTerms(terms))
            .thenAccept(ids -> fixture.batches.add(new InternedBatch(terms, ids)));
        simulation.runFor(Duration.ofMillis(random.nextInt(1_000)));
      }
      simulation.getNetwork().heal();
      simulation.runFor(Duration.ofMillis(random.nextInt(600)));
    }
    Member wiped = members.get(random.nextInt(2));
    wiped.getMachine().crash();
    fixture.cluster.startWipedMember(wiped);
    simulation.runFor(SUSPICION_DELAY);
    fixture.settled.recovery().awaitSettled();

    assertThat(fixture.batches).hasSizeGreaterThan(20);
    for (InternedBatch batch : List.copyOf(fixture.batches)) {
      long[] ids =
          simulation.await(
              wiped
                  .getSession()
                  .call("intern", gateway -> gateway.getTermResolver().internTerms(batch.terms())));
      assertThat(ids).isEqualTo(batch.ids());
    }
  }

  private static List<Map.Entry<String, Long>> listTermFiles(Member member) {
    return member.getMachine().getDisk().getFileSizes().entrySet().stream()
        .filter(file -> file.getKey().contains("/lexicon/") && file.getKey().endsWith(".terms"))
        .toList();
  }

  private static String findStatementManifest(SimulatedDisk disk) {
    return disk.getFileSizes().keySet().stream()
        .filter(path -> path.endsWith("statements/manifest"))
        .findFirst()
        .orElseThrow();
  }

  private static long countTerms(Lexicon lexicon) {
    return IntStream.range(0, TermIds.SHARD_COUNT).mapToLong(lexicon::getTermCount).sum();
  }
}
