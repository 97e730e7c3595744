package org.nunatak.clustersimulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nunatak.gateway.context.ReadCopies;
import org.nunatak.protocol.ClusterSettings;
import org.nunatak.simulatedruntime.SimulatedDisk;
import org.nunatak.simulatedruntime.Simulation;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.Key;

final class CopyBudgetTest {
  private static final long COPY_BYTE_LIMIT = 32 << 10;

  @ParameterizedTest
  @ValueSource(ints = {0, 300})
  void commitsAndLoadsDoNotTakeTheReadCopiesPastTheirLimit(int commitCount) {
    ClusterSettings defaults = ClusterSettings.DEFAULTS;
    ClusterSettings settings =
        new ClusterSettings(
            3,
            defaults.retention(),
            defaults.maximumQueryAge(),
            defaults.logByteLimit(),
            defaults.repairDelay(),
            defaults.loadTimeout(),
            defaults.rangeByteLimit(),
            true,
            COPY_BYTE_LIMIT,
            0,
            defaults.relayThreshold(),
            defaults.directRoundSize());
    SettledCluster settled = SettledCluster.startCluster(Scenario.createLarge(1, 6, settings));
    RunContext context = settled.context();
    Simulation simulation = context.simulation();
    Writers writers = settled.workload().getWriters();
    Loaders loaders = new Loaders(context, writers);
    List<Session> sessions = context.cluster().listSessions();
    Session client = sessions.getFirst();
    simulation.await(writers.runPlainTransaction(client));
    sessions.forEach(CopyBudgetTest::recordLookups);
    simulation.runFor(Duration.ofSeconds(10));
    assertThat(measureLargestCopies(sessions)).isPositive();

    for (int count = 0; count < commitCount; count++) {
      simulation.await(
          writers
              .createChange(client, 20, 0)
              .thenCompose(added -> writers.commitChange(client, added, Readers.TIMEOUT)));
      simulation.runFor(Duration.ofMillis(100));
      assertThat(measureLargestCopies(sessions)).isLessThanOrEqualTo(COPY_BYTE_LIMIT);
    }

    Change change = simulation.await(writers.createChange(client, 10_000, 0));
    CompletableFuture<Void> publication = startLoad(loaders, client, change);
    for (int step = 0; step < 150; step++) {
      simulation.runFor(Duration.ofMillis(100));
      assertThat(measureLargestCopies(sessions)).isLessThanOrEqualTo(COPY_BYTE_LIMIT);
    }
    assertThat(publication).isCompleted();
  }

  @Test
  void aNodeWithoutReplicasCreatesAndCompactsCopiesOnASmallDisk() {
    RunContext context =
        RunContext.create(Scenario.createLarge(1, 5, ClusterSettings.DEFAULTS), _ -> {});
    Simulation simulation = context.simulation();
    Checkers checkers = Checkers.start(context);
    context.cluster().start();
    Member member = context.cluster().listMembers().getLast();
    SimulatedDisk disk = member.getMachine().getDisk();
    disk.setCapacityBytes(24 << 20);
    simulation.runFor(Duration.ofSeconds(30));
    Session session = member.getSession();
    Writers writers = new Workload(context, checkers).getWriters();

    Loaders loaders = new Loaders(context, writers);
    simulation.await(writers.runPlainTransaction(session));

    for (int count = 0; count < 12; count++) {
      recordLookups(session);
      simulation.runFor(Duration.ofSeconds(3));
      simulation.await(
          startLoad(loaders, session, simulation.await(writers.createChange(session, 200, 0))));
    }
    simulation.runFor(Duration.ofSeconds(15));

    // An idle store merges the segments of each index order into one.
    assertThat(disk.getFileSizes().keySet())
        .filteredOn(name -> name.startsWith("read-copies/") && name.endsWith(".segment"))
        .hasSizeBetween(1, IndexOrder.values().length);
  }

  private static CompletableFuture<Void> startLoad(Loaders loaders, Session client, Change change) {
    return loaders
        .beginLoad(client, change)
        .thenCompose(load ->
            loaders
                .stageChange(client, load.loadId(), change)
                .thenCompose(receipts -> loaders.publishLoad(load, receipts)));
  }

  private static void recordLookups(Session session) {
    ReadCopies copies = session.getNode().getGateway().getReadCopies();
    for (int count = 0; count < 1000; count++) {
      copies.recordLookup(IndexOrder.values()[count % 3], Key.MIN);
    }
  }

  private static long measureLargestCopies(List<Session> sessions) {
    return sessions.stream()
        .mapToLong(session ->
            session.getMember().getMachine().getDisk().getFileSizes().entrySet().stream()
                .filter(file -> file.getKey().startsWith("read-copies/"))
                .mapToLong(Map.Entry::getValue)
                .sum())
        .max()
        .orElseThrow();
  }
}
