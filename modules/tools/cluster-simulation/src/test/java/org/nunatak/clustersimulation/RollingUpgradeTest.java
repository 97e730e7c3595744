package org.nunatak.clustersimulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nunatak.node.UpgradeCoordinator;
import org.nunatak.node.UpgradeStatus;
import org.nunatak.node.UpgradeStatus.Phase;
import org.nunatak.protocol.LeaderMethods;
import org.nunatak.runtime.ProgramVersion;
import org.nunatak.simulatedruntime.Simulation;

/** Nodes that claim different version ranges. Real builds run in {@code tests/rolling-upgrade}. */
final class RollingUpgradeTest {
  private static final ProgramVersion OLD_PROGRAM = ProgramVersion.CURRENT;
  private static final int OLD_VERSION = OLD_PROGRAM.newestClusterVersion();
  private static final int NEW_VERSION = OLD_VERSION + 1;
  private static final ProgramVersion NEW_PROGRAM =
      new ProgramVersion("next", OLD_VERSION, NEW_VERSION);
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  private final List<Throwable> haltCauses = new ArrayList<>();
  private SettledCluster settled;
  private SimulatedCluster cluster;
  private Simulation simulation;
  private List<Member> members;

  @BeforeEach
  void startCluster() {
    settled =
        SettledCluster.startCluster(Scenario.createLarge(1, 4, SettledCluster.createSettings(3)));
    simulation = settled.context().simulation();
    cluster = settled.context().cluster();
    members = cluster.listMembers();
    cluster.setHaltListener((_, cause) -> haltCauses.add(cause));
  }

  @Test
  void rollsBackAfterARefusedFinalization() {
    restartMembers(members.subList(0, 3), NEW_PROGRAM);
    assertStatus(Phase.MIXED, OLD_VERSION);
    assertFinalizationRefused("is not upgraded");
    restartMembers(members.subList(3, 4), NEW_PROGRAM);
    assertStatus(Phase.READY, OLD_VERSION);
    members.getLast().getMachine().crash();
    assertFinalizationRefused("does not answer");

    restartMembers(members.reversed(), OLD_PROGRAM);

    assertStatus(Phase.CURRENT, OLD_VERSION);
    assertThat(haltCauses).isEmpty();
  }

  @Test
  void thePreviousReleaseNeitherStartsNorJoinsAfterTheFinalization() {
    restartMembers(members, NEW_PROGRAM);
    assertThat(simulation.await(getUpgrades().finalizeUpgrade())).isEqualTo(NEW_VERSION);
    assertRollbackRefused(members.getLast());

    Member added = cluster.addMember();
    simulation.runFor(TIMEOUT);
    assertThat(simulation.await(getUpgrades().fetchStatus()).members()).hasSize(4);

    restartMembers(List.of(added), NEW_PROGRAM);
    assertStatus(Phase.CURRENT, NEW_VERSION);
    assertRollbackRefused(added);
  }

  @Test
  void aNodeThatSkipsAVersionIsRefusedAndActivatesNothing() {
    restartMembers(members, NEW_PROGRAM);
    Member added = cluster.addMember();
    added.getMachine().setProgram(new ProgramVersion("later", NEW_VERSION, NEW_VERSION + 1));
    cluster.startMember(added);

    assertHalt("cannot join: the cluster has version " + OLD_VERSION);
    cluster.retireMember(added);
    assertStatus(Phase.READY, OLD_VERSION);
  }

  @Test
  void aFullStopActivatesTheOldestVersionOfALaterRelease() {
    members.forEach(member -> member.getMachine().crash());
    for (Member member : members) {
      member.getMachine().setProgram(new ProgramVersion("later", NEW_VERSION, NEW_VERSION + 1));
      cluster.startMember(member);
    }
    settled.recovery().awaitSettled();
    simulation.await(
        settled.workload().getWriters().runPlainTransaction(members.getLast().getSession()));

    assertStatus(Phase.READY, NEW_VERSION);
    assertRollbackRefused(members.getLast());
  }

