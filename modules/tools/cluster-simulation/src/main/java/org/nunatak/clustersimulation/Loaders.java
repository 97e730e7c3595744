package org.nunatak.clustersimulation;

import com.google.common.collect.Lists;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nunatak.gateway.Gateway;
import org.nunatak.gateway.bulk.BulkCommit;
import org.nunatak.gateway.bulk.BulkCommits;
import org.nunatak.protocol.Futures;
import org.nunatak.protocol.IdempotencyKey;
import org.nunatak.protocol.KeySample;
import org.nunatak.protocol.Keyspace;
import org.nunatak.protocol.PatternSet;
import org.nunatak.protocol.Range;
import org.nunatak.protocol.RangeMap;
import org.nunatak.protocol.Span;
import org.nunatak.runtime.StoreException;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.Key;
import org.nunatak.storage.segment.SegmentEncoder;
import org.nunatak.storage.segment.TermProvider;
import org.nunatak.storage.segment.TermSectionEncoder;

/** Clients that run bulk loads. Each step of a load may go to another node. */
final class Loaders {
  private record Row(Key key, boolean isRetraction) {}

  private static final Comparator<Row> ROW_ORDER =
      Comparator.comparing(Row::key).thenComparing(Row::isRetraction);

  private static final long DISCARDED_RUN_ID = 1;
  private static final long KEPT_RUN_ID = 2;

  private final RunContext context;
  private final Writers writers;
  private final RandomGenerator random;

  Loaders(RunContext context, Writers writers) {
    this.context = context;
    this.writers = writers;
    random = context.getRandom();
  }

  /** A load that is ready for its segments, and the node that has begun it. */
  record Load(Session session, BulkCommit commit, long loadId, Change change) {}

  /** Runs a load, which sometimes retracts statements and sometimes is aborted or abandoned. */
  CompletableFuture<Void> runLoad(Session session, int retractionCount, boolean isPublished) {
    return writers
        .createChange(session, 20 + random.nextInt(100), retractionCount)
        .thenApply(change -> random.nextBoolean() ? toReplacement(change) : change)
        .thenCompose(change ->
            beginLoad(
                session,
                retractionCount > 0 && random.nextInt(3) == 0 ? writers.addReads(change) : change))
        .thenCompose(load ->
            stageChange(pickSession(session), load.loadId, load.change, /* usesRuns= */ true)
                .thenCompose(receipts -> isPublished ? publishLoad(load, receipts) : endLoad(load))
                .whenComplete(
                    (_, _) -> load.session.call("release load", _ -> releaseLoad(load.commit))));
  }

  /** Retracts only present statements, and adds about half of them again. */
  Change toReplacement(Change draft) {
    ReferenceModel history = context.history();
    if (history.getPosition() < draft.baseSnapshot()) {
      return draft;
    }
    List<Key> retractions =
        draft.retractions().stream()
            .filter(quad ->
                !history.listKeys(Span.ofKey(Keyspace.SPO, quad), draft.baseSnapshot()).isEmpty())
            .toList();
    List<Key> adds =
        Stream.concat(draft.adds().stream(), retractions.stream().filter(_ -> random.nextBoolean()))
            .distinct()
            .toList();
    return new Change(draft.baseSnapshot(), adds, retractions, true, draft.terms(), true);
  }

  private static CompletableFuture<Void> releaseLoad(BulkCommit commit) {
    commit.setKeptAlive(false);
    return CompletableFuture.completedFuture(null);
  }

  CompletableFuture<Load> beginLoad(Session session, Change change) {
    List<KeySample> samples = new ArrayList<>();
    sortRows(change)
        .forEach((order, rows) ->
            rows.stream()
                .filter(_ -> random.nextInt(10) == 0)
                .forEach(row -> samples.add(new KeySample(Keyspace.of(order), row.key(), 500))));
    Duration outageTimeout = Choices.drawDuration(random, 5000);
    return session.call(
        "begin load",
        gateway -> {
          BulkCommit commit = gateway.getBulkCommits().beginLoad(samples, outageTimeout);
          return commit.getLoadId().thenApply(loadId -> new Load(session, commit, loadId, change));
        });
  }

  private static Map<IndexOrder, NavigableSet<Row>> sortRows(Change change) {
    Map<IndexOrder, NavigableSet<Row>> rowsByOrder = new EnumMap<>(IndexOrder.class);
    Stream.concat(
            change.adds().stream().map(key -> new Row(key, false)),
            change.retractions().stream().map(key -> new Row(key, true)))
        .forEach(quad ->
            Quads.getKeysByOrder(quad.key())
                .forEach((order, key) ->
                    rowsByOrder
                        .computeIfAbsent(order, _ -> new TreeSet<>(ROW_ORDER))
                        .add(new Row(key, quad.isRetraction()))));
    return rowsByOrder;
  }

  CompletableFuture<List<BulkCommits.Receipt>> stageChange(
      Session session, long loadId, Change change) {
    return stageChange(session, loadId, change, /* usesRuns= */ false);
  }

