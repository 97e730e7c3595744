package org.nunatak.clustersimulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nunatak.node.ForcedRecovery;
import org.nunatak.protocol.AccessRules;
import org.nunatak.protocol.ClusterStatus;
import org.nunatak.protocol.GraphScope;
import org.nunatak.protocol.LeaderMethods;
import org.nunatak.protocol.NodeInfo;
import org.nunatak.protocol.ShapeRules;
import org.nunatak.protocol.Submission;
import org.nunatak.simulatedruntime.Simulation;

/** Continues a cluster from a minority of its nodes. The checkers verify that no commit is lost. */
final class ForcedRecoveryTest {
  private static final int COMMIT_COUNT = 100;

  private Simulation simulation;
  private SimulatedCluster cluster;
  private Checkers checkers;
  private Recovery recovery;
  private ClusterStatus status;

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void continuesFromOneNodeOfThree(int survivorIndex) {
    startFilledCluster(3);

    recoverCluster(List.of(cluster.listMembers().get(survivorIndex)));
    cluster.addMember();
    cluster.addMember();

    assertThat(recovery.awaitSettled().nodes()).hasSize(3);
    recovery.checkRecovery();
  }

  @Test
  void aReplacementJoinsTheSurvivorAndNotARemovedNodeThatIsListedFirst() {
    startFilledCluster(3);
    List<Member> members = cluster.listMembers();
    members.getFirst().getMachine().crash();
    cluster.retireMember(members.getLast());
    recoverSurvivors(List.of(members.get(1)));
    // A removed node that reaches the survivor stops.
    simulation.getNetwork().blockLink(members.getFirst().getMachine(), members.get(1).getMachine());
    cluster.startMember(members.getFirst());
    simulation.runFor(Duration.ofSeconds(5));

    Member replacement = cluster.addMember();
    simulation.runFor(Duration.ofSeconds(10));

    assertThat(members.getFirst().getSession()).as("the session of the removed node").isNotNull();
    assertThat(replacement.getSession().getNode().isReady()).isTrue();
  }

  @Test
  void keepsTheShapeBindings() {
    startFilledCluster(3);
    Member survivor = cluster.listMembers().get(1);
    List<ShapeRules.Binding> bindings =
        List.of(new ShapeRules.Binding("urn:shapes", GraphScope.ALL, "# shapes"));
    simulation.await(
        survivor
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
                AccessRulesTest.TIMEOUT));
    simulation.runFor(Duration.ofSeconds(1));

    recoverCluster(List.of(survivor));
    recovery.awaitSettled();

    assertThat(
            survivor
                .getSession()
                .getNode()
                .getGateway()
                .getClusterState()
                .getMetadata()
                .shapeBindings())
        .isEqualTo(bindings);
  }

  @Test
  void keepsTheRoles() {
    startFilledCluster(3);
    Member survivor = cluster.listMembers().get(1);
    AccessRules rules = AccessRulesTest.createRules(1);
    simulation.await(
        AccessRulesTest.getService(survivor).commitRules(rules, AccessRulesTest.TIMEOUT));
    simulation.runFor(Duration.ofSeconds(1));

    recoverCluster(List.of(survivor));
    recovery.awaitSettled();

    assertThat(simulation.await(AccessRulesTest.requestRules(survivor))).isEqualTo(rules);
  }

  @Test
  void continuesFromOneZoneOfThree() {
    startFilledCluster(9);

    recoverCluster(
        cluster.listMembers().stream().filter(member -> member.getZone().equals("zone1")).toList());

    assertThat(recovery.awaitSettled().nodes()).hasSize(3);
    recovery.checkRecovery();
  }

  @Test
  void continuesFromAReplicaWithoutALog() {
    startFilledCluster(4);
    List<Member> survivors =
        cluster.listMembers().stream()
            .filter(member -> !member.getZone().equals("zone0"))
            .limit(1)
            .toList();
    survivors
        .getFirst()
        .getMachine()
        .getDisk()
        .openDirectory("store-" + survivors.getFirst().getNodeId())
        .delete("log");

    recoverCluster(survivors);

    recovery.checkRecovery();
  }

  @Test
  void refusesIfARangeHasNoSurvivor() {
    startFilledCluster(9);
    List<Long> lostIds = status.metadata().ranges().getFirst().voters();

    assertThatThrownBy(() ->
            recoverCluster(
                cluster.listMembers().stream()
                    .filter(member -> !lostIds.contains(member.getNodeId()))
                    .toList()))
        .hasMessageContaining("no complete replica");
  }

  private void startFilledCluster(int nodeCount) {
    SettledCluster settled = SettledCluster.startCluster(Scenario.createLarge(1, nodeCount));
    RunContext context = settled.context();
    simulation = context.simulation();
    cluster = context.cluster();
    checkers = settled.checkers();
    Workload workload = settled.workload();
    recovery = settled.recovery();
    Session session = cluster.listSessions().getFirst();
    simulation.await(workload.getLoaders().runLoad(session, 0, true));
    for (int count = 0; count < COMMIT_COUNT; count++) {
      simulation.await(workload.getWriters().runPlainTransaction(session));
    }
    simulation.runFor(Duration.ofSeconds(1));
    status = recovery.awaitSettled();
  }

  private void recoverCluster(List<Member> survivors) {
    cluster.listMembers().stream()
        .filter(member -> !survivors.contains(member))
        .forEach(cluster::retireMember);
    recoverSurvivors(survivors);
  }

  private void recoverSurvivors(List<Member> survivors) {
    simulation.runFor(Duration.ofSeconds(5));
    for (Member survivor : survivors) {
      survivor.getMachine().kill();
      survivor.getMachine().restart();
    }
    ForcedRecovery forcedRecovery = Survivors.openRecovery(survivors);
    checkers
        .safeReconfiguration()
        .addLostNodes(
            forcedRecovery.getPlan().listRemovedNodes().stream().map(NodeInfo::getNodeId).toList());
    forcedRecovery.applyPlan(new SplittableRandom(0), _ -> {});
    for (Member survivor : survivors) {
      survivor.getMachine().crash();
      cluster.startMember(survivor);
    }
  }
}
