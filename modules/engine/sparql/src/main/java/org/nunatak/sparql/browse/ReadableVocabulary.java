package org.nunatak.sparql.browse;

import com.google.common.collect.Lists;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.Key;
import org.nunatak.storage.key.KeyInterval;

/**
 * Lists all classes or predicates of a restricted user's graphs. Which ones a bounded search omits
 * would reveal hidden terms; see journal/term-order.md.
 *
 * @param scanner reads only the readable statements
 * @param graphIntervals the GSPO keys of all readable statements, if they are known
 */
record ReadableVocabulary(BoundedScanner scanner, @Nullable List<KeyInterval> graphIntervals) {
  /** Up to this many statements of named graphs are read whole, which skips all hidden ones. */
  private static final long MAX_GRAPH_ROW_COUNT = 1 << 18;

  /**
   * Returns pages of POS keys that have every readable value of {@code column} in {@code
   * intervals}.
   */
  Stream<List<Key>> streamKeys(VocabularyColumn column, Supplier<List<KeyInterval>> intervals) {
    if (graphIntervals == null
        || scanner.source().estimateRowCount(IndexOrder.GSPO, graphIntervals)
            > MAX_GRAPH_ROW_COUNT) {
      return scanner.streamRunHeads(IndexOrder.POS, intervals.get(), column.getRunColumnCount());
    }
    return scanner
        .streamKeys(IndexOrder.GSPO, graphIntervals)
        .map(
            page -> column.selectIriKeys(Lists.transform(page, VocabularyColumn::convertGraphKey)));
  }
}
