package org.nunatak.readcopy;

import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import com.google.common.primitives.Longs;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.ObjLongConsumer;
import java.util.stream.LongStream;
import org.nunatak.gateway.context.Column;
import org.nunatak.gateway.read.RangeReader;
import org.nunatak.protocol.Futures;
import org.nunatak.protocol.Keyspace;
import org.nunatak.protocol.Span;
import org.nunatak.protocol.SpanSet;
import org.nunatak.runtime.Empty;
import org.nunatak.storage.key.Key;
import org.nunatak.term.TermIds;

/**
 * Measures keyspaces and columns on their replicas, once for the cluster. Confined to the copy
 * loop.
 */
final class SizeEstimator {
  private static final Duration MEASUREMENT_INTERVAL = Duration.ofSeconds(30);

  /** The objects of a predicate compress less by subject than the subjects do by object. */
  private static final int EXTRA_BYTES_PER_SUBJECT_ROW = 1;

  /** The ID, length, slot and share of a block of a term in a {@code TermSubset}. */
  private static final int TERM_OVERHEAD_BYTES = 9;

  private static final double TERM_COMPRESSION_RATIO = 0.4;

  private final CopyContext context;
  private final CopySources sources;
  private Map<Column, Long> bytesByColumn = new HashMap<>();
  private List<Long> bytesByKeyspace = List.of();
  private boolean isMeasuring;
  private long nextMeasurementNanos;

  SizeEstimator(CopyContext context, CopySources sources) {
    this.context = context;
    this.sources = sources;
    nextMeasurementNanos = context.loop().getNanoTime();
  }

  Map<Column, Long> getBytesByColumn() {
    return bytesByColumn;
  }

  List<Long> getBytesByKeyspace() {
    return bytesByKeyspace;
  }

  /** Measures those of {@code columns} that have no size, or everything if the sizes are old. */
  void updateSizes(Set<Column> columns) {
    long nowNanos = context.loop().getNanoTime();
    boolean isRefresh = nowNanos - nextMeasurementNanos >= 0;
    Set<Column> measuredColumns =
        isRefresh ? columns : Sets.difference(columns, bytesByColumn.keySet());
    if (isMeasuring || (!isRefresh && measuredColumns.isEmpty())) {
      return;
    }
    isMeasuring = true;
    List<Span> predicateSpans =
        listSpans(Sets.filter(measuredColumns, column -> column.kind() != Column.Kind.ONE_OBJECT));
    CompletableFuture<List<CopySources.SpanSize>> classes =
        measureSpans(
            listSpans(
                Sets.filter(measuredColumns, column -> column.kind() == Column.Kind.ONE_OBJECT)));
    CompletableFuture<List<CopySources.SpanSize>> keyspaces =
        measureSpans(isRefresh ? SpanSet.ALL.getSpans() : List.of());
    CompletableFuture<Map<Column, Long>> estimates =
        measureSpans(predicateSpans)
            .thenComposeAsync(
                pieces ->
                    measureTerms(pieces)
                        .thenApplyAsync(
                            lengths -> estimateColumns(pieces, lengths), context.loop()),
                context.loop());
    Futures.onCompletion(
        CompletableFuture.allOf(keyspaces, estimates, classes),
        context.loop(),
        _ -> {
          isMeasuring = false;
          for (CopySources.SpanSize piece : classes.join()) {
            Key start = piece.span().getStart();
            estimates
                .join()
                .merge(
                    new Column(start.first(), Column.Kind.ONE_OBJECT, start.second()),
                    piece.byteCount(),
                    Long::sum);
          }
          if (!isRefresh) {
            bytesByColumn.putAll(estimates.join());
            return;
          }
          long[] byteCounts = new long[Keyspace.values().length];
          keyspaces
              .join()
              .forEach(piece -> byteCounts[piece.span().keyspace().ordinal()] += piece.byteCount());
          bytesByKeyspace = Longs.asList(byteCounts);
          bytesByColumn = estimates.join();
          nextMeasurementNanos = nowNanos + MEASUREMENT_INTERVAL.toNanos();
        },
        _ -> isMeasuring = false);
  }

