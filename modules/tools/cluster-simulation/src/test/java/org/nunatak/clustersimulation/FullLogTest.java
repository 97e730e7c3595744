package org.nunatak.clustersimulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.nunatak.protocol.ClusterSettings;
import org.nunatak.simulatedruntime.Simulation;

final class FullLogTest {
  @Test
  void takesWritesAgainSoonAfterItsRecordsAreStored() {
    ClusterSettings defaults = ClusterSettings.DEFAULTS;
    ClusterSettings settings =
        new ClusterSettings(
            3,
            Duration.ofHours(24),
            defaults.maximumQueryAge(),
            64 << 10,
            defaults.repairDelay(),
            defaults.loadTimeout(),
            defaults.rangeByteLimit(),
            true);
    SettledCluster settled = SettledCluster.startCluster(Scenario.createLarge(1, 3, settings));
    Simulation simulation = settled.context().simulation();
    Writers writers = settled.workload().getWriters();
    Session client = settled.context().cluster().listSessions().getFirst();
    // This one commit is more than twice the limit.
    Change change = simulation.await(writers.createChange(client, 12_000, 0));
    simulation.runFor(Duration.ofSeconds(2));
    simulation.await(writers.commitChange(client, change, Readers.TIMEOUT));
    simulation.runFor(Duration.ofSeconds(2));

    CompletableFuture<Long> commit = writers.runPlainTransaction(client);
    simulation.runFor(Duration.ofSeconds(2));

    assertThat(commit).isCompleted();
  }
}
