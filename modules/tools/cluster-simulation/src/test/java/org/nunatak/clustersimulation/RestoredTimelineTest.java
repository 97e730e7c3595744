package org.nunatak.clustersimulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.nunatak.gateway.snapshot.CommitHistory;
import org.nunatak.gateway.snapshot.SnapshotService;
import org.nunatak.protocol.Timeline;
import org.nunatak.simulatedruntime.Simulation;

/** Begins the timeline of a restore under faults. */
final class RestoredTimelineTest {
  private static final long BACKUP_TIMESTAMP = 5000;

  private final SettledCluster settled = SettledCluster.startCluster(Scenario.createLarge(1, 6));
  private final Simulation simulation = settled.context().simulation();
  private final SimulatedCluster cluster = settled.context().cluster();

  @Test
  void waitsForAnIsolatedNodeAndSurvivesRestartsAndJoins() {
    simulation.getNetwork().partition(List.of(cluster.listMembers().getLast().getMachine()));
    simulation.runFor(Duration.ofSeconds(2));
    assertThatThrownBy(this::beginTimeline).hasMessageContaining("start or decommission");
    Timeline timeline = getTimeline(cluster.listSessions().getFirst());
    assertThat(timeline.isAfter(BACKUP_TIMESTAMP)).isTrue();

    simulation.getNetwork().heal();
    beginTimeline();
    assertThat(cluster.listSessions()).map(this::getTimeline).containsOnly(timeline);

    cluster.listMembers().forEach(member -> member.getMachine().crash());
    cluster.listMembers().forEach(cluster::startMember);
    cluster.addMember();
    settled.recovery().awaitSettled();
    Timeline restarted = getTimeline(cluster.listSessions().getFirst());
    assertThat(restarted.extendsTimeline(timeline)).isTrue();
    assertThat(cluster.listSessions()).hasSize(7).map(this::getTimeline).containsOnly(restarted);
  }

  @Test
  void aTimeBeforeTheRestoreNamesNoSnapshot() {
    CommitHistory history = cluster.pickSession().getNode().getGateway().getCommitHistory();
    long position =
        simulation.await(
            settled.workload().getWriters().runPlainTransaction(cluster.pickSession()));
    long epochMillis =
        simulation
            .await(history.readPage(position - 1, position))
            .entries()
            .getLast()
            .attribution()
            .epochMillis();
    cluster
        .listMembers()
        .forEach(member -> member.getMachine().shiftWallClock(Duration.ofDays(14)));
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(simulation.await(history.findSnapshot(epochMillis)))
        .isGreaterThanOrEqualTo(position);

    beginTimeline();

    assertThatThrownBy(() -> simulation.await(history.findSnapshot(epochMillis)))
        .hasMessageContaining("abandoned");
  }

  private void beginTimeline() {
    simulation.await(
        cluster
            .listSessions()
            .getFirst()
            .call(
                "restore",
                gateway ->
                    gateway
                        .requestTimestamp(SnapshotService.NO_TICKET, Readers.TIMEOUT)
                        .thenCompose(position ->
                            gateway.getTimelines().beginTimeline(BACKUP_TIMESTAMP, position))));
  }

  private Timeline getTimeline(Session session) {
    return session.getNode().getGateway().getTimelines().getTimeline();
  }
}
