package org.nunatak.sparql.browse;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.Key;
import org.nunatak.storage.key.KeyInterval;
import org.nunatak.term.TermIds;

/**
 * Reads the classes or predicates of a restricted user's graphs, and omits only those that a {@link
 * MatchCollector} does not need. Which ones a bounded search omits would reveal hidden terms; see
 * journal/term-order.md.
 *
 * @param scanner reads only the readable statements
 * @param graphIntervals the GSPO keys of all readable statements, if they are known
 */
record ReadableVocabulary(BoundedScanner scanner, @Nullable List<KeyInterval> graphIntervals) {
  /** Up to this many statements of named graphs are read whole, which skips all hidden ones. */
  private static final long MAX_GRAPH_ROW_COUNT = 1 << 18;

  private static final int PAGE_VALUE_COUNT = 2048;

  /** {@code candidateFinder} returns IDs that include all matches in a column. */
  void collectMatches(
      List<MatchCollector> collectors, Function<VocabularyColumn, RangeSet<Long>> candidateFinder) {
    if (graphIntervals != null
        && scanner.source().estimateRowCount(IndexOrder.GSPO, graphIntervals)
            <= MAX_GRAPH_ROW_COUNT) {
      readGraphs(graphIntervals, collectors);
    } else {
      collectors.forEach(
          collector -> readCandidates(candidateFinder.apply(collector.getColumn()), collector));
    }
  }

  private void readGraphs(List<KeyInterval> intervals, List<MatchCollector> collectors) {
    List<LongOpenHashSet> valueSets = collectors.stream().map(_ -> new LongOpenHashSet()).toList();
    scanner.visitKeys(
        IndexOrder.GSPO,
        intervals,
        graphKey -> {
          Key key = VocabularyColumn.convertGraphKey(graphKey);
          for (int index = 0; index < collectors.size(); index++) {
            VocabularyColumn column = collectors.get(index).getColumn();
            if (column.containsKey(key) && TermIds.isIri(column.getValue(key))) {
              valueSets.get(index).add(column.getValue(key));
            }
          }
        });
    for (int index = 0; index < collectors.size(); index++) {
      long[] values = valueSets.get(index).toLongArray();
      Arrays.sort(values);
      collectors.get(index).addValues(values);
    }
  }

  private void readCandidates(RangeSet<Long> candidateIds, MatchCollector collector) {
    VocabularyColumn column = collector.getColumn();
    int columnCount = column.getRunColumnCount();
    List<KeyInterval> singleRuns = new ArrayList<>();
    RangeSet<Long> remainingIds = TreeRangeSet.create();
    for (Range<Long> ids : candidateIds.asRanges()) {
      if (ids.upperEndpoint() - ids.lowerEndpoint() == 1) {
        singleRuns.add(column.createInterval(ids.lowerEndpoint(), ids.upperEndpoint()));
      } else {
        remainingIds.add(ids);
      }
    }
    collector.addValues(
        column.listValues(
            scanner.readRunHeads(IndexOrder.POS, singleRuns, columnCount, Integer.MAX_VALUE)));
    while (!remainingIds.isEmpty() && !collector.exceedsLimit()) {
      List<KeyInterval> intervals = column.streamIntervals(remainingIds).toList();
      long[] values =
          column.listValues(
              scanner.readRuns(IndexOrder.POS, intervals, columnCount, 1, PAGE_VALUE_COUNT));
      collector.addValues(values);
      if (values.length < PAGE_VALUE_COUNT) {
        return;
      }
      remainingIds.remove(Range.lessThan(collector.getNextId()));
    }
  }
}
