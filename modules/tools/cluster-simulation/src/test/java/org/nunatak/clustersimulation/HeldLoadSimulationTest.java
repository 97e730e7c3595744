package org.nunatak.clustersimulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.nunatak.protocol.ClusterSettings;
import org.nunatak.protocol.LeaderMethods;
import org.nunatak.runtime.StoreException;
import org.nunatak.simulatedruntime.SimulatedNode;
import org.nunatak.simulatedruntime.Simulation;

class HeldLoadSimulationTest {
  private final SettledCluster settled =
      SettledCluster.startCluster(Scenario.createLarge(1, 3, ClusterSettings.DEFAULTS));
  private final Simulation simulation = settled.context().simulation();
  private final SimulatedCluster cluster = settled.context().cluster();
  private final TruthfulHolds holds = settled.workload().getHolds();

  @Test
  void outlastsALateAbortOfItsLoaderAndAPowerLoss() {
    Loaders.Load load = holdLoad(Duration.ofMinutes(10));
    StoreException cause =
        new StoreException(StoreException.Code.CANCELLED, "the loader has stopped");

    long outcome =
        simulation.await(
            load.session()
                .call(
                    "abort",
                    gateway ->
                        gateway.getBulkCommits().resumeLoad(load.loadId()).abortLoad(cause)));
    assertThat(outcome).isEqualTo(LeaderMethods.LOAD_HELD);
    cluster.listMembers().forEach(member -> member.getMachine().crash());
    for (Member member : cluster.listMembers()) {
      SimulatedNode machine = member.getMachine();
      long epochMillis = machine.getEnvironment().getEpochMillis();
      cluster.startMember(member);
      // A restart draws a new wall clock, which would expire the hold.
      machine.shiftWallClock(
          Duration.ofMillis(epochMillis - machine.getEnvironment().getEpochMillis()));
    }
    simulation.runFor(ClusterSettings.DEFAULTS.loadTimeout().multipliedBy(2));

    simulation.await(holds.checkPreviews(load));
    assertThat(settled.context().recorder().getCounts()).containsKey("previews checked");
    assertThat(simulation.await(holds.publishLoad(load))).isGreaterThan(load.loadId());
    settled.recovery().checkRecovery();
  }

  @Test
  void staysHeldUntilAMajorityOfItsSealsAnswers() {
    Member sealless = findFollower(0);
    sealless.getMachine().crash();
    simulation.runFor(Duration.ofSeconds(2));
    Loaders.Load load = holdLoad(Duration.ofMinutes(10));
    cluster.startMember(sealless);
    simulation.runFor(Duration.ofSeconds(5));
    simulation.await(holds.checkPreviews(load));
    Member sealed = findFollower(1);
    sealed.getMachine().crash();
    simulation.runFor(Duration.ofSeconds(2));

    assertThatThrownBy(() -> simulation.await(holds.publishLoad(load)))
        .hasMessageContaining("no majority of the replicas");

    cluster.startMember(sealed);
    simulation.runFor(Duration.ofSeconds(5));
    assertThat(simulation.await(holds.publishLoad(load))).isGreaterThan(load.loadId());
    settled.recovery().checkRecovery();
  }

  @Test
  void expiresOnTimeDespiteAChangeOfTheLeader() {
    Loaders.Load load = holdLoad(Duration.ofSeconds(30));
    simulation.runFor(Duration.ofSeconds(20));
    Member follower = findFollower(0);
    cluster.findMember(settled.status().leaderId()).getMachine().crash();

    simulation.runFor(Duration.ofSeconds(5));
    assertThat(
            follower
                .getSession()
                .getNode()
                .getGateway()
                .getClusterState()
                .isLoadOpen(load.loadId()))
        .isTrue();
    simulation.runFor(Duration.ofSeconds(7));
    assertThat(
            follower
                .getSession()
                .getNode()
                .getGateway()
                .getClusterState()
                .isLoadOpen(load.loadId()))
        .isFalse();
  }

  private Loaders.Load holdLoad(Duration duration) {
    return simulation.await(
        holds.holdLoad(cluster.findMember(settled.status().leaderId()).getSession(), duration));
  }

  private Member findFollower(int index) {
    return cluster.listMembers().stream()
        .filter(member -> member.getNodeId() != settled.status().leaderId())
        .toList()
        .get(index);
  }
}
