package org.nunatak.gateway.commit;

import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.nunatak.gateway.context.GatewayContext;
import org.nunatak.gateway.read.RangeReader;
import org.nunatak.protocol.Keyspace;
import org.nunatak.protocol.RangeMap;
import org.nunatak.protocol.Span;
import org.nunatak.protocol.SpanSet;
import org.nunatak.replica.LocalRead;
import org.nunatak.rpc.RpcMethod;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.Key;
import org.nunatak.storage.read.GraphReplacement;

/** Searches the SPO ranges for changes of the statements that a transaction retracts. */
public final class CollisionFinder {
  /** Asks for one of {@code quads} that has changed after a timestamp. */
  record ChangeQuery(long[] quads, long afterTimestamp, List<GraphReplacement> replacements) {}

  /** The SPO keys that were found; at most one. */
  public record Changes(List<Key> keys) {}

  private final GatewayContext context;
  private final RangeReader.Operation<ChangeQuery, Changes> changeRead;

  CollisionFinder(GatewayContext context, RangeReader reader) {
    this.context = context;
    changeRead =
        reader.register(
            RpcMethod.of("transaction.findChange", ChangeQuery.class, Changes.class),
            context.environment().getIoExecutor(),
            this::findLocalChange);
  }

  /** Returns some of {@code quads} that a commit in the interval has written, if there are any. */
  CompletableFuture<List<Key>> findCollisions(
      long[] quads,
      long afterTimestamp,
      long throughTimestamp,
      List<GraphReplacement> replacements,
      Duration timeout) {
    if (afterTimestamp >= throughTimestamp) {
      return CompletableFuture.completedFuture(List.of());
    }
    RangeMap rangeMap = context.getState().getRangeMap();
    Set<Span> spans = new TreeSet<>(Span.START_ORDER);
    for (int offset = 0; offset < quads.length; offset += IndexOrder.COLUMN_COUNT) {
      spans.add(rangeMap.findRange(Keyspace.SPO, IndexOrder.SPO.getKey(quads, offset)).span());
    }
    ChangeQuery query = new ChangeQuery(quads, afterTimestamp, replacements);
    return context
        .waitForAppliedOrTimeout(throughTimestamp)
        .thenCompose(
            _ -> changeRead.read(throughTimestamp, List.copyOf(spans), _ -> query, timeout))
        .thenApply(
            parts -> parts.stream().flatMap(part -> part.response().keys().stream()).toList());
  }

  private Changes findLocalChange(LocalRead read, List<Span> spans, ChangeQuery query) {
    context.getState().checkReadable(query.afterTimestamp());
    SpanSet covered = SpanSet.of(spans);
    Predicate<long[]> hasChanged =
        read.getView()
            .createChangeTest(query.afterTimestamp(), read.getTimestamp(), query.replacements());
    for (int offset = 0; offset < query.quads().length; offset += IndexOrder.COLUMN_COUNT) {
      Key key = IndexOrder.SPO.getKey(query.quads(), offset);
      if (covered.contains(Keyspace.SPO, key) && hasChanged.test(key.toArray())) {
        return new Changes(List.of(key));
      }
    }
    return new Changes(List.of());
  }
}