  private CompletableFuture<List<BulkCommits.Receipt>> stageChange(
      Session session, long loadId, Change change, boolean usesRuns) {
    return session
        .call("await ranges", gateway -> gateway.getBulkCommits().awaitRanges(loadId))
        .thenCompose(_ -> {
          List<CompletableFuture<BulkCommits.Receipt>> receipts = new ArrayList<>();
          RangeMap rangeMap = session.getNode().getGateway().getClusterState().getRangeMap();
          sortRows(change)
              .forEach((order, rows) -> {
                for (Range range : rangeMap.getRanges(Keyspace.of(order))) {
                  Set<Row> rangeRows =
                      rows.subSet(
                          new Row(range.span().getStart(), false),
                          new Row(range.span().getEnd(), false));
                  for (List<Row> part :
                      Lists.partition(List.copyOf(rangeRows), 5 + random.nextInt(50))) {
                    receipts.add(stageSegment(session, loadId, range.span(), part, usesRuns));
                  }
                }
              });
          return Futures.collect(receipts);
        });
  }

  private CompletableFuture<BulkCommits.Receipt> stageSegment(
      Session session, long loadId, Span span, List<Row> rows, boolean usesRuns) {
    SegmentEncoder encoder = new SegmentEncoder(false, rows.size() % 2 == 0);
    for (Row row : rows) {
      Key key = row.key();
      encoder.add(key.first(), key.second(), key.third(), key.fourth(), row.isRetraction());
    }
    byte[] segment =
        TermSectionEncoder.addTerms(
            encoder.finish(),
            span.keyspace() == Keyspace.SPO
                ? (ids, _) -> writers.findTerms(ids)
                : TermProvider.NONE);
    return context
        .delay(Choices.drawDuration(random, 500))
        .thenCompose(_ ->
            session.call(
                "stage",
                gateway ->
                    usesRuns
                        ? stageInRandomRun(gateway, loadId, span, segment)
                        : gateway.getBulkCommits().stageSegment(loadId, span, segment)));
  }

  /** A quarter of the segments belong to a run, and follow a copy in a run that is discarded. */
  private CompletableFuture<BulkCommits.Receipt> stageInRandomRun(
      Gateway gateway, long loadId, Span span, byte[] segment) {
    BulkCommits commits = gateway.getBulkCommits();
    if (random.nextInt(4) > 0
        || gateway.getTransport().getClusterVersion().getActiveVersion() < 6) {
      return commits.stageSegment(loadId, span, segment);
    }
    return commits
        .stageSegment(loadId, random.nextLong(Long.MAX_VALUE), DISCARDED_RUN_ID, span, segment)
        .thenCompose(_ -> {
          commits.discardRun(loadId, DISCARDED_RUN_ID);
          return commits.stageSegment(
              loadId, random.nextLong(Long.MAX_VALUE), KEPT_RUN_ID, span, segment);
        });
  }

  CompletableFuture<Void> publishLoad(Load load, List<BulkCommits.Receipt> receipts) {
    Change change = load.change;
    context.history().registerLoad(load.loadId, change);
    BulkCommits.RetractionCheck check = createCheck(change);
    IdempotencyKey key = writers.drawKey(change);
    BulkCommits.Publication publication =
        new BulkCommits.Publication(
            receipts,
            random.nextBoolean() ? createScope(change.adds()) : PatternSet.createUniversalPattern(),
            check,
            change.createReadSet(null),
            key,
            "loader");
    return writers
        .submitChange(
            pickSession(load.session),
            change,
            true,
            gateway -> findCommit(load, gateway).publishLoad(publication))
        .thenAccept(_ -> {});
  }

  static BulkCommits.@Nullable RetractionCheck createCheck(Change change) {
    return change.retractions().isEmpty()
        ? null
        : new BulkCommits.RetractionCheck(
            change.baseSnapshot(),
            createScope(change.retractions()),
            change.isReplacement(),
            new long[0]);
  }

  private static long[] createScope(List<Key> quads) {
    return PatternSet.createScope().addPatterns(Quads.flatten(quads)).toArray();
  }

  /** Another node, or another run of the same one, takes the load over. */
  static BulkCommit findCommit(Load load, Gateway gateway) {
    return load.session.isAlive() && gateway.equals(load.session.getNode().getGateway())
        ? load.commit
        : gateway.getBulkCommits().resumeLoad(load.loadId);
  }

  private CompletableFuture<Void> endLoad(Load load) {
    if (random.nextBoolean()) {
      return CompletableFuture.completedFuture(null);
    }
    StoreException cause = new StoreException(StoreException.Code.CANCELLED, "the loader stopped");
    return pickSession(load.session)
        .call("abort load", gateway -> findCommit(load, gateway).abortLoad(cause))
        .thenAccept(timestamp -> {
          throw new IllegalStateException(
              "load %d was never published, but has the timestamp %d"
                  .formatted(load.loadId, timestamp));
        });
  }

  private Session pickSession(Session fallback) {
    return Objects.requireNonNullElse(context.cluster().pickSession(), fallback);
  }
}