  @Test
  void aDirectoryThatALaterReleaseHasOpenedNeedsItsOldestVersion() {
    members.forEach(member -> member.getMachine().crash());
    Member member = members.getLast();
    member.getMachine().setProgram(new ProgramVersion("later", NEW_VERSION, NEW_VERSION + 1));
    cluster.startMember(member);
    simulation.runFor(Duration.ofSeconds(1));

    member.getMachine().crash();
    member.getMachine().setProgram(OLD_PROGRAM);
    cluster.startMember(member);

    assertHalt("needs cluster version " + NEW_VERSION);
  }

  @Test
  void anOldNodeThatJoinsDuringTheFinalizationPreventsIt() {
    restartMembers(members, NEW_PROGRAM);
    CompletableFuture<Void> delay = new CompletableFuture<>();
    members
        .getFirst()
        .getSession()
        .getTransport()
        .setCallDelay(LeaderMethods.SET_CLUSTER_VERSION.rpcMethod().name(), () -> delay);
    CompletableFuture<Integer> finalization = getUpgrades().finalizeUpgrade();
    simulation.runFor(Duration.ofMillis(200));
    Member added = cluster.addMember();
    simulation.runUntil(
        () -> added.getSession() != null && added.getSession().getNode().isReady(), TIMEOUT);
    delay.complete(null);

    assertThatThrownBy(() -> simulation.await(finalization))
        .hasMessageContaining("has not confirmed");
    assertStatus(Phase.FINALIZING, OLD_VERSION);
    restartMembers(List.of(added), NEW_PROGRAM);
    simulation.await(getUpgrades().finalizeUpgrade());
    assertStatus(Phase.CURRENT, NEW_VERSION);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 8, 10, 14, 50})
  void aFinalizationCanBeRepeatedAfterAPowerLoss(int delayMillis) {
    restartMembers(members, NEW_PROGRAM);
    CompletableFuture<Integer> finalization = getUpgrades().finalizeUpgrade();
    simulation.runFor(Duration.ofMillis(delayMillis));
    members.forEach(member -> member.getMachine().crash());
    members.forEach(cluster::startMember);
    settled.recovery().awaitSettled();
    if (finalization.isDone()) {
      assertStatus(Phase.CURRENT, NEW_VERSION);
    }

    simulation.await(getUpgrades().finalizeUpgrade());

    assertStatus(Phase.CURRENT, NEW_VERSION);
    assertThat(haltCauses).isEmpty();
  }

  @Test
  void aDeletedVersionFileIsRestored() {
    restartMembers(members, NEW_PROGRAM);
    simulation.await(getUpgrades().finalizeUpgrade());
    members.getLast().getMachine().kill();
    members.getLast().getMachine().getDisk().delete("cluster-version");

    restartMembers(List.of(members.getLast()), NEW_PROGRAM);

    assertRollbackRefused(members.getLast());
  }

  private UpgradeCoordinator getUpgrades() {
    return members.getFirst().getSession().getNode().getUpgrades();
  }

  private void restartMembers(List<Member> restarted, ProgramVersion program) {
    for (Member member : restarted) {
      member.getMachine().setProgram(program);
      cluster.startMember(member);
      settled.recovery().awaitSettled();
      simulation.await(settled.workload().getWriters().runPlainTransaction(member.getSession()));
    }
  }

  private void assertStatus(Phase expectedPhase, int expectedVersion) {
    UpgradeStatus status = simulation.await(getUpgrades().fetchStatus());
    assertThat(status.getPhase()).isEqualTo(expectedPhase);
    assertThat(status.clusterVersion()).isEqualTo(expectedVersion);
    assertThat(cluster.listMembers())
        .extracting(
            member -> member.getMachine().getTransport().getClusterVersion().getActiveVersion())
        .containsOnly(expectedVersion);
  }

  private void assertFinalizationRefused(String expectedReason) {
    assertThatThrownBy(() -> simulation.await(getUpgrades().finalizeUpgrade()))
        .hasMessageContainingAll(expectedReason, "Nothing was changed");
  }

  private void assertRollbackRefused(Member member) {
    member.getMachine().crash();
    member.getMachine().setProgram(OLD_PROGRAM);
    cluster.startMember(member);
    assertHalt("a finalized upgrade cannot be rolled back");
    restartMembers(List.of(member), NEW_PROGRAM);
  }

  private void assertHalt(String expectedMessage) {
    simulation.runUntil(() -> !haltCauses.isEmpty(), TIMEOUT);
    assertThat(haltCauses.removeFirst()).hasMessageContaining(expectedMessage);
  }
}
