package org.nunatak.clustersimulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.nunatak.gateway.bulk.BulkCommits;
import org.nunatak.gateway.commit.Transaction;
import org.nunatak.protocol.ClusterSettings;
import org.nunatak.protocol.PatternSet;
import org.nunatak.runtime.StoreException;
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
    long timestamp = replaceGraph(added.getMarker().fourth(), replacedSnapshot);
    simulation.runFor(retention.multipliedBy(3).dividedBy(4));
    // The flush of this commit collects up to the watermark.
    simulation.await(writers.commitChange(client, createChange(), Readers.TIMEOUT));
    simulation.runFor(retention.dividedBy(8));

    long retractionTimestamp = simulation.await(retractMarker(added, base));
    assertThat(retractionTimestamp).isGreaterThan(timestamp);

    simulation.runFor(retention.dividedBy(2));
    assertThat(client.getNode().getGateway().getClusterState().getWatermark())
        .isGreaterThanOrEqualTo(timestamp);
  }

  @Test
  void aValidationOfMoreThanTenSecondsCommitsBesideLoads() {
    long base = simulation.await(writers.runPlainTransaction(client));
    Session loader = context.cluster().listSessions().getLast();
    simulation.await(startPublication(loader, null));
    // For the leader, a late submission is the same as a long validation.
    client.getTransport().setSubmissionDelay(() -> context.delay(Duration.ofSeconds(12)));

    CompletableFuture<Long> validated =
        startPublication(
            client,
            new BulkCommits.RetractionCheck(
                base, PatternSet.createUniversalPattern(), false, new long[0]));
    long endNanos = context.getNanoTime() + Duration.ofSeconds(90).toNanos();
    while (context.getNanoTime() < endNanos) {
      simulation.await(startPublication(loader, null));
    }
    boolean isCommittedBesideLoads = validated.isDone();
    simulation.await(validated);

    assertThat(isCommittedBesideLoads).as("the update commits within 90 s").isTrue();
  }

  @Test
  void anExpiredBaseGetsNoFalseConflictWithOverlappingReplacements() {
    Duration retention = ClusterSettings.DEFAULTS.retention();
    long replacedSnapshot = simulation.await(writers.runPlainTransaction(client));
    Change added = createChange();
    simulation.await(writers.commitChange(client, added, Readers.TIMEOUT));
    long base = simulation.await(writers.runPlainTransaction(client));
    replaceGraph(added.getMarker().fourth(), replacedSnapshot);
    simulation.runFor(retention.dividedBy(2));
    // This replacement of another graph holds the watermark within the first one.
    replaceGraph(added.getMarker().fourth() + 1, base);
    simulation.runFor(retention.multipliedBy(3).dividedBy(4));
    simulation.await(writers.commitChange(client, createChange(), Readers.TIMEOUT));
    simulation.runFor(retention.dividedBy(8));

    assertThatThrownBy(() -> simulation.await(retractMarker(added, base)))
        .extracting(failure -> StoreException.from(failure).getCode())
        .isEqualTo(StoreException.Code.SNAPSHOT_COLLECTED);
  }

  private long replaceGraph(long graphId, long replacedSnapshot) {
    return simulation.await(
        startPublication(
            client,
            new BulkCommits.RetractionCheck(
                replacedSnapshot, new long[0], true, new long[] {graphId})));
  }

  /** Stages a load of one statement, and starts to publish it through {@code session}. */
  private CompletableFuture<Long> startPublication(
      Session session, BulkCommits.RetractionCheck check) {
    Change change = createChange();
    Loaders.Load load = simulation.await(loaders.beginLoad(session, change));
    context.history().registerLoad(load.loadId(), change);
    List<BulkCommits.Receipt> receipts =
        simulation.await(loaders.stageChange(session, load.loadId(), change));
    return session.call("publish", _ -> load.commit().publishLoad(receipts, check, null, "loader"));
  }

  private CompletableFuture<Long> retractMarker(Change added, long base) {
    Change retraction =
        new Change(base, List.of(createChange().getMarker()), List.of(added.getMarker()));
    context.history().registerCommit(retraction);
    Transaction transaction =
        new Transaction(
            null, base, Quads.flatten(retraction.adds()), Quads.flatten(retraction.retractions()));
    return client.call("commit", gateway -> gateway.commit(transaction, Readers.TIMEOUT));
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
