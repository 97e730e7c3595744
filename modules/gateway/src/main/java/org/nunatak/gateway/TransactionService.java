package org.nunatak.gateway;

import static com.google.common.base.Preconditions.checkArgument;

import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.nunatak.cluster.Keyspace;
import org.nunatak.cluster.LogRecord;
import org.nunatak.cluster.RangeMap;
import org.nunatak.cluster.Span;
import org.nunatak.cluster.SpanSet;
import org.nunatak.replica.LocalRead;
import org.nunatak.rpc.RpcMethod;
import org.nunatak.storage.IndexOrder;
import org.nunatak.storage.Key;

/** Commits transactions that travel in the log. */
final class TransactionService {
  /** Asks for one of {@code quads} that has changed after a timestamp. */
  record ChangeQuery(long[] quads, long afterTimestamp) {}

  /** The SPO keys that were found; at most one. */
  record Changes(List<Key> keys) {}

  private final GatewayContext context;
  private final Committer committer;
  private final RangeReader.Operation<ChangeQuery, Changes> changeRead;

  TransactionService(GatewayContext context, RangeReader reader, Committer committer) {
    this.context = context;
    this.committer = committer;
    changeRead =
        reader.register(
            RpcMethod.of("transaction.findChange", ChangeQuery.class, Changes.class),
            context.environment().getIoExecutor(),
            this::findLocalChange);
  }

  CompletableFuture<Long> commit(Transaction transaction, Duration timeout) {
    long[] retractions = transaction.retractions();
    int quadCount = (transaction.adds().length + retractions.length) / IndexOrder.COLUMN_COUNT;
    checkArgument(
        quadCount <= Transaction.QUAD_LIMIT,
        "the transaction has %s quads, more than %s",
        quadCount,
        Transaction.QUAD_LIMIT);
    LogRecord.Commit record =
        new LogRecord.Commit(
            context.createTransactionId(transaction.idempotencyKey()),
            transaction.adds(),
            retractions);
    return committer.commit(
        new Committer.Request(
            record,
            transaction.baseSnapshot(),
            null,
            (after, through) -> findCollisions(retractions, after, through, timeout)),
        timeout);
  }

  private CompletableFuture<List<Key>> findCollisions(
      long[] quads, long afterTimestamp, long throughTimestamp, Duration timeout) {
    RangeMap rangeMap = context.getState().getRangeMap();
    Set<Span> spans = new TreeSet<>(Span.START_ORDER);
    for (int offset = 0; offset < quads.length; offset += IndexOrder.COLUMN_COUNT) {
      spans.add(rangeMap.findRange(Keyspace.SPO, IndexOrder.SPO.getKey(quads, offset)).span());
    }
    ChangeQuery query = new ChangeQuery(quads, afterTimestamp);
    return context
        .waitBrieflyForApplied(throughTimestamp)
        .thenCompose(
            _ -> changeRead.read(throughTimestamp, List.copyOf(spans), _ -> query, timeout))
        .thenApply(
            parts -> parts.stream().flatMap(part -> part.response().keys().stream()).toList());
  }

  private Changes findLocalChange(LocalRead read, List<Span> spans, ChangeQuery query) {
    context.getState().checkReadable(query.afterTimestamp());
    SpanSet covered = SpanSet.of(spans);
    for (int offset = 0; offset < query.quads().length; offset += IndexOrder.COLUMN_COUNT) {
      Key key = IndexOrder.SPO.getKey(query.quads(), offset);
      if (covered.contains(Keyspace.SPO, key)
          && read.getView().getLastChange(IndexOrder.SPO, key, read.getTimestamp())
              > query.afterTimestamp()) {
        return new Changes(List.of(key));
      }
    }
    return new Changes(List.of());
  }
}
