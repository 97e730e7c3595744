package org.nunatak.clustersimulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.nunatak.gateway.snapshot.NamedSnapshotService;
import org.nunatak.protocol.NamedSnapshot;
import org.nunatak.simulatedruntime.Simulation;

final class RepeatedNameTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  private final SettledCluster settled = SettledCluster.startCluster(Scenario.createLarge(1, 3));
  private final Simulation simulation = settled.context().simulation();
  private final SimulatedCluster cluster = settled.context().cluster();

  @Test
  void aRepeatedCreationDoesNotUndoADrop() {
    long position =
        simulation.await(
            settled.workload().getWriters().runPlainTransaction(cluster.pickSession()));
    NamedSnapshot dropped = new NamedSnapshot("release", position, 1);
    simulation.await(getService().createSnapshot(dropped, TIMEOUT));
    simulation.await(getService().dropSnapshot(dropped, TIMEOUT));
    cluster.listMembers().forEach(member -> member.getMachine().crash());
    cluster.listMembers().forEach(cluster::startMember);
    settled.recovery().awaitSettled();

    simulation.await(getService().createSnapshot(dropped, TIMEOUT));
    assertThat(simulation.await(getService().listSnapshots(TIMEOUT))).isEmpty();

    NamedSnapshot later = new NamedSnapshot("release", position, 2);
    simulation.await(getService().createSnapshot(later, TIMEOUT));
    assertThat(simulation.await(getService().listSnapshots(TIMEOUT))).containsExactly(later);
  }

  private NamedSnapshotService getService() {
    return cluster.pickSession().getNode().getGateway().getNamedSnapshots();
  }
}
