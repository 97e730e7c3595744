package org.nunatak.clustersimulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.nunatak.gateway.bulk.BulkCommits;
import org.nunatak.protocol.ClusterSettings;
import org.nunatak.replica.ReplicaMethods;
import org.nunatak.simulatedruntime.Simulation;

/** One of three replicas answers heartbeats, but is late in a step of a load's publication. */
final class StragglingReplicaTest {
  private final SettledCluster settled =
      SettledCluster.startCluster(Scenario.createLarge(1, 3, ClusterSettings.DEFAULTS));
  private final Simulation simulation = settled.context().simulation();
  private final Loaders loaders = settled.workload().getLoaders();
  private final List<Session> sessions = settled.context().cluster().listSessions();

  @Test
  void aLoadIsPublishedWithoutAReplicaThatDoesNotFinishItsSeal() {
    delaySeal(sessions.getLast(), Duration.ofSeconds(9));
    assertThat(measurePublication()).isLessThan(Duration.ofSeconds(4));
    settled.recovery().checkRecovery();
  }

  @Test
  void aLoadWaitsForAReplicaThatIsSlightlyLate() {
    delaySeal(sessions.getLast(), Duration.ofSeconds(1));
    assertThat(measurePublication()).isBetween(Duration.ofSeconds(1), Duration.ofSeconds(2));
  }

  @Test
  void aLoadWaitsForAMajority() {
    delaySeal(sessions.get(1), Duration.ofSeconds(8));
    delaySeal(sessions.get(2), Duration.ofSeconds(8));
    assertThat(measurePublication()).isBetween(Duration.ofSeconds(8), Duration.ofSeconds(9));
  }

  private void delaySeal(Session replica, Duration delay) {
    replica
        .getTransport()
        .setResponseDelay(ReplicaMethods.SEAL_LOAD.name(), () -> settled.context().delay(delay));
  }

  private Duration measurePublication() {
    Session client = sessions.getFirst();
    Change change = simulation.await(settled.workload().getWriters().createChange(client, 40, 0));
    Loaders.Load load = simulation.await(loaders.beginLoad(client, change));
    List<BulkCommits.Receipt> receipts =
        simulation.await(loaders.stageChange(client, load.loadId(), change));
    settled.context().history().registerLoad(load.loadId(), change);
    long startNanos = simulation.getNanoTime();
    simulation.await(load.commit().publishLoad(receipts, null, null, "loader"));
    return Duration.ofNanos(simulation.getNanoTime() - startNanos);
  }
}
