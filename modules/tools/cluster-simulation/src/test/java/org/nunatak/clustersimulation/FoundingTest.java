package org.nunatak.clustersimulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Throwables;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nunatak.protocol.ClusterSettings;
import org.nunatak.runtime.StoreException;
import org.nunatak.simulatedruntime.Simulation;

/** No commit is acknowledged by a new cluster that is not replicated, or by a second one. */
final class FoundingTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final ClusterSettings FIVE_REPLICAS = SettledCluster.createSettings(5);

  private final List<Throwable> haltCauses = new ArrayList<>();
  private Simulation simulation;
  private SimulatedCluster cluster;
  private Workload workload;
  private Recovery recovery;
  private Member founder;

  @Test
  void theFirstCommitSurvivesTheFounder() {
    startNodes(3);
    waitForFirstCommit();

    cluster.startWipedMember(founder);

    recovery.checkRecovery();
  }

  @Test
  void aFounderIsNotReadyUntilTheListedNodesHaveJoined() {
    startNodes(3);
    simulation.runUntil(() -> founder.getSession() != null, TIMEOUT);
    simulation.getNetwork().partition(List.of(founder.getMachine()));
    cluster.startMember(founder);
    simulation.runFor(Duration.ofSeconds(20));

    Session session = founder.getSession();
    assertThat(session.getNode().isReady()).isFalse();
    assertThat(simulation.await(session.getNode().getClusterStatus()).isSettled()).isFalse();
    assertThatThrownBy(() -> simulation.await(workload.getWriters().runPlainTransaction(session)))
        .hasCauseInstanceOf(StoreException.class);

    simulation.getNetwork().heal();
    recovery.checkRecovery();
  }

  @Test
  void anEmptiedNodeWithoutAJoinListWaitsForItsCluster() {
    startNodes(1);
    cluster.setSeedCount(1);
    recovery.awaitSettled();
    cluster.addMember();
    cluster.addMember();
    recovery.awaitSettled();
    simulation.await(workload.getWriters().runPlainTransaction(founder.getSession()));

    simulation.getNetwork().partition(List.of(founder.getMachine()));
    cluster.startWipedMember(founder);
    simulation.runFor(Duration.ofSeconds(30));
    assertThat(founder.getSession()).isNull();

    simulation.getNetwork().heal();
    recovery.checkRecovery();
    assertThat(haltCauses).isEmpty();
  }

  @Test
  void aStandaloneNodeAdmitsPeersOnceItHasAJoinList() {
    createCluster(Scenario.createLarge(1, 1));
    cluster.setStandalone(true);
    cluster.startUninitialized();
    founder = cluster.listMembers().getFirst();
    recovery.awaitSettled();
    cluster.setStandalone(false);
    Member added = cluster.addMember();
    simulation.runFor(Duration.ofSeconds(10));
    assertThat(added.getSession().getNode().isReady()).isFalse();

    cluster.startMember(founder);

    assertThat(recovery.awaitSettled().nodes()).hasSize(2);
  }

  @Test
  void aMemberWithPeersDoesNotStartStandalone() {
    startNodes(3);
    recovery.awaitSettled();
    simulation.runFor(Duration.ofSeconds(1));

    cluster.setSeedCount(0);
    cluster.setStandalone(true);
    cluster.startMember(founder);
    simulation.runFor(Duration.ofSeconds(5));

    assertThat(haltCauses).singleElement().asString().contains("Restart it with '--join");
  }

  @ParameterizedTest
  @ValueSource(longs = {32, 35, 51, 52})
  void withFiveReplicasTheFirstCommitHasFiveLogVoters(long seed) {
    startNodes(Scenario.createLarge(seed, 5, FIVE_REPLICAS));
    waitForFirstCommit();
    assertThat(listLogVoters()).hasSize(5);
  }

  @Test
  void withFiveReplicasADeadNodeWithoutAReplacementStaysALogVoter() {
    startNodes(Scenario.createLarge(1, 5, FIVE_REPLICAS));
    recovery.awaitSettled();
    cluster.listMembers().getLast().getMachine().crash();
    simulation.runFor(FIVE_REPLICAS.repairDelay().plusSeconds(20));
    assertThat(listLogVoters()).hasSize(5);

    cluster.listMembers().subList(0, 4).forEach(cluster::startMember);
    simulation.runFor(Duration.ofSeconds(10));

    assertThat(founder.getSession().getNode().isReady()).isTrue();
    simulation.await(workload.getWriters().runPlainTransaction(founder.getSession()));
  }

  private List<Long> listLogVoters() {
    return founder.getSession().getNode().getGateway().getClusterState().getLogVoters();
  }

  private void waitForFirstCommit() {
    simulation.runUntil(() -> founder.getSession() != null, TIMEOUT);
    CompletableFuture<?> commit;
    do {
      commit = workload.getWriters().runPlainTransaction(founder.getSession());
      simulation.runUntil(commit::isDone, TIMEOUT);
      assertThat(Duration.ofNanos(simulation.getNanoTime())).isLessThan(TIMEOUT);
    } while (commit.isCompletedExceptionally());
  }

  private void startNodes(int nodeCount) {
    startNodes(Scenario.createLarge(1, nodeCount));
  }

  private void startNodes(Scenario scenario) {
    createCluster(scenario);
    cluster.start();
    founder = cluster.listMembers().getFirst();
  }

  private void createCluster(Scenario scenario) {
    RunContext context = RunContext.create(scenario, _ -> {});
    Checkers checkers = Checkers.start(context);
    simulation = context.simulation();
    cluster = context.cluster();
    workload = new Workload(context, checkers);
    recovery = new Recovery(context, checkers, workload);
    cluster.setHaltListener((_, cause) -> haltCauses.add(Throwables.getRootCause(cause)));
  }
}
