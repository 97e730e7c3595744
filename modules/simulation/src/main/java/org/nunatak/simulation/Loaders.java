package org.nunatak.simulation;

import com.google.common.collect.Lists;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.nunatak.cluster.ChangeScope;
import org.nunatak.cluster.Futures;
import org.nunatak.cluster.IdempotencyKey;
import org.nunatak.cluster.KeySample;
import org.nunatak.cluster.Keyspace;
import org.nunatak.cluster.Range;
import org.nunatak.cluster.RangeMap;
import org.nunatak.cluster.Span;
import org.nunatak.gateway.BulkCommits;
import org.nunatak.storage.IndexOrder;
import org.nunatak.storage.Key;
import org.nunatak.storage.SegmentEncoder;

/** Clients that run bulk loads. Each step of a load may go to another node. */
final class Loaders {
  private record Row(Key key, boolean isRetraction) {}

  private static final Comparator<Row> ROW_ORDER =
      Comparator.comparing(Row::key).thenComparing(Row::isRetraction);
  private static final Duration KEEP_ALIVE_INTERVAL = Duration.ofSeconds(1);

  private final RunContext context;
  private final Writers writers;
  private final RandomGenerator random;

  Loaders(RunContext context, Writers writers) {
    this.context = context;
    this.writers = writers;
    random = context.getRandom();
  }

  /** Runs a load, which sometimes retracts statements and sometimes is aborted or abandoned. */
  CompletableFuture<Void> runLoad(Session session, int retractionCount, boolean isPublished) {
    return session
        .call("begin load", gateway -> gateway.getBulkCommits().begin())
        .thenCompose(loadId -> {
          CompletableFuture<Void> load =
              writers
                  .createChange(session, 20 + random.nextInt(100), retractionCount)
                  .thenCompose(change ->
                      stageChange(session, loadId, change)
                          .thenCompose(receipts ->
                              isPublished
                                  ? publishLoad(session, loadId, change, receipts)
                                  : endLoad(session, loadId)));
          keepLoadAlive(session, loadId, load);
          return load;
        });
  }

  private void keepLoadAlive(Session session, long loadId, CompletableFuture<?> load) {
    context
        .delay(KEEP_ALIVE_INTERVAL)
        .thenRun(() -> {
          if (!load.isDone()) {
            pickSession(session)
                .call("keep load alive", gateway -> gateway.getBulkCommits().keepAlive(loadId));
            keepLoadAlive(session, loadId, load);
          }
        });
  }

  CompletableFuture<List<BulkCommits.Receipt>> stageChange(
      Session session, long loadId, Change change) {
    Map<IndexOrder, TreeSet<Row>> rowsByOrder = new EnumMap<>(IndexOrder.class);
    List<KeySample> samples = new ArrayList<>();
    for (Row quad :
        Stream.concat(
                change.adds().stream().map(key -> new Row(key, false)),
                change.retractions().stream().map(key -> new Row(key, true)))
            .toList()) {
      Quads.getKeysByOrder(quad.key())
          .forEach((order, key) -> {
            rowsByOrder
                .computeIfAbsent(order, _ -> new TreeSet<>(ROW_ORDER))
                .add(new Row(key, quad.isRetraction()));
            if (random.nextInt(10) == 0) {
              samples.add(new KeySample(Keyspace.of(order), key, 500));
            }
          });
    }
    return session
        .call("prepare load", gateway -> gateway.getBulkCommits().prepareRanges(loadId, samples))
        .thenCompose(_ -> {
          List<CompletableFuture<BulkCommits.Receipt>> receipts = new ArrayList<>();
          RangeMap rangeMap = session.getNode().getGateway().getClusterState().getRangeMap();
          rowsByOrder.forEach((order, rows) -> {
            for (Range range : rangeMap.getRanges(Keyspace.of(order))) {
              Set<Row> rangeRows =
                  rows.subSet(
                      new Row(range.span().getStart(), false),
                      new Row(range.span().getEnd(), false));
              for (List<Row> part :
                  Lists.partition(List.copyOf(rangeRows), 5 + random.nextInt(50))) {
                receipts.add(stageSegment(session, loadId, range.span(), part));
              }
            }
          });
          return Futures.collect(receipts);
        });
  }

  private CompletableFuture<BulkCommits.Receipt> stageSegment(
      Session session, long loadId, Span span, List<Row> rows) {
    SegmentEncoder encoder = new SegmentEncoder();
    for (Row row : rows) {
      Key key = row.key();
      encoder.add(key.first(), key.second(), key.third(), key.fourth(), row.isRetraction());
    }
    byte[] segment = encoder.finish();
    return context
        .delay(Choices.drawDuration(random, 500))
        .thenCompose(_ ->
            session.call(
                "stage", gateway -> gateway.getBulkCommits().stage(loadId, span, segment)));
  }

  CompletableFuture<Void> publishLoad(
      Session session, long loadId, Change change, List<BulkCommits.Receipt> receipts) {
    context.history().registerLoad(loadId, change);
    ChangeScope scope = ChangeScope.createEmpty();
    change.retractions().forEach(quad -> scope.addQuad(Quads.flatten(List.of(quad)), 0));
    BulkCommits.RetractionCheck check =
        change.retractions().isEmpty()
            ? null
            : new BulkCommits.RetractionCheck(change.baseSnapshot(), scope);
    IdempotencyKey key = random.nextBoolean() ? change.createKey() : null;
    return writers
        .submitChange(
            pickSession(session),
            change,
            true,
            gateway -> gateway.getBulkCommits().publish(loadId, receipts, check, key))
        .thenAccept(_ -> {});
  }

  private CompletableFuture<Void> endLoad(Session session, long loadId) {
    return random.nextBoolean()
        ? session.call("abort load", gateway -> gateway.getBulkCommits().abort(loadId))
        : CompletableFuture.completedFuture(null);
  }

  private Session pickSession(Session fallback) {
    return Objects.requireNonNullElse(context.cluster().pickSession(), fallback);
  }
}
