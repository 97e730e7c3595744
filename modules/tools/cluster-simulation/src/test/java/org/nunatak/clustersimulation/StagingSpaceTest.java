package org.nunatak.clustersimulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.nunatak.protocol.ClusterSettings;
import org.nunatak.runtime.DerivedSpace;
import org.nunatak.simulatedruntime.SimulatedDisk;
import org.nunatak.simulatedruntime.Simulation;
import org.nunatak.storage.key.Key;

final class StagingSpaceTest {
  private static final int FREE_BYTES = 1 << 20;

  private final SettledCluster settled =
      SettledCluster.startCluster(Scenario.createLarge(1, 3, ClusterSettings.DEFAULTS));
  private final List<Member> members = settled.context().cluster().listMembers();

  @Test
  void aLoadThatCannotFitIsRefusedBeforeItFillsTheDisks() {
    stageUntilRefused();

    for (Member member : members) {
      assertThat(member.getMachine().isRunning()).isTrue();
      assertThat(member.getMachine().getDisk().getUsableBytes()).isGreaterThan(1 << 19);
    }
  }

  @Test
  void aLoadCountsOnTheSpaceOfDerivedData() {
    for (Member member : members) {
      member
          .getSession()
          .getNode()
          .getGateway()
          .getDerivedSpace()
          .updateLimit(DerivedSpace.Kind.TEXT_INDEX, FREE_BYTES);
    }

    stageUntilRefused();

    for (Member member : members) {
      assertThat(member.getMachine().getDisk().getUsableBytes())
          .isBetween(FREE_BYTES * 2L / 5, FREE_BYTES * 3L / 5);
    }
  }

  private void stageUntilRefused() {
    Simulation simulation = settled.context().simulation();
    Session session = members.getFirst().getSession();
    Loaders loaders = settled.workload().getLoaders();
    List<Key> quads =
        Stream.generate(() -> simulation.getRandom().nextLong(1, 1L << 50))
            .limit(5_000)
            .map(id -> new Key(id, 1, id, 0))
            .toList();
    Change change = new Change(0, quads, List.of());
    long loadId = simulation.await(loaders.beginLoad(session, change)).loadId();
    for (Member member : members) {
      SimulatedDisk disk = member.getMachine().getDisk();
      disk.setCapacityBytes(disk.getUsedBytes() + FREE_BYTES);
    }

    assertThatThrownBy(
            () -> {
              for (int count = 0; count < 20; count++) {
                simulation.await(loaders.stageChange(session, loadId, change));
              }
            })
        .hasMessageContaining("merging the staged loads needs");
  }
}
