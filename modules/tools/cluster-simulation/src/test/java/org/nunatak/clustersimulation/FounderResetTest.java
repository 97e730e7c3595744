package org.nunatak.clustersimulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.nunatak.gateway.commit.Transaction;
import org.nunatak.protocol.ClusterSettings;
import org.nunatak.simulatedruntime.Simulation;

/** A founder loses its write-ahead log, and the retained log starts while it was the only node. */
final class FounderResetTest {
  private static final ClusterSettings DEFAULTS = ClusterSettings.DEFAULTS;
  private static final long LOG_BYTE_LIMIT = 1 << 20;
  private static final ClusterSettings SETTINGS =
      new ClusterSettings(
          3,
          DEFAULTS.retention(),
          DEFAULTS.maximumQueryAge(),
          LOG_BYTE_LIMIT,
          DEFAULTS.repairDelay(),
          DEFAULTS.loadTimeout(),
          DEFAULTS.rangeByteLimit(),
          true);

  private final SettledCluster settled =
      SettledCluster.startCluster(Scenario.createLarge(1, 1, SETTINGS));
  private final Simulation simulation = settled.context().simulation();
  private final SimulatedCluster cluster = settled.context().cluster();
  private final Member founder = cluster.listMembers().getFirst();

  @BeforeEach
  void releaseLogAfterCheckpoint() {
    commitChanges(10);
    simulation.await(founder.getSession().getNode().prepareShutdown());
    cluster.startMember(founder);
    settled.recovery().awaitSettled();
    commitChanges(60);
  }

  @Test
  void copiesTheReleasedCommitsFromNodesThatJoinedLater() {
    long nodeId = founder.getNodeId();
    cluster.addMember();
    cluster.addMember();
    simulation.runFor(Duration.ofSeconds(10));
    settled.recovery().awaitSettled();

    restartWithoutWriteAheadLog();

    assertThat(founder.getNodeId()).isEqualTo(nodeId);
  }

  @Test
  void haltsIfItHasTheOnlyCopy() {
    assertThatThrownBy(this::restartWithoutWriteAheadLog)
        .hasStackTraceContaining("the files of this node end at position");
  }

  /** The user name gives each log entry its size, because terms would cause a checkpoint. */
  private void commitChanges(int commitCount) {
    String user = "u".repeat(32 << 10);
    Session client = founder.getSession();
    for (int count = 0; count < commitCount; count++) {
      Change change = simulation.await(settled.workload().getWriters().createChange(client, 1, 0));
      settled.context().history().registerCommit(change);
      Transaction transaction =
          new Transaction(null, user, 0, Quads.flatten(change.adds()), new long[0], change.terms());
      simulation.await(
          client.call("commit", gateway -> gateway.commit(transaction, Readers.TIMEOUT)));
      simulation.runFor(Duration.ofMillis(100));
    }
  }

  private void restartWithoutWriteAheadLog() {
    founder.getMachine().kill();
    founder.markCorrupt();
    founder.getMachine().getDisk().getFileSizes().keySet().stream()
        .filter(path -> path.endsWith(".wal"))
        .forEach(founder.getMachine().getDisk()::deletePath);
    cluster.startMember(founder);
    settled.recovery().checkRecovery();
  }
}
