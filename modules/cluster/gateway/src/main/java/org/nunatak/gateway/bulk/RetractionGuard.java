package org.nunatak.gateway.bulk;

import com.google.common.collect.Lists;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.nunatak.gateway.change.ChangeCounts;
import org.nunatak.gateway.change.ChangeCounts.GraphCounts;
import org.nunatak.gateway.change.ChangeReport;
import org.nunatak.gateway.dictionary.TermResolver;
import org.nunatak.protocol.LogRecord;
import org.nunatak.protocol.RetractionLimit;
import org.nunatak.runtime.StoreException;
import org.nunatak.term.TermBatch;

/** Refuses a sealed replacement that retracts too much. Thread-safe; does not block. */
record RetractionGuard(SealedChanges changes, TermResolver terms) {
  /** Without a limit, a graph of this size must keep half of it. */
  private static final long MIN_GUARDED_STATEMENT_COUNT = 100_000;

  /**
   * Fails with {@code INVALID_INPUT}. {@code snapshot} is that of the load's correction, or else
   * its base snapshot.
   */
  CompletableFuture<Void> checkLoad(
      LogRecord.Publish load, long snapshot, @Nullable RetractionLimit limit) {
    return findRefusal(load, snapshot, limit)
        .thenAccept(refusal ->
            refusal.ifPresent(message -> {
              throw new StoreException(StoreException.Code.INVALID_INPUT, message);
            }));
  }

  private CompletableFuture<Optional<String>> findRefusal(
      LogRecord.Publish load, long snapshot, @Nullable RetractionLimit limit) {
    // A rebased load leaves as many statements as before.
    if (limit == null ? load.correction() != null : limit.allowsAnything()) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    return changes
        .countLoad(
            load,
            load.correction() == null
                ? SealedChanges.Mode.COUNT_ROWS
                : SealedChanges.Mode.COUNT_CHANGES,
            snapshot)
        .thenCompose(counts ->
            limit == null || limit.isPercentage()
                ? checkGraphs(counts, limit)
                : CompletableFuture.completedFuture(checkTotal(counts, limit)));
  }

  private static Optional<String> checkTotal(ChangeCounts counts, RetractionLimit limit) {
    return limit.isExceeded(counts.retractedCount(), 0)
        ? Optional.of(
            String.format(
                Locale.ROOT,
                "the load would retract %,d statements, which exceeds --max-retracted %s",
                counts.retractedCount(),
                limit))
        : Optional.empty();
  }

  private CompletableFuture<Optional<String>> checkGraphs(
      ChangeCounts counts, @Nullable RetractionLimit limit) {
    // Only these graphs can exceed the limit, so no others are counted.
    List<GraphCounts> candidates =
        counts.graphs().stream()
            .filter(graph ->
                limit == null
                    ? 2 * (graph.retractedCount() - graph.addedCount())
                        > MIN_GUARDED_STATEMENT_COUNT
                    : graph.retractedCount() > 0)
            .toList();
    return changes
        .countGraphs(Lists.transform(candidates, GraphCounts::graphId), counts.timestamp())
        .thenCompose(sizesByGraph -> {
          List<GraphCounts> refused =
              candidates.stream()
                  .filter(graph ->
                      isExceeded(graph, sizesByGraph.getOrDefault(graph.graphId(), 0L), limit))
                  .toList();
          if (refused.isEmpty()) {
            return CompletableFuture.completedFuture(Optional.empty());
          }
          GraphCounts worst =
              Collections.max(refused, Comparator.comparingLong(GraphCounts::retractedCount));
          return terms
              .getTerms(new long[] {worst.graphId()}, 1, Integer.MAX_VALUE)
              .thenApply(names ->
                  Optional.of(
                      describeRefusal(
                          names,
                          worst,
                          sizesByGraph.getOrDefault(worst.graphId(), 0L),
                          refused.size() - 1,
                          limit)));
        });
  }

  private static boolean isExceeded(
      GraphCounts graph, long statementCount, @Nullable RetractionLimit limit) {
    return limit == null
        ? statementCount >= MIN_GUARDED_STATEMENT_COUNT
            && 2 * (graph.retractedCount() - graph.addedCount()) > statementCount
        : limit.isExceeded(graph.retractedCount(), statementCount);
  }

  private static String describeRefusal(
      TermBatch names,
      GraphCounts graph,
      long statementCount,
      int otherGraphCount,
      @Nullable RetractionLimit limit) {
    return String.format(
        Locale.ROOT,
        "the load would retract %,d of the %,d statements of %s and add %,d, %s%s%s",
        graph.retractedCount(),
        statementCount,
        names.isUnbound(0)
            ? "the default graph"
            : "<" + ChangeReport.formatGraphName(names, 0) + ">",
        graph.addedCount(),
        limit == null ? "which leaves less than half" : "which exceeds --max-retracted " + limit,
        otherGraphCount == 0 ? "" : ", as in %d more graph(s)".formatted(otherGraphCount),
        limit == null ? "; if that is intended, give --max-retracted 100%" : "");
  }
}