  private static List<Span> listSpans(Set<Column> columns) {
    return columns.stream().map(Column::getObjectSpan).distinct().sorted(Span.START_ORDER).toList();
  }

  private CompletableFuture<List<CopySources.SpanSize>> measureSpans(List<Span> spans) {
    return readSpans(sources.sizes, spans, _ -> Empty.INSTANCE)
        .thenApply(
            parts -> parts.stream().flatMap(part -> part.response().pieces().stream()).toList());
  }

  /** Returns the length of each minted subject and object among the samples. */
  private CompletableFuture<Map<Long, Integer>> measureTerms(List<CopySources.SpanSize> pieces) {
    long[] ids =
        pieces.stream()
            .flatMap(piece -> piece.samples().stream())
            .flatMapToLong(key -> LongStream.of(key.second(), key.third()))
            .filter(TermIds::isMinted)
            .distinct()
            .toArray();
    SpanSet shards =
        SpanSet.of(
            Arrays.stream(ids)
                .mapToInt(TermIds::getShard)
                .distinct()
                .mapToObj(Span::ofShard)
                .toList());
    return readSpans(
            sources.termLengths, shards.getSpans(), spans -> CopySources.selectIds(ids, spans))
        .thenApplyAsync(
            parts -> {
              Map<Long, Integer> lengthsById = new HashMap<>();
              for (RangeReader.Part<int[]> part : parts) {
                long[] partIds = CopySources.selectIds(ids, part.spans());
                for (int index = 0; index < partIds.length; index++) {
                  lengthsById.put(partIds[index], part.response()[index]);
                }
              }
              return lengthsById;
            },
            context.loop());
  }

  private static <Q, R> CompletableFuture<List<RangeReader.Part<R>>> readSpans(
      RangeReader.Operation<Q, R> operation,
      List<Span> spans,
      Function<List<Span>, Q> createRequest) {
    return spans.isEmpty()
        ? CompletableFuture.completedFuture(List.of())
        : operation.read(RangeReader.ANY_SNAPSHOT, spans, createRequest, CopyContext.CALL_TIMEOUT);
  }

  /** Each row counts as a distinct subject, because POS does not tell how many there are. */
  private static Map<Column, Long> estimateColumns(
      List<CopySources.SpanSize> pieces, Map<Long, Integer> lengthsById) {
    Map<Column, Long> sizes = new HashMap<>();
    for (CopySources.SpanSize piece : pieces) {
      ObjLongConsumer<Column.Kind> addBytes =
          (kind, byteCount) ->
              sizes.merge(new Column(piece.span().getStart().first(), kind), byteCount, Long::sum);
      addBytes.accept(Column.Kind.BY_OBJECT, piece.byteCount());
      addBytes.accept(
          Column.Kind.BY_SUBJECT,
          piece.byteCount() + EXTRA_BYTES_PER_SUBJECT_ROW * piece.rowCount());
      addBytes.accept(
          Column.Kind.OBJECT_TERMS,
          estimateTermBytes(
              piece.objectCount(), Lists.transform(piece.samples(), Key::second), lengthsById));
      addBytes.accept(
          Column.Kind.SUBJECT_TERMS,
          estimateTermBytes(
              piece.rowCount(), Lists.transform(piece.samples(), Key::third), lengthsById));
    }
    return sizes;
  }

  private static long estimateTermBytes(
      long termCount, List<Long> sampledIds, Map<Long, Integer> lengthsById) {
    double meanBytes =
        sampledIds.stream()
            .mapToInt(id -> lengthsById.getOrDefault(id, 0))
            .mapToDouble(
                length -> length == 0 ? 0 : TERM_OVERHEAD_BYTES + TERM_COMPRESSION_RATIO * length)
            .average()
            .orElse(0);
    return (long) (meanBytes * (double) termCount);
  }
}
