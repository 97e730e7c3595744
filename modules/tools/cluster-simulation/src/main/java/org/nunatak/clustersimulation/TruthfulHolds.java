package org.nunatak.clustersimulation;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.nunatak.gateway.bulk.BulkCommit;
import org.nunatak.gateway.bulk.HeldLoad;
import org.nunatak.gateway.change.ChangeCounts;
import org.nunatak.gateway.snapshot.Snapshot;
import org.nunatak.protocol.ClusterState;
import org.nunatak.protocol.Futures;
import org.nunatak.protocol.Keyspace;
import org.nunatak.protocol.LeaderMethods;
import org.nunatak.protocol.LoadHold;
import org.nunatak.protocol.LoadPolicy;
import org.nunatak.protocol.OpenLoad;
import org.nunatak.protocol.RetractionLimit;
import org.nunatak.protocol.Span;
import org.nunatak.replica.LocalRead;
import org.nunatak.runtime.StoreException;
import org.nunatak.storage.key.Key;

/**
 * Clients that hold loads, read their previews, and publish, abort or abandon them. A preview
 * equals the model with the load's changes, and the watermark never passes the base of a held load.
 */
final class TruthfulHolds {
  private static final int MAX_HOLD_MILLIS = 12_000;

  private static final HeldLoad.Verifier NO_ASSERTIONS =
      (_, _) -> CompletableFuture.completedFuture(null);

  private final RunContext context;
  private final Readers readers;
  private final Writers writers;
  private final Loaders loaders;
  private final RandomGenerator random;

  TruthfulHolds(RunContext context, Readers readers, Writers writers, Loaders loaders) {
    this.context = context;
    this.readers = readers;
    this.writers = writers;
    this.loaders = loaders;
    random = context.getRandom();
    context
        .history()
        .addStateListener(
            (_, state) -> state.listHeldLoads().forEach(load -> checkWatermark(load, state)));
  }

  private void checkWatermark(OpenLoad load, ClusterState state) {
    long baseSnapshot = requireNonNull(load.hold()).baseSnapshot();
    context
        .recorder()
        .check(
            this,
            baseSnapshot == 0 || state.getWatermark() <= baseSnapshot,
            "the watermark %d has passed the base %d of the held load %d",
            state.getWatermark(),
            baseSnapshot,
            load.loadId());
  }

  CompletableFuture<?> runHeldLoad(Session session) {
    if (session.getNode().getGateway().getTransport().getClusterVersion().getActiveVersion() < 6) {
      return CompletableFuture.completedFuture(null);
    }
    return holdLoad(session, Duration.ofMillis(1 + random.nextInt(MAX_HOLD_MILLIS)))
        .thenCompose(load ->
            context
                .delay(Choices.drawDuration(random, 3000))
                .thenCompose(_ -> checkPreviews(load))
                .thenCompose(_ -> context.delay(Choices.drawDuration(random, 3000)))
                .thenCompose(_ ->
                    switch (random.nextInt(5)) {
                      case 0 -> CompletableFuture.completedFuture(0L);
                      case 1 -> abortLoad(load);
                      default -> publishLoad(load);
                    }))
        .exceptionally(error -> {
          StoreException failure = StoreException.from(error);
          throw String.valueOf(failure.getMessage()).contains("is not held")
              ? createAbortException()
              : failure;
        });
  }

  /** Another node may take the load over, and the first then aborts it too late. */
  CompletableFuture<Loaders.Load> holdLoad(Session session, Duration duration) {
    LoadPolicy policy =
        new LoadPolicy(
            random.nextBoolean() ? null : RetractionLimit.parseLimit("1000"),
            duration.toMillis(),
            false,
            "");
    return writers
        .createChange(session, 20 + random.nextInt(100), random.nextInt(2) * 6)
        .thenApply(loaders::toReplacement)
        .thenApply(
            change -> change.isReplacement() ? change : new Change(0, change.adds(), List.of()))
        .thenCompose(change -> loaders.beginLoad(session, change))
        .thenCompose(load ->
            loaders
                .stageChange(session, load.loadId(), load.change())
                .thenCompose(receipts -> {
                  context.history().registerLoad(load.loadId(), load.change());
                  return pickSession(load)
                      .call(
                          "hold load",
                          gateway -> {
                            BulkCommit commit = Loaders.findCommit(load, gateway);
                            commit.setPolicy(policy);
                            return commit.publishLoad(
                                receipts, Loaders.createCheck(load.change()), null, "loader");
                          });
                })
                .whenComplete((_, _) ->
                    session.call(
                        "abort late",
                        _ -> {
                          load.commit().setKeptAlive(false);
                          load.commit().abortLoad(createAbortException());
                          return CompletableFuture.completedFuture(true);
                        }))
                .thenApply(outcome -> {
                  context
                      .recorder()
                      .check(
                          this,
                          outcome == LeaderMethods.LOAD_HELD,
                          "the hold of load %d has the outcome %d",
                          load.loadId(),
                          outcome);
                  return load;
                }));
  }

