package org.nunatak.gateway.bulk;

import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import org.nunatak.gateway.bulk.BulkCommits.RetractionCheck;
import org.nunatak.gateway.commit.Transaction;
import org.nunatak.gateway.read.QuadPages;
import org.nunatak.protocol.Keyspace;
import org.nunatak.protocol.LogRecord;
import org.nunatak.protocol.Span;
import org.nunatak.protocol.SpanSet;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.Key;

/**
 * Computes the correction with which a sealed replacement still leaves exactly its input in its
 * graphs, although other commits have changed them. The load has no row for a statement that must
 * stay as it was at the base snapshot, so the correction inverts the net changes of those
 * statements. Each call takes time by the changes since the previous one. Calls must not overlap.
 */
final class ReplacementRebaser {
  private static final int GRAPHS_PER_READ = 4096;
  private static final long[] ALL_GRAPHS = {};
  private static final Duration READ_TIMEOUT = Duration.ofMinutes(1);

  private final QuadPages pages;
  private final Executor executor;
  private final LogRecord.Publish load;
  private final long[] graphIds;

  /** Whether the correction through {@link #rebasedPosition} adds or retracts a quad. */
  private final Map<Key, Boolean> isAddedByQuad = new TreeMap<>();

  private long rebasedPosition;

  /** All retractions of {@code load} must have been read at the base snapshot of {@code check}. */
  ReplacementRebaser(
      QuadPages pages, Executor executor, LogRecord.Publish load, RetractionCheck check) {
    this.pages = pages;
    this.executor = executor;
    this.load = load;
    graphIds = check.replacedGraphIds();
    rebasedPosition = check.baseSnapshot();
  }

  /**
   * Returns the publication with its correction at the committed {@code position}, or empty, for
   * good, if that exceeds {@link Transaction#QUAD_LIMIT}.
   */
  CompletableFuture<Optional<LogRecord.Publish>> rebaseLoad(long position) {
    CompletableFuture<Void> result = CompletableFuture.completedFuture(null);
    if (Longs.contains(graphIds, IndexOrder.DEFAULT_GRAPH)) {
      result =
          invertChanges(
              new long[] {IndexOrder.DEFAULT_GRAPH}, List.of(Span.ofAll(Keyspace.SPO)), position);
    }
    for (List<Long> batch : Lists.partition(Longs.asList(graphIds), GRAPHS_PER_READ)) {
      result =
          result.thenComposeAsync(
              _ -> invertChanges(ALL_GRAPHS, listNamedGraphSpans(batch), position), executor);
    }
    return result.thenApplyAsync(
        _ -> {
          rebasedPosition = position;
          return isTooLarge()
              ? Optional.empty()
              : Optional.of(
                  new LogRecord.Publish(
                      load.id(),
                      load.loadId(),
                      load.spans(),
                      new LogRecord.Commit(load.id(), listQuads(true), listQuads(false))));
        },
        executor);
  }

  private static List<Span> listNamedGraphSpans(List<Long> graphIds) {
    return graphIds.stream()
        .filter(id -> id != IndexOrder.DEFAULT_GRAPH)
        .map(id -> Span.of(Keyspace.GSPO, new Key(id, 0, 0, 0), new Key(id + 1, 0, 0, 0)))
        .toList();
  }

  private boolean isTooLarge() {
    return isAddedByQuad.size() > Transaction.QUAD_LIMIT;
  }

  private CompletableFuture<Void> invertChanges(
      long[] filteredGraphIds, List<Span> spans, long position) {
    return readAllPages(
        new QuadPages.Query(new QuadPages.Changed(rebasedPosition), filteredGraphIds, true),
        spans,
        position,
        changes -> invertPages(changes, position));
  }

  private CompletableFuture<Void> invertPages(List<QuadPages.Page> changes, long position) {
    Map<Key, Boolean> inverses = new TreeMap<>();
    for (QuadPages.Page page : changes) {
      forEachQuad(page.adds(), quad -> inverses.put(quad, false));
      forEachQuad(page.retractions(), quad -> inverses.put(quad, true));
    }
    List<Span> quadSpans =
        inverses.keySet().stream()
            .map(quad -> Span.of(Keyspace.SPO, quad, quad.getSuccessor()))
            .toList();
    return readAllPages(
            new QuadPages.Query(new QuadPages.Staged(load.loadId()), ALL_GRAPHS, true),
            SpanSet.of(Lists.transform(load.spans(), LogRecord.StagedSpan::span))
                .intersect(SpanSet.of(quadSpans)),
            position,
            loadRows -> {
              loadRows.forEach(page ->
                  forEachQuad(Longs.concat(page.adds(), page.retractions()), inverses::remove));
              return CompletableFuture.completedFuture(null);
            })
        // A second change restores the state of the base snapshot.
        .thenRun(() ->
            inverses.forEach(
                (quad, isAdded) -> isAddedByQuad.merge(quad, isAdded, (_, _) -> null)));
  }

  /** Stops early if the correction is too large. */
  private CompletableFuture<Void> readAllPages(
      QuadPages.Query query,
      List<Span> spans,
      long position,
      Function<List<QuadPages.Page>, CompletableFuture<Void>> consumer) {
    CompletableFuture<Void> completion = new CompletableFuture<>();
    readNextPages(query, spans, position, consumer, completion);
    return completion;
  }

  /** A recursive composition would overflow the stack when the last of many pages completes it. */
  private void readNextPages(
      QuadPages.Query query,
      List<Span> spans,
      long position,
      Function<List<QuadPages.Page>, CompletableFuture<Void>> consumer,
      CompletableFuture<Void> completion) {
    if (spans.isEmpty() || isTooLarge()) {
      completion.complete(null);
      return;
    }
    List<Span> remainingSpans = new ArrayList<>();
    pages
        .readPages(query, SpanSet.of(spans).getSpans(), position, READ_TIMEOUT)
        .thenComposeAsync(
            nextPages -> {
              nextPages.forEach(page -> remainingSpans.addAll(page.remainingSpans()));
              return consumer.apply(nextPages);
            },
            executor)
        .thenRun(() -> readNextPages(query, remainingSpans, position, consumer, completion))
        .exceptionally(error -> {
          completion.completeExceptionally(error);
          return null;
        });
  }

  private static void forEachQuad(long[] quads, Consumer<Key> action) {
    for (int offset = 0; offset < quads.length; offset += IndexOrder.COLUMN_COUNT) {
      action.accept(Key.of(quads, offset));
    }
  }

  private long[] listQuads(boolean areAdded) {
    return isAddedByQuad.entrySet().stream()
        .filter(entry -> entry.getValue() == areAdded)
        .flatMapToLong(entry -> Arrays.stream(entry.getKey().toArray()))
        .toArray();
  }
}
