package org.nunatak.clustersimulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.nunatak.lexicon.Lexicon;
import org.nunatak.lexicon.LexiconStore;
import org.nunatak.node.SoleMemberFile;
import org.nunatak.runtime.Disk;
import org.nunatak.simulatedruntime.SimulatedNode;
import org.nunatak.simulatedruntime.Simulation;
import org.nunatak.term.TermBatch;

/**
 * The only copy of a shard starts with terms of entries that the cluster has lost. That loss is
 * beyond the guarantees, so the checkers do not run.
 */
final class UnreplicatedLexiconTest {
  private final Map<Integer, Long> idsByTermNumber = new LinkedHashMap<>();
  private Simulation simulation;
  private SimulatedCluster cluster;
  private boolean losesWriteAheadLog;

  @ParameterizedTest
  @CsvSource({"1, 3, false", "1, 3, true", "3, 1, false", "3, 1, true"})
  void eachTermKeepsOneIdWhileTheShardsMove(
      int nodeCount, int replicationFactor, boolean joinsFirst) {
    startCluster(nodeCount, replicationFactor);
    Member damaged = cluster.listMembers().getLast();
    internAndCheckpoint(damaged, 0);
    restartWithLostTerms(damaged);
    simulation.runFor(Duration.ofSeconds(10));

    // New terms precede the lost ones, in logged and in staged batches.
    if (!joinsFirst) {
      assertStableIds(damaged, 1000, 20);
    }
    Member joined = cluster.addMember();
    simulation.runFor(Duration.ofSeconds(10));
    assertStableIds(joined, 1020, 20);
    cluster.addMember();
    assertStableIds(damaged, 900, 3000);
    cluster.addMember();
    assertStableIds(joined, 600, 20);
    simulation.runFor(Duration.ofSeconds(5));
    simulation.await(joined.getSession().getNode().decommission(damaged.getNodeId()));
    simulation.runUntil(damaged::isRetired, Duration.ofMinutes(2));

    cluster.listSessions().forEach(session -> assertStableIds(session.getMember(), 0, 5000));
  }

  /** No log record would name a term that the start had kept and a lookup has found. */
  @Test
  void keptTermsSurviveARestartAfterTheClusterHasGrown() {
    startCluster(1, 3);
    Member founder = cluster.listMembers().getFirst();
    internAndCheckpoint(founder, 0);
    restartWithLostTerms(founder);
    simulation.runFor(Duration.ofSeconds(10));
    assertStableIds(founder, 500, 500);
    cluster.addMember();
    cluster.addMember();
    simulation.runFor(Duration.ofSeconds(10));

    founder.getMachine().kill();
    cluster.startMember(founder);
    simulation.runFor(Duration.ofSeconds(5));

    assertStableIds(founder, 1000, 20);
    assertStableIdsOnAllNodes();
  }

  @ParameterizedTest
  @ValueSource(ints = {20, 100})
  void theSourceOfAMoveKeepsNoTermsThatTheTargetLacks(int millisAfterCopy) {
    startCluster(3, 1);
    Member source = cluster.listMembers().getFirst();
    internAndCheckpoint(source, 0);
    assertThat(hasFirstShards(source.getSession())).isTrue();
    simulation.await(source.getSession().getNode().decommission(source.getNodeId()));
    simulation.runUntil(
        () ->
            cluster.listSessions().stream().filter(UnreplicatedLexiconTest::hasFirstShards).count()
                > 1,
        Duration.ofSeconds(30));
    simulation.runFor(Duration.ofMillis(millisAfterCopy));
    restartWithLostTerms(source);

    Member client = cluster.listMembers().getLast();
    simulation.runUntil(() -> client.getSession() != null, Duration.ofSeconds(30));
    for (int firstNumber = 1000; firstNumber < 3000; firstNumber += 20) {
      assertStableIds(client, firstNumber, 20);
      simulation.runFor(Duration.ofMillis(20));
    }
    simulation.runUntil(source::isRetired, Duration.ofMinutes(2));
    assertStableIdsOnAllNodes();
  }

  @Test
  void theSourceOfAMoveKeepsNoSuchTermsWithoutItsWriteAheadLog() {
    losesWriteAheadLog = true;
    theSourceOfAMoveKeepsNoTermsThatTheTargetLacks(20);
  }

  private static boolean hasFirstShards(Session session) {
    Lexicon lexicon = session.getNode().getGateway().getLocalLexicon();
    return IntStream.range(0, 8).anyMatch(shard -> lexicon.getTermCount(shard) > 0);
  }

  private void startCluster(int nodeCount, int replicationFactor) {
    RunContext context =
        RunContext.create(
            Scenario.createLarge(1, nodeCount, SettledCluster.createSettings(replicationFactor)),
            _ -> {});
    simulation = context.simulation();
    cluster = context.cluster();
    cluster.setHaltListener(
        (member, cause) -> context.recorder().reportViolation(this, member + " has halted", cause));
    cluster.start();
    simulation.runFor(Duration.ofSeconds(10));
  }

  private void assertStableIdsOnAllNodes() {
    cluster.listSessions().forEach(session -> assertStableIds(session.getMember(), 0, 5000));
  }

  /** Restarts all nodes, after adding terms that no log entry has to the lexicon of one. */
  private void restartWithLostTerms(Member damaged) {
    cluster.listMembers().forEach(member -> member.getMachine().kill());
    Simulation offline = new Simulation(1);
    SimulatedNode machine = offline.addNode("offline");
    machine.getDisk().restoreFrom(damaged.getMachine().getDisk());
    Disk directory =
        machine.getDisk().openDirectory(damaged.getStorePath()).openDirectory("lexicon");
    try (Lexicon lexicon = LexiconStore.open(machine.getEnvironment(), directory, 1 << 20)) {
      lexicon.intern(CommitTraffic.createTerms("interned", 500, 500));
      offline.await(lexicon.checkpoint());
    }
    if (losesWriteAheadLog) {
      Disk wal = machine.getDisk().openDirectory(damaged.getStorePath()).openDirectory("wal");
      wal.listNames().forEach(wal::delete);
      wal.syncDirectory();
    }
    SoleMemberFile.writeConfirmation(machine.getDisk());
    damaged.getMachine().getDisk().restoreFrom(machine.getDisk());
    cluster.listMembers().forEach(cluster::startMember);
  }

  private void internAndCheckpoint(Member member, int firstNumber) {
    assertStableIds(member, firstNumber, 500);
    simulation.runFor(Duration.ofSeconds(1));
    simulation.await(member.getSession().getNode().prepareShutdown());
  }

  private void assertStableIds(Member member, int firstNumber, int termCount) {
    TermBatch terms = CommitTraffic.createTerms("interned", firstNumber, termCount);
    long[] ids =
        simulation.await(
            member
                .getSession()
                .call("intern", gateway -> gateway.getTermResolver().internTerms(terms)));
    for (int index = 0; index < termCount; index++) {
      assertThat(idsByTermNumber.put(firstNumber + index, ids[index])).isIn(null, ids[index]);
    }
    assertThat(Set.copyOf(idsByTermNumber.values())).hasSameSizeAs(idsByTermNumber.values());
  }
}
