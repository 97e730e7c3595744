package org.nunatak.gateway;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.nunatak.cluster.Futures;
import org.nunatak.cluster.IdempotencyKey;
import org.nunatak.cluster.KeySample;
import org.nunatak.cluster.Keyspace;
import org.nunatak.cluster.LeaderMethods;
import org.nunatak.cluster.LogRecord;
import org.nunatak.cluster.NodeInfo;
import org.nunatak.cluster.Range;
import org.nunatak.cluster.RangeMap;
import org.nunatak.cluster.Span;
import org.nunatak.cluster.TransactionId;
import org.nunatak.replica.LocalRead;
import org.nunatak.replica.ReplicaMethods;
import org.nunatak.rpc.Peer;
import org.nunatak.rpc.RpcMethod;
import org.nunatak.runtime.Empty;
import org.nunatak.runtime.StoreException;
import org.nunatak.storage.Key;

/** The {@link BulkCommits} of a node. */
final class BulkCommitService implements BulkCommits {
  private static final Duration CONTROL_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration PREPARATION_TIMEOUT = Duration.ofMinutes(1);
  private static final Duration PREPARATION_POLL_INTERVAL = Duration.ofSeconds(10);
  private static final Duration PUBLISH_TIMEOUT = Duration.ofMinutes(10);
  private static final int COLLISION_ATTEMPTS_PER_NODE = 5;

  /** Asks for a statement that a sealed load retracts and that has changed after a timestamp. */
  record CollisionQuery(long loadId, long afterTimestamp) {}

  private final GatewayContext context;
  private final Committer committer;
  private final StagingClient staging;
  private final RangeReader.Operation<CollisionQuery, CollisionFinder.Changes> collisionRead;

  BulkCommitService(GatewayContext context, RangeReader reader, Committer committer) {
    this.context = context;
    this.committer = committer;
    staging = new StagingClient(context);
    collisionRead =
        reader.register(
            RpcMethod.ofBulk(
                "load.findCollision", CollisionQuery.class, CollisionFinder.Changes.class),
            context.environment().getBackgroundExecutor(),
            this::findLocalCollision);
  }

  @Override
  public CompletableFuture<Long> begin() {
    return context.leader().call(LeaderMethods.BEGIN_LOAD, Empty.INSTANCE, CONTROL_TIMEOUT);
  }

  @Override
  public CompletableFuture<Void> keepAlive(long loadId) {
    return context
        .leader()
        .call(LeaderMethods.KEEP_LOAD_ALIVE, loadId, CONTROL_TIMEOUT)
        .thenAccept(_ -> {});
  }

  @Override
  public CompletableFuture<Void> prepareRanges(long loadId, List<KeySample> samples) {
    return context
        .leader()
        .call(
            LeaderMethods.PREPARE_LOAD,
            new LeaderMethods.LoadSamples(
                loadId, context.environment().getRandom().nextLong(), samples),
            PREPARATION_TIMEOUT.multipliedBy(3),
            PREPARATION_POLL_INTERVAL)
        .thenCompose(position ->
            Futures.waitAtMost(
                context.loop(), context.replica().waitForApplied(position), CONTROL_TIMEOUT));
  }

  @Override
  public CompletableFuture<Receipt> stage(long loadId, Span span, byte[] segment) {
    long segmentId = context.environment().getRandom().nextLong(Long.MAX_VALUE);
    ReplicaMethods.Segment request =
        new ReplicaMethods.Segment(loadId, segmentId, span.keyspace().getOrder(), segment);
    List<Range> ranges = context.getState().getRangeMap().findRanges(span);
    List<Long> nodeIds =
        ranges.stream().flatMap(range -> range.getReplicas().stream()).distinct().toList();
    return selectNodes(nodeIds, nodeId -> staging.stageSegment(nodeId, request))
        .thenApply(storingNodeIds -> {
          if (!ranges.stream().allMatch(range -> range.hasMajority(storingNodeIds::contains))) {
            throw new StoreException(
                StoreException.Code.UNAVAILABLE,
                "a majority of the replicas of a %s range is unreachable"
                    .formatted(span.keyspace()));
          }
          return new Receipt(segmentId, span, storingNodeIds);
        });
  }

