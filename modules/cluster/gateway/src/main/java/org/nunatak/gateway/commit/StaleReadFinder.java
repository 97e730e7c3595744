package org.nunatak.gateway.commit;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Longs;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.nunatak.gateway.access.GraphFilter;
import org.nunatak.gateway.context.GatewayContext;
import org.nunatak.gateway.dictionary.TermResolver;
import org.nunatak.gateway.read.RangeReader;
import org.nunatak.protocol.Futures;
import org.nunatak.protocol.GraphScope;
import org.nunatak.protocol.Keyspace;
import org.nunatak.protocol.PatternSet;
import org.nunatak.protocol.Span;
import org.nunatak.protocol.SpanSet;
import org.nunatak.replica.LocalRead;
import org.nunatak.rpc.RpcMethod;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.Since;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.Key;
import org.nunatak.storage.read.StoreView;

/** Asks the replicas whether patterns have other matches at one timestamp than at another. */
final class StaleReadFinder {
  private static final int WIDTH = IndexOrder.COLUMN_COUNT;

  /** The keys of one request. */
  private static final int KEY_BATCH_SIZE = 1 << 17;

  /** The graphs that a replica reports at once if the update could not read all. */
  private static final int GRAPH_BATCH_SIZE = 1024;

  /**
   * Asks for matches of {@code patterns} whose presence differs from that at a timestamp: one in
   * each of up to {@code graphLimit} graphs that are not among {@code ignoredGraphIds}.
   *
   * @param keyIds unless empty, the sorted values of which a match has one as the first column of
   *     its key
   */
  record DifferenceQuery(
      long[] patterns,
      long afterTimestamp,
      int graphLimit,
      long[] ignoredGraphIds,
      @Since(6) long[] keyIds) {
    /** Omits the keys outside the sorted {@code spans}, unless that would leave none. */
    DifferenceQuery restrictKeys(List<Span> spans) {
      int start = findInsertionIndex(spans.getFirst().getStart().first());
      int end = findInsertionIndex(spans.getLast().getEnd().first()) + 1;
      return keyIds.length == 0
          ? this
          : new DifferenceQuery(
              patterns,
              afterTimestamp,
              graphLimit,
              ignoredGraphIds,
              Arrays.copyOfRange(
                  keyIds, Math.min(start, keyIds.length - 1), Math.min(end, keyIds.length)));
    }

    private int findInsertionIndex(long id) {
      int index = Arrays.binarySearch(keyIds, id);
      return index >= 0 ? index : -index - 1;
    }

    DifferenceQuery ignoreGraphs(long[] graphIds) {
      return new DifferenceQuery(
          patterns,
          afterTimestamp,
          graphLimit,
          Arrays.stream(Longs.concat(ignoredGraphIds, graphIds)).distinct().toArray(),
          keyIds);
    }
  }

  private final TermResolver resolver;

  private final GatewayContext context;
  private final RangeReader.Operation<DifferenceQuery, CollisionFinder.Changes> differenceRead;
  private final RangeReader.Operation<DifferenceQuery, CollisionFinder.Changes> differenceScan;