  /** Reads the preview on every node, and has the replicas count its changes. */
  CompletableFuture<?> checkPreviews(Loaders.Load load) {
    Session counter = pickSession(load);
    return Futures.collect(
        context.cluster().listSessions().stream()
            .map(session ->
                callAtSnapshot(
                        session,
                        load,
                        (held, snapshot) -> {
                          checkPreview(session, load, snapshot);
                          return !session.equals(counter)
                              ? CompletableFuture.completedFuture(true)
                              : held.countChanges(snapshot.getTimestamp())
                                  .thenApply(counts -> {
                                    checkCounts(load, counts);
                                    return true;
                                  });
                        })
                    .exceptionally(error -> {
                      context
                          .recorder()
                          .countEvent("preview " + StoreException.from(error).getCode());
                      return false;
                    }))
            .toList());
  }

  private void checkPreview(Session session, Loaders.Load load, Snapshot snapshot) {
    try (LocalRead preview =
        session
            .getNode()
            .getGateway()
            .getBulkCommits()
            .openPreviewRead(snapshot.getLocalRead(), load.loadId())) {
      for (Span span : preview.getServedSpans().getSpans()) {
        if (!span.isLexicon()) {
          List<Key> actual = Quads.toKeys(Session.scanSpans(preview, List.of(span)));
          context
              .history()
              .runAt(
                  snapshot.getTimestamp(),
                  () -> {
                    List<Key> expected =
                        listPreviewKeys(load.change(), span, snapshot.getTimestamp());
                    context.recorder().countEvent("previews checked");
                    context
                        .recorder()
                        .check(
                            this,
                            actual.equals(expected),
                            "the preview of load %d at %d on %s has %d rows of %s instead of %d",
                            load.loadId(),
                            snapshot.getTimestamp(),
                            session,
                            actual.size(),
                            span,
                            expected.size());
                  });
        }
      }
    }
  }

  private List<Key> listPreviewKeys(Change change, Span span, long snapshot) {
    TreeSet<Key> keys = new TreeSet<>(context.history().listKeys(span, snapshot));
    for (Key quad : Iterables.concat(change.retractions(), change.adds())) {
      Key key = Quads.getKeysByOrder(quad).get(span.keyspace().getOrder());
      if (key != null && span.interval().contains(key) && !change.keepsQuad(quad)) {
        if (change.adds().contains(quad)) {
          keys.add(key);
        } else {
          keys.remove(key);
        }
      }
    }
    return List.copyOf(keys);
  }

  private void checkCounts(Loaders.Load load, ChangeCounts counts) {
    context
        .history()
        .runAt(
            counts.timestamp(),
            () -> {
              Span span = Span.ofAll(Keyspace.SPO);
              Set<Key> before = Set.copyOf(context.history().listKeys(span, counts.timestamp()));
              Set<Key> after = Set.copyOf(listPreviewKeys(load.change(), span, counts.timestamp()));
              context
                  .recorder()
                  .check(
                      this,
                      counts.addedCount() == Sets.difference(after, before).size()
                          && counts.retractedCount() == Sets.difference(before, after).size(),
                      "load %d has the wrong counts %s",
                      load.loadId(),
                      counts);
            });
  }

  CompletableFuture<Long> publishLoad(Loaders.Load load) {
    Session session = pickSession(load);
    return callAtSnapshot(
            session,
            load,
            (held, snapshot) ->
                held.checkLoad(snapshot.getTimestamp(), false, NO_ASSERTIONS)
                    .thenApply(record ->
                        (Supplier<CompletableFuture<Long>>)
                            () ->
                                held.startPublication(record, NO_ASSERTIONS)
                                    .publishLoad(held.createPublication(false))))
        .thenCompose(publication ->
            writers.submitChange(session, load.change(), false, _ -> publication.get()));
  }

  private CompletableFuture<Long> abortLoad(Loaders.Load load) {
    return callAtSnapshot(
            pickSession(load), load, (held, _) -> held.abortLoad(createAbortException()))
        .thenApply(timestamp -> {
          throw new IllegalStateException(
              "load %d was never published, but has the timestamp %d"
                  .formatted(load.loadId(), timestamp));
        });
  }

  private <T> CompletableFuture<T> callAtSnapshot(
      Session session,
      Loaders.Load load,
      BiFunction<HeldLoad, Snapshot, CompletableFuture<T>> action) {
    return readers
        .openSnapshot(session)
        .thenCompose(snapshot ->
            session
                .call(
                    "held load",
                    gateway ->
                        gateway
                            .getBulkCommits()
                            .listHeldLoads(snapshot.getTimestamp())
                            .thenComposeAsync(
                                loads ->
                                    action.apply(
                                        gateway
                                            .getBulkCommits()
                                            .getHeldLoad(
                                                loads.stream()
                                                    .filter(open -> open.loadId() == load.loadId())
                                                    .findAny()
                                                    .orElseThrow(() ->
                                                        LoadHold.createMissingHoldException(
                                                            load.loadId()))),
                                        snapshot),
                                session.getLoop()))
                .whenComplete((_, _) -> {
                  if (session.isAlive()) {
                    snapshot.close();
                  }
                }));
  }

  private Session pickSession(Loaders.Load load) {
    return Objects.requireNonNullElse(context.cluster().pickSession(), load.session());
  }

  private static StoreException createAbortException() {
    return new StoreException(StoreException.Code.CANCELLED, "the client aborts the load");
  }
}
