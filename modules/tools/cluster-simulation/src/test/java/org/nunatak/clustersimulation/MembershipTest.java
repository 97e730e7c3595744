package org.nunatak.clustersimulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nunatak.protocol.ClusterStatus;
import org.nunatak.simulatedruntime.SimulatedDisk;
import org.nunatak.simulatedruntime.Simulation;

/** Empties, replaces and decommissions nodes in simulated time. */
final class MembershipTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  private Simulation simulation;
  private SimulatedCluster cluster;
  private Workload workload;
  private Recovery recovery;
  private List<Member> members;
  private long clusterId;

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void anEmptiedFounderJoinsItsCluster(int seedCount) {
    startCluster(3);
    cluster.setSeedCount(seedCount);

    cluster.startWipedMember(members.getFirst());

    checkSingleCluster();
  }

  @Test
  void anEmptiedFounderJoinsAClusterThatHasRemovedIt() {
    startCluster(4);
    Member founder = members.getFirst();
    founder.getMachine().crash();
    waitForRemoval(founder);
    cluster.setSeedCount(0);

    cluster.startWipedMember(founder);

    checkSingleCluster();
  }

  @Test
  void anEmptiedFounderJoinsAClusterThatHasNoLeader() {
    startCluster(3);
    members.getLast().getMachine().crash();
    cluster.setSeedCount(0);

    cluster.startWipedMember(members.getFirst());
    simulation.runFor(Duration.ofSeconds(10));
    cluster.setSeedCount(1);
    cluster.startMember(members.getLast());

    checkSingleCluster();
  }

  @Test
  void emptiedSeedsJoinTheRemainingNodes() {
    startCluster(7);
    cluster.setSeedCount(3);

    members.subList(0, 3).forEach(cluster::startWipedMember);
    simulation.runFor(Duration.ofSeconds(10));

    assertThat(cluster.listSessions())
        .hasSize(7)
        .allMatch(session -> session.getNode().getGateway().getClusterId() == clusterId);
  }

  @Test
  void aFounderThatMissedItsClusterHaltsOnContact() {
    startCluster(3);
    List<Throwable> haltCauses = new ArrayList<>();
    cluster.setHaltListener((_, cause) -> haltCauses.add(cause));
    Member founder = members.getFirst();
    simulation.getNetwork().partition(List.of(founder.getMachine()));
    cluster.setSeedCount(0);
    cluster.setStandalone(true);
    cluster.startWipedMember(founder);
    simulation.runFor(Duration.ofSeconds(5));

    simulation.getNetwork().heal();
    simulation.runFor(Duration.ofSeconds(2));

    assertThat(haltCauses).singleElement().asString().contains("is the only member of cluster");
    assertThat(founder.getSession()).isNull();
  }

  @Test
  void aNodeJoinsThroughTheEndOfALongJoinList() {
    startCluster(3);
    cluster.setAbsentSeedCount(40);

    cluster.addMember();

    assertThat(recovery.awaitSettled().nodes()).hasSize(4);
  }

  /** The voters change just after the emptied node has begun to copy the log. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void twoNodesServeWheneverTheEmptiedThirdFails(boolean isDelayFromLogCopy) {
    for (int delayMillis = 0; delayMillis < 2000; delayMillis += 100) {
      startCluster(3);
      cluster.startWipedMember(members.getLast());
      if (isDelayFromLogCopy) {
        SimulatedDisk disk = members.getLast().getMachine().getDisk();
        simulation.runUntil(
            () ->
                disk.getFileSizes().keySet().stream()
                    .anyMatch(path -> path.contains("/log/segment")),
            TIMEOUT);
      }
      simulation.runFor(Duration.ofMillis(isDelayFromLogCopy ? delayMillis / 5 : delayMillis));
      members.getLast().getMachine().crash();
      simulation.runFor(Duration.ofSeconds(5));

      simulation.await(workload.getWriters().runPlainTransaction(members.getFirst().getSession()));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"pause", "crash", "damage"})
  void aNodeThatWasDecommissionedWhileUnreachableExits(String fault) {
    startCluster(4);
    Member leaving = members.getLast();
    Duration downtime = Duration.ofSeconds(30);
    if (fault.equals("pause")) {
      leaving.getMachine().pause(downtime);
    } else {
      leaving.getMachine().crash();
    }
    if (fault.equals("damage")) {
      leaving.getMachine().getDisk().corruptByte("identity", 20);
    }
    simulation.runFor(Duration.ofSeconds(2));
    simulation.await(members.getFirst().getSession().getNode().decommission(leaving.getNodeId()));
    // The record of the decommission outlives the retained log.
    simulation.runFor(downtime);
    cluster.startMember(members.get(0));
    cluster.startMember(members.get(1));

    if (!fault.equals("pause")) {
      cluster.startMember(leaving);
    }
    simulation.runUntil(leaving::isRetired, TIMEOUT);

    assertThat(recovery.awaitSettled().nodes()).hasSize(3);
  }

  @Test
  void aDeadNodeIsReplacedAlthoughNoLeaderLastsForTheRepairDelay() {
    startCluster(6);
    Member dead = members.getFirst();
    assertThat(getStatus().metadata().ranges())
        .anyMatch(range -> range.voters().contains(dead.getNodeId()));
    dead.getMachine().crash();
    for (int count = 0; count < 12; count++) {
      simulation.runFor(Duration.ofSeconds(3));
      cluster.startMember(cluster.findMember(getStatus().leaderId()));
    }
    simulation.runFor(Duration.ofSeconds(3));

    assertThat(getStatus().metadata().ranges())
        .noneMatch(range -> range.voters().contains(dead.getNodeId()));
  }

  private ClusterStatus getStatus() {
    return simulation.await(cluster.requestStatus()).orElseThrow();
  }

  private void startCluster(int nodeCount) {
    SettledCluster settled = SettledCluster.startCluster(Scenario.createLarge(1, nodeCount));
    RunContext context = settled.context();
    simulation = context.simulation();
    cluster = context.cluster();
    workload = settled.workload();
    recovery = settled.recovery();
    members = cluster.listMembers();
    Session session = members.getFirst().getSession();
    clusterId = session.getNode().getGateway().getClusterId();
    simulation.await(workload.getWriters().runPlainTransaction(session));
  }

  private void waitForRemoval(Member member) {
    for (int attempt = 0; attempt < TIMEOUT.toSeconds(); attempt++) {
      simulation.runFor(Duration.ofSeconds(1));
      ClusterStatus status = simulation.await(cluster.requestStatus()).orElse(null);
      if (status != null && status.nodes().size() < members.size()) {
        return;
      }
    }
    throw new AssertionError(member + " was not removed within " + TIMEOUT);
  }

  private void checkSingleCluster() {
    assertThat(recovery.awaitSettled().nodes()).hasSameSizeAs(members);
    assertThat(cluster.listSessions())
        .allMatch(session -> session.getNode().getGateway().getClusterId() == clusterId);
    recovery.checkRecovery();
  }
}
