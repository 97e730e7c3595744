package org.nunatak.gateway.commit;

import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.nunatak.gateway.context.GatewayContext;
import org.nunatak.gateway.read.RangeReader;
import org.nunatak.protocol.Keyspace;
import org.nunatak.protocol.PatternSet;
import org.nunatak.protocol.Span;
import org.nunatak.protocol.SpanSet;
import org.nunatak.replica.LocalRead;
import org.nunatak.rpc.RpcMethod;
import org.nunatak.runtime.Deadline;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.Key;
import org.nunatak.storage.read.StoreView;

/** Asks the replicas whether patterns have other matches at one timestamp than at another. */
final class StaleReadFinder {
  private static final int WIDTH = IndexOrder.COLUMN_COUNT;

  /** Asks for a match of {@code patterns} whose presence differs from that at a timestamp. */
  record DifferenceQuery(long[] patterns, long afterTimestamp) {}

  private final GatewayContext context;
  private final RangeReader.Operation<DifferenceQuery, CollisionFinder.Changes> differenceRead;
  private final RangeReader.Operation<DifferenceQuery, CollisionFinder.Changes> differenceScan;

  StaleReadFinder(GatewayContext context, RangeReader reader) {
    this.context = context;
    differenceRead =
        reader.register(
            RpcMethod.of(
                "transaction.findDifference", DifferenceQuery.class, CollisionFinder.Changes.class),
            context.environment().getIoExecutor(),
            this::findLocalDifference);
    differenceScan =
        reader.register(
            RpcMethod.ofBulk(
                "transaction.scanForDifference",
                DifferenceQuery.class,
                CollisionFinder.Changes.class),
            context.environment().getBulkReadExecutor(),
            this::findLocalDifference);
  }

  /** Returns the SPO keys of some matches that are present at only one of the timestamps. */
  CompletableFuture<List<Key>> findDifferences(
      long[] patterns, long afterTimestamp, long throughTimestamp, Deadline deadline) {
    if (afterTimestamp >= throughTimestamp || patterns.length == 0) {
      return CompletableFuture.completedFuture(List.of());
    }
    DifferenceQuery query = new DifferenceQuery(patterns, afterTimestamp);
    return context
        .waitForAppliedOrTimeout(throughTimestamp)
        .thenComposeAsync(
            _ ->
                chooseOperation(patterns)
                    .read(
                        throughTimestamp, listSpans(patterns), _ -> query, deadline.getRemaining()),
            context.environment().getIoExecutor())
        .thenApply(
            parts -> parts.stream().flatMap(part -> part.response().keys().stream()).toList());
  }

  /** A pattern without a subject and an object can span all statements of a load. */
  private RangeReader.Operation<DifferenceQuery, CollisionFinder.Changes> chooseOperation(
      long[] patterns) {
    for (int offset = 0; offset < patterns.length; offset += WIDTH) {
      if ((PatternSet.getBoundMask(patterns, offset) & (PatternSet.SUBJECT | PatternSet.OBJECT))
          == 0) {
        return differenceScan;
      }
    }
    return differenceRead;
  }

  private static List<Span> listSpans(long[] patterns) {
    return SpanSet.of(
            IntStream.range(0, patterns.length / WIDTH)
                .mapToObj(index -> findSpan(patterns, index * WIDTH))
                .toList())
        .getSpans();
  }

  /** Returns the keys with the longest prefix that the pattern binds in any order. */
  private static Span findSpan(long[] patterns, int offset) {
    Span span = Span.ofAll(Keyspace.SPO);
    int longestPrefixLength = 0;
    for (IndexOrder order : IndexOrder.values()) {
      long[] key = order.getKey(patterns, offset).toArray();
      int prefixLength =
          (int) Arrays.stream(key).takeWhile(id -> id != PatternSet.WILDCARD).count();
      if (prefixLength > longestPrefixLength && order.includesGraph(patterns[offset + WIDTH - 1])) {
        longestPrefixLength = prefixLength;
        Arrays.fill(key, prefixLength, WIDTH, 0);
        Key start = Key.of(key, 0);
        key[prefixLength - 1]++;
        span = Span.of(Keyspace.of(order), start, Key.of(key, 0));
      }
    }
    return span;
  }

  private CollisionFinder.Changes findLocalDifference(
      LocalRead read, List<Span> spans, DifferenceQuery query) {
    context.getState().checkReadable(query.afterTimestamp());
    PatternSet patterns = PatternSet.of(query.patterns());
    return new CollisionFinder.Changes(
        spans.stream()
            .flatMap(span ->
                read.getView()
                    .streamDifferences(
                        span.keyspace().getOrder(),
                        span.interval(),
                        query.afterTimestamp(),
                        read.getTimestamp(),
                        quad -> patterns.coversPattern(quad, 0)))
            .limit(1)
            .map(StoreView.Difference::quad)
            .toList());
  }
}
