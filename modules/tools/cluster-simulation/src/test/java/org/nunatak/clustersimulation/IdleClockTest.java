package org.nunatak.clustersimulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nunatak.gateway.snapshot.CommitHistory;
import org.nunatak.protocol.ClusterSettings;
import org.nunatak.simulatedruntime.Simulation;

/** The log's times on a cluster without commits, whose checkpoints are 90 minutes apart. */
final class IdleClockTest {
  @ParameterizedTest
  @ValueSource(ints = {70, 200})
  void aNewLeaderRecordsNoJumpOverTheIdlePeriod(int idleSeconds) {
    SettledCluster settled =
        SettledCluster.startCluster(Scenario.createLarge(1, 1, createSettings()));
    Simulation simulation = settled.context().simulation();
    SimulatedCluster cluster = settled.context().cluster();
    Member member = cluster.listMembers().getFirst();
    commitChange(settled, member);
    simulation.runFor(Duration.ofSeconds(idleSeconds));

    long restartMillis = member.getMachine().getEnvironment().getEpochMillis();
    cluster.startMember(member);
    // A restart gives the simulated wall clock another offset.
    member
        .getMachine()
        .shiftWallClock(
            Duration.ofMillis(
                restartMillis - member.getMachine().getEnvironment().getEpochMillis()));
    simulation.runFor(Duration.ofSeconds(10));

    commitChange(settled, member);
    long timestamp = settled.checkers().monotonicSnapshots().getHighestTimestamp();
    CommitHistory history = member.getSession().getNode().getGateway().getCommitHistory();
    assertThat(simulation.await(history.readPage(0, timestamp)).jumps()).isEmpty();
  }

  private static void commitChange(SettledCluster settled, Member member) {
    settled
        .context()
        .simulation()
        .await(settled.workload().getWriters().runPlainTransaction(member.getSession()));
  }

  private static ClusterSettings createSettings() {
    ClusterSettings defaults = ClusterSettings.DEFAULTS;
    return new ClusterSettings(
        1,
        Duration.ofHours(24),
        defaults.maximumQueryAge(),
        defaults.logByteLimit(),
        defaults.repairDelay(),
        defaults.loadTimeout(),
        defaults.rangeByteLimit(),
        defaults.isBalancingEnabled());
  }
}
