package org.nunatak.clustersimulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.nunatak.gateway.bulk.BulkCommits;
import org.nunatak.gateway.commit.Transaction;
import org.nunatak.protocol.ChangeScope;
import org.nunatak.protocol.ClusterSettings;
import org.nunatak.simulatedruntime.Simulation;

final class LargeRetractionTest {
  private final SettledCluster settled =
      SettledCluster.startCluster(Scenario.createLarge(1, 3, ClusterSettings.DEFAULTS));
  private final RunContext context = settled.context();
  private final Simulation simulation = context.simulation();
  private final Writers writers = settled.workload().getWriters();
  private final Loaders loaders = new Loaders(context, writers);
  private final Session client = context.cluster().listSessions().getFirst();

  @Test
  void commitsWhileOtherLoadsArePublishedFasterThanItValidates() {
    List<Supplier<CompletableFuture<Void>>> publications = new ArrayList<>();
    for (int index = 0; index < 40; index++) {
      publications.add(stageLoad(createChange()));
    }
    long base = simulation.await(writers.runPlainTransaction(client));
    Supplier<CompletableFuture<Void>> retraction =
        stageLoad(
            new Change(
                base, List.of(createChange().getMarker()), List.of(createChange().getMarker())));
    for (Session session : context.cluster().listSessions()) {
      session.getTransport().setSubmissionDelay(() -> context.delay(Duration.ofMillis(300)));
    }

    List<CompletableFuture<Void>> others = new ArrayList<>();
    CompletableFuture<Void> retracted = null;
    for (Supplier<CompletableFuture<Void>> publication : publications) {
      others.add(publication.get());
      simulation.runFor(Duration.ofMillis(100));
      if (others.size() == 5) {
        retracted = retraction.get();
      }
    }

    assertThat(retracted).isCompleted();
    others.forEach(simulation::await);
  }

  @Test
  void publishesLoadsBetweenOverlappingRetractions() {
    List<Supplier<CompletableFuture<Void>>> publications = new ArrayList<>();
    List<Supplier<CompletableFuture<Void>>> retractions = new ArrayList<>();
    long base = simulation.await(writers.runPlainTransaction(client));
    for (int index = 0; index < 30; index++) {
      publications.add(stageLoad(createChange()));
      retractions.add(
          stageLoad(
              new Change(
                  base, List.of(createChange().getMarker()), List.of(createChange().getMarker()))));
    }
    for (Session session : context.cluster().listSessions()) {
      session.getTransport().setSubmissionDelay(() -> context.delay(Duration.ofSeconds(1)));
    }

    List<CompletableFuture<Duration>> latencies = new ArrayList<>();
    List<CompletableFuture<Void>> retracted = new ArrayList<>();
    for (int index = 0; index < retractions.size(); index++) {
      retracted.add(retractions.get(index).get());
      long startNanos = context.getNanoTime();
      latencies.add(
          publications
              .get(index)
              .get()
              .thenApply(_ -> Duration.ofNanos(context.getNanoTime() - startNanos)));
      simulation.runFor(Duration.ofMillis(400));
    }
    retracted.forEach(simulation::await);
    assertThat(latencies.stream().map(simulation::await))
        .allSatisfy(latency -> assertThat(latency).isLessThan(Duration.ofSeconds(10)));
  }

  @Test
  void aReplacementDoesNotKeepWhatWasAddedWhileItRanAfterThatCommitHasExpired() {
    Duration retention = ClusterSettings.DEFAULTS.retention();
    long replacedSnapshot = simulation.await(writers.runPlainTransaction(client));
    Change added = createChange();
    simulation.await(writers.commitChange(client, added, Readers.TIMEOUT));
    simulation.runFor(retention.dividedBy(2));
    long base = simulation.await(writers.runPlainTransaction(client));
    Change replacement = createChange();
    Loaders.Load load = simulation.await(loaders.beginLoad(client, replacement));
    context.history().registerLoad(load.loadId(), replacement);
    List<BulkCommits.Receipt> receipts =
        simulation.await(loaders.stageChange(client, load.loadId(), replacement));
    BulkCommits.RetractionCheck check =
        new BulkCommits.RetractionCheck(
            replacedSnapshot,
            ChangeScope.createEmpty(),
            true,
            new long[] {added.getMarker().fourth()});
    long timestamp =
        simulation.await(
            client.call(
                "publish", _ -> load.commit().publishLoad(receipts, check, null, "loader")));
    simulation.runFor(retention.multipliedBy(3).dividedBy(4));
    // The flush of this commit collects up to the watermark.
    simulation.await(writers.commitChange(client, createChange(), Readers.TIMEOUT));
    simulation.runFor(retention.dividedBy(8));

    Change retraction =
        new Change(base, List.of(createChange().getMarker()), List.of(added.getMarker()));
    context.history().registerCommit(retraction);
    Transaction transaction =
        new Transaction(
            null, base, Quads.flatten(retraction.adds()), Quads.flatten(retraction.retractions()));
    long retractionTimestamp =
        simulation.await(
            client.call("commit", gateway -> gateway.commit(transaction, Readers.TIMEOUT)));
    assertThat(retractionTimestamp).isGreaterThan(timestamp);

    simulation.runFor(retention.dividedBy(2));
    assertThat(client.getNode().getGateway().getClusterState().getWatermark())
        .isGreaterThanOrEqualTo(timestamp);
  }

  private Change createChange() {
    Change change = simulation.await(writers.createChange(client, 1, 0));
    return new Change(0, List.of(change.getMarker()), List.of());
  }

  /** Returns what starts the publication. */
  private Supplier<CompletableFuture<Void>> stageLoad(Change change) {
    Loaders.Load load = simulation.await(loaders.beginLoad(client, change));
    List<BulkCommits.Receipt> receipts =
        simulation.await(loaders.stageChange(client, load.loadId(), change));
    return () -> loaders.publishLoad(load, receipts);
  }
}