  @Override
  public CompletableFuture<Long> publish(
      long loadId,
      List<Receipt> receipts,
      @Nullable RetractionCheck check,
      @Nullable IdempotencyKey idempotencyKey) {
    Map<Long, LongArrayList> segmentIdsByNode = new TreeMap<>();
    for (Receipt receipt : receipts) {
      for (long nodeId : receipt.nodeIds()) {
        segmentIdsByNode.computeIfAbsent(nodeId, _ -> new LongArrayList()).add(receipt.segmentId());
      }
    }
    // Without a client key, the load itself identifies the commit, so any node can repeat the call.
    TransactionId id =
        TransactionId.ofIdempotencyKey(
            idempotencyKey != null ? idempotencyKey.value() : "\0load " + loadId);
    return selectNodes(
            List.copyOf(segmentIdsByNode.keySet()),
            nodeId -> {
              long[] segmentIds = requireNonNull(segmentIdsByNode.get(nodeId)).toLongArray();
              return staging.sealLoad(nodeId, new ReplicaMethods.Seal(loadId, segmentIds));
            })
        .thenCompose(sealedNodeIds -> {
          LogRecord.Publish record =
              new LogRecord.Publish(id, loadId, findStagedSpans(receipts, sealedNodeIds));
          return committer.commit(
              new Committer.Request(
                  record,
                  idempotencyKey == null ? null : idempotencyKey.binding(),
                  check == null ? 0 : check.baseSnapshot(),
                  check == null ? null : check.scope(),
                  (after, through) -> findCollisions(record, after, through)),
              PUBLISH_TIMEOUT);
        })
        .whenComplete((_, _) -> {
          // The outcome may be that of an earlier load with the same key.
          if (idempotencyKey != null) {
            abort(loadId);
          }
        });
  }

  @Override
  public CompletableFuture<Void> abort(long loadId) {
    return context
        .leader()
        .call(LeaderMethods.ABORT_LOAD, loadId, CONTROL_TIMEOUT)
        .thenAccept(_ -> {});
  }

  /** Returns, for each range that the load changes, the nodes that have all of its segments. */
  private List<LogRecord.StagedSpan> findStagedSpans(
      List<Receipt> receipts, List<Long> sealedNodeIds) {
    RangeMap rangeMap = context.getState().getRangeMap();
    Map<Span, List<Long>> nodeIdsBySpan = new TreeMap<>(Span.START_ORDER);
    for (Receipt receipt : receipts) {
      for (Range range : rangeMap.findRanges(receipt.span())) {
        nodeIdsBySpan
            .computeIfAbsent(range.span(), _ -> new ArrayList<>(sealedNodeIds))
            .retainAll(receipt.nodeIds());
      }
    }
    return nodeIdsBySpan.entrySet().stream()
        .map(entry -> new LogRecord.StagedSpan(entry.getKey(), entry.getValue()))
        .toList();
  }

  private CompletableFuture<List<Key>> findCollisions(
      LogRecord.Publish publish, long afterTimestamp, long throughTimestamp) {
    CollisionQuery query = new CollisionQuery(publish.loadId(), afterTimestamp);
    return Futures.collect(
            publish.spans().stream()
                .filter(staged -> staged.span().keyspace() == Keyspace.SPO)
                .map(staged -> findCollision(staged, query, throughTimestamp, 0))
                .toList())
        .thenApply(
            results -> results.stream().flatMap(changes -> changes.keys().stream()).toList());
  }

  /** Asks the nodes that have all segments of the span, in turn, until one answers. */
  private CompletableFuture<CollisionFinder.Changes> findCollision(
      LogRecord.StagedSpan staged, CollisionQuery query, long snapshot, int attemptCount) {
    List<Peer> peers =
        context.getState().getNodes().stream()
            .filter(node -> staged.nodeIds().contains(node.getNodeId()))
            .filter(node -> !context.leaderTracker().isSuspected(node.getNodeId()))
            .map(NodeInfo::peer)
            .toList();
    if (attemptCount >= COLLISION_ATTEMPTS_PER_NODE * peers.size()) {
      return CompletableFuture.failedFuture(
          new StoreException(
              StoreException.Code.UNAVAILABLE, "no replica can validate load " + query.loadId()));
    }
    Peer peer = peers.get(attemptCount % peers.size());
    return collisionRead
        .readFrom(peer, snapshot, List.of(staged.span()), query, PREPARATION_TIMEOUT)
        .exceptionallyCompose(error ->
            StoreException.from(error).getCode() == StoreException.Code.SNAPSHOT_COLLECTED
                ? CompletableFuture.failedFuture(error)
                : findCollision(staged, query, snapshot, attemptCount + 1));
  }

  private CollisionFinder.Changes findLocalCollision(
      LocalRead read, List<Span> spans, CollisionQuery query) {
    Span span = spans.getFirst();
    Key key =
        context
            .replica()
            .findCollision(
                query.loadId(), span.interval(), query.afterTimestamp(), read.getTimestamp());
    // The store was read after the view was opened, so its coverage is checked again.
    context.getState().checkReadable(query.afterTimestamp());
    if (!context.replica().getServedSpans().contains(span)) {
      throw new StoreException(StoreException.Code.WRONG_NODE, "the range moved during the read");
    }
    return new CollisionFinder.Changes(key == null ? List.of() : List.of(key));
  }

  /** Returns the nodes for which {@code request} succeeds. */
  private static CompletableFuture<List<Long>> selectNodes(
      List<Long> nodeIds, LongFunction<CompletableFuture<Boolean>> request) {
    return Futures.collect(nodeIds.stream().map(request::apply).toList())
        .thenApply(results ->
            IntStream.range(0, nodeIds.size())
                .filter(results::get)
                .mapToObj(nodeIds::get)
                .toList());
  }
}
