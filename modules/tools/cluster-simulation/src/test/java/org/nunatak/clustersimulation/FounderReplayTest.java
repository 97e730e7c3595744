package org.nunatak.clustersimulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nunatak.protocol.ClusterSettings;
import org.nunatak.simulatedruntime.Simulation;

/** A founder that has lost its store replays the log of the time when it was the only node. */
final class FounderReplayTest {
  private static final int MEMTABLE_BYTES = 16 << 10;

  private final SettledCluster settled =
      SettledCluster.startCluster(
          new Scenario(
              1,
              1,
              2,
              3,
              ClusterSettings.DEFAULTS,
              MEMTABLE_BYTES,
              Duration.ZERO,
              Duration.ofSeconds(1),
              Duration.ofMillis(20),
              Duration.ofSeconds(1),
              true,
              true,
              false));
  private final Simulation simulation = settled.context().simulation();
  private final SimulatedCluster cluster = settled.context().cluster();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void copiesItsLostLoadFromNodesThatJoinedLater(boolean restartsDuringReplay) {
    Member founder = cluster.listMembers().getFirst();
    long nodeId = founder.getNodeId();
    simulation.await(settled.workload().getLoaders().runLoad(founder.getSession(), 100, true));
    for (int count = 0; count < 4000; count++) {
      simulation.await(settled.workload().getWriters().runPlainTransaction(founder.getSession()));
    }
    cluster.addMember();
    cluster.addMember();
    simulation.runFor(Duration.ofSeconds(10));
    settled.recovery().awaitSettled();

    founder.getMachine().kill();
    founder.markCorrupt();
    founder.getMachine().getDisk().corruptByte(founder.getStorePath() + "/statements/manifest", 30);
    cluster.startMember(founder);
    if (restartsDuringReplay) {
      simulation.runUntil(() -> founder.getSession() != null, Duration.ofSeconds(10));
      founder
          .getSession()
          .getTransport()
          .setCallDelay("replica.listIntactSpans", CompletableFuture::new);
      simulation.runFor(Duration.ofSeconds(5));
      founder.getMachine().kill();
      cluster.startMember(founder);
    }

    settled.recovery().checkRecovery();
    assertThat(founder.getNodeId()).isEqualTo(nodeId);
  }
}
