package org.nunatak.clustersimulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.nunatak.gateway.context.ReadCopies;
import org.nunatak.protocol.ClusterSettings;
import org.nunatak.simulatedruntime.Simulation;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.Key;

/** A read copy queues the log while its memtable is full. */
final class CopyFlushTest {
  /** The time for which a stage waits for a copy. */
  private static final Duration APPLY_TIMEOUT = Duration.ofMillis(500);

  @Test
  void aCopyAppliesItsQueueAfterAFlushWithoutAFurtherRecord() {
    SettledCluster settled =
        SettledCluster.startCluster(Scenario.createLarge(1, 4, ClusterSettings.DEFAULTS));
    Simulation simulation = settled.context().simulation();
    Writers writers = settled.workload().getWriters();
    List<Session> sessions = settled.context().cluster().listSessions();
    Session client = sessions.getFirst();
    List<ReadCopies> copies =
        sessions.stream().map(session -> session.getNode().getGateway().getReadCopies()).toList();
    simulation.await(writers.runPlainTransaction(client));
    for (ReadCopies nodeCopies : copies) {
      for (int count = 0; count < 1000; count++) {
        nodeCopies.recordLookup(IndexOrder.values()[count % 3], Key.MIN);
      }
    }
    simulation.runFor(Duration.ofSeconds(10));
    assertThat(copies).anyMatch(nodeCopies -> nodeCopies.getStatistics().statementBytes() > 0);

    for (int round = 0; round < 5; round++) {
      Change largeChange = simulation.await(writers.createChange(client, 3000, 0));
      Change smallChange = simulation.await(writers.createChange(client, 1, 0));
      simulation.await(writers.commitChange(client, largeChange, Readers.TIMEOUT));
      long timestamp = simulation.await(writers.commitChange(client, smallChange, Readers.TIMEOUT));
      List<CompletableFuture<Void>> applications =
          copies.stream().map(nodeCopies -> nodeCopies.waitForApplied(timestamp)).toList();
      simulation.runFor(APPLY_TIMEOUT);
      assertThat(applications).allMatch(CompletableFuture::isDone);
    }
  }
}
