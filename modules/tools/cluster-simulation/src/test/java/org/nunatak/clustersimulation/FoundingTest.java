package org.nunatak.clustersimulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Throwables;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.nunatak.runtime.StoreException;
import org.nunatak.simulatedruntime.Simulation;

/** No commit is acknowledged by a new cluster that is not replicated, or by a second one. */
final class FoundingTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  private final List<Throwable> haltCauses = new ArrayList<>();
  private Simulation simulation;
  private SimulatedCluster cluster;
  private Workload workload;
  private Recovery recovery;
  private Member founder;

  @Test
  void theFirstCommitSurvivesTheFounder() {
    startNodes(3);
    simulation.runUntil(() -> founder.getSession() != null, TIMEOUT);
    CompletableFuture<?> commit;
    do {
      commit = workload.getWriters().runPlainTransaction(founder.getSession());
      simulation.runUntil(commit::isDone, TIMEOUT);
      assertThat(Duration.ofNanos(simulation.getNanoTime())).isLessThan(TIMEOUT);
    } while (commit.isCompletedExceptionally());

    wipeAndStart(founder);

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
    wipeAndStart(founder);
    simulation.runFor(Duration.ofSeconds(30));
    assertThat(founder.getSession()).isNull();

    simulation.getNetwork().heal();
    recovery.checkRecovery();
    assertThat(haltCauses).isEmpty();
  }

  @Test
  void aNodeWithoutAJoinListAdmitsOtherMachinesOnceItHasOne() {
    startNodes(1);
    cluster.setOneMachine(false);
    recovery.awaitSettled();
    Member added = cluster.addMember();
    simulation.runFor(Duration.ofSeconds(10));
    assertThat(added.getSession().getNode().isReady()).isFalse();

    cluster.startMember(founder);

    assertThat(recovery.awaitSettled().nodes()).hasSize(2);
  }

  @Test
  void aMemberWithPeersOnOtherMachinesDoesNotStartWithoutAJoinList() {
    startNodes(3);
    cluster.setOneMachine(false);
    recovery.awaitSettled();
    simulation.runFor(Duration.ofSeconds(1));

    cluster.setSeedCount(0);
    cluster.startMember(founder);
    simulation.runFor(Duration.ofSeconds(5));

    assertThat(haltCauses).singleElement().asString().contains("Start it with a 'join' list");
  }

  private void startNodes(int nodeCount) {
    RunContext context = RunContext.create(Scenario.createLarge(1, nodeCount), _ -> {});
    Checkers checkers = Checkers.start(context);
    simulation = context.simulation();
    cluster = context.cluster();
    workload = new Workload(context, checkers);
    recovery = new Recovery(context, checkers, workload);
    cluster.setHaltListener((_, cause) -> haltCauses.add(Throwables.getRootCause(cause)));
    cluster.start();
    founder = cluster.listMembers().getFirst();
  }

  private void wipeAndStart(Member member) {
    member.getMachine().crash();
    member.getMachine().getDisk().wipe();
    member.setDiskLossNanos(simulation.getNanoTime());
    cluster.startMember(member);
  }
}