  StaleReadFinder(GatewayContext context, RangeReader reader, TermResolver resolver) {
    this.resolver = resolver;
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
      ReadSet reads, long afterTimestamp, long throughTimestamp, Deadline deadline) {
    if (afterTimestamp >= throughTimestamp || reads.patterns().length == 0) {
      return CompletableFuture.completedFuture(List.of());
    }
    long[] patterns = reads.patterns();
    ReadKeys keys =
        context.transport().getClusterVersion().getActiveVersion() >= 6 ? reads.keys() : null;
    int firstKeyedCell = keys == null ? patterns.length : keys.firstCell();
    int graphLimit = reads.graphs().includesAll() ? 1 : GRAPH_BATCH_SIZE;
    List<CompletableFuture<List<Key>>> parts = new ArrayList<>();
    if (firstKeyedCell > 0) {
      DifferenceQuery query =
          new DifferenceQuery(
              Arrays.copyOf(patterns, firstKeyedCell),
              afterTimestamp,
              graphLimit,
              new long[0],
              new long[0]);
      parts.add(
          readVisibleDifferences(query, Keyspace.SPO, reads.graphs(), throughTimestamp, deadline));
    }
    for (Keyspace keyspace :
        keys == null ? List.<Keyspace>of() : List.of(Keyspace.SPO, Keyspace.OSP)) {
      long[] ids =
          keyspace == Keyspace.SPO
              ? requireNonNull(keys).subjectIds()
              : requireNonNull(keys).objectIds();
      for (int start = 0; start < ids.length; start += KEY_BATCH_SIZE) {
        DifferenceQuery query =
            new DifferenceQuery(
                Arrays.copyOfRange(patterns, firstKeyedCell, patterns.length),
                afterTimestamp,
                graphLimit,
                new long[0],
                Arrays.copyOfRange(ids, start, Math.min(ids.length, start + KEY_BATCH_SIZE)));
        parts.add(
            readVisibleDifferences(query, keyspace, reads.graphs(), throughTimestamp, deadline));
      }
    }
    return Futures.collect(parts)
        .thenApply(results -> results.stream().flatMap(List::stream).toList());
  }

  /** Replicas know graphs only by ID, so this repeats the query without those that prove hidden. */
  private CompletableFuture<List<Key>> readVisibleDifferences(
      DifferenceQuery query,
      Keyspace keyspaceOfKeys,
      GraphScope graphs,
      long throughTimestamp,
      Deadline deadline) {
    return readDifferences(query, keyspaceOfKeys, throughTimestamp, deadline)
        .thenCompose(quads -> {
          if (quads.isEmpty() || graphs.includesAll()) {
            return CompletableFuture.completedFuture(quads);
          }
          long[] graphIds = quads.stream().mapToLong(Key::fourth).toArray();
          return resolver
              .getTerms(graphIds, graphIds.length, Integer.MAX_VALUE)
              .thenCompose(names -> {
                List<Key> visibleQuads =
                    IntStream.range(0, graphIds.length)
                        .filter(index -> GraphFilter.includesName(graphs, names, index))
                        .mapToObj(quads::get)
                        .toList();
                return visibleQuads.isEmpty()
                    ? readVisibleDifferences(
                        query.ignoreGraphs(graphIds),
                        keyspaceOfKeys,
                        graphs,
                        throughTimestamp,
                        deadline)
                    : CompletableFuture.completedFuture(visibleQuads);
              });
        });
  }

  private CompletableFuture<List<Key>> readDifferences(
      DifferenceQuery query, Keyspace keyspaceOfKeys, long throughTimestamp, Deadline deadline) {
    long[] patterns = query.patterns();
    long[] keyIds = query.keyIds();
    return context
        .waitForAppliedOrTimeout(throughTimestamp)
        .thenComposeAsync(
            _ ->
                (keyIds.length == 0 ? chooseOperation(patterns) : differenceScan)
                    .read(
                        throughTimestamp,
                        keyIds.length == 0
                            ? listSpans(patterns)
                            : List.of(
                                Span.of(
                                    keyspaceOfKeys,
                                    new Key(keyIds[0], 0, 0, 0),
                                    new Key(keyIds[keyIds.length - 1] + 1, 0, 0, 0))),
                        query::restrictKeys,
                        deadline.getRemaining()),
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
    LongSet seenGraphIds = new LongOpenHashSet(query.ignoredGraphIds());
    return new CollisionFinder.Changes(
        spans.stream()
            .flatMap(span ->
                read.getView()
                    .streamDifferences(
                        span.keyspace().getOrder(),
                        span.interval(),
                        query.afterTimestamp(),
                        read.getTimestamp(),
                        quad ->
                            patterns.coversPattern(quad, 0)
                                && (query.keyIds().length == 0
                                    || Arrays.binarySearch(
                                            query.keyIds(),
                                            quad[span.keyspace().getOrder().getQuadColumn(0)])
                                        >= 0)))
            .map(StoreView.Difference::quad)
            .filter(quad -> seenGraphIds.add(quad.fourth()))
            .limit(query.graphLimit())
            .toList());
  }
}
