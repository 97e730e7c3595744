package org.nunatak.query.access;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import org.nunatak.gateway.cache.RowCache;
import org.nunatak.gateway.dictionary.RowTerms;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.term.TermIds;

/** One query's access to the {@link RowCache} of its node, for whole stars. */
record CachedRows(RowCache cache, RowTerms terms, long snapshot) {
  /** A larger batch amortizes its messages, and is unlikely to be cached completely. */
  static final int MAX_NODE_COUNT = 512;

  /** A full cache takes one of this many replies, so that rows read once rarely displace others. */
  private static final int ADMISSION_INTERVAL = 16;

  /**
   * Copies the stars of the sorted {@code nodes} to {@code target}. A star that is cached only in
   * part is left out, because fetching the rest in a later step would add a round.
   */
  void copyStars(IndexOrder order, Star star, long[] nodes, StarCache target) {
    long[] predicates = star.predicates();
    LongArrayList foundNodes = new LongArrayList();
    List<long[]> valuesByPrefix = new ArrayList<>();
    for (long node : nodes) {
      List<long[]> found = findStar(order, node, predicates);
      if (found != null) {
        foundNodes.add(node);
        valuesByPrefix.addAll(found);
      }
    }
    int rowCount =
        valuesByPrefix.stream().mapToInt(values -> values.length).sum() / RowCache.ROW_WIDTH;
    int[] prefixIndexes = new int[rowCount];
    long[][] columns = {null, null, new long[rowCount], new long[rowCount]};
    columns[Star.getPredicateColumn(order)] = new long[rowCount];
    for (int prefixIndex = 0, row = 0; row < rowCount; prefixIndex++) {
      long[] values = valuesByPrefix.get(prefixIndex);
      for (int offset = 0; offset < values.length; offset += RowCache.ROW_WIDTH, row++) {
        prefixIndexes[row] = prefixIndex;
        columns[Star.getPredicateColumn(order)][row] = predicates[prefixIndex % predicates.length];
        columns[Star.TARGET_COLUMN][row] = values[offset];
        columns[Star.TARGET_COLUMN + 1][row] = values[offset + 1];
      }
    }
    target.addRows(foundNodes.toLongArray(), predicates, columns, prefixIndexes);
  }

  /** Returns whether to add the stars of one round. */
  boolean drawAdmission() {
    return !cache.isFull() || ThreadLocalRandom.current().nextInt(ADMISSION_INTERVAL) == 0;
  }

  /** Adds the rows of {@code node}, and keeps the terms that came with them. */
  void addStar(IndexOrder order, long node, StarCache.Rows rows) {
    long[][] columns = rows.columns();
    LongArrayList termIds = LongArrayList.of(node);
    int row = rows.start();
    for (long predicate : rows.predicates()) {
      LongArrayList values = new LongArrayList();
      for (; row < rows.end() && columns[Star.getPredicateColumn(order)][row] == predicate; row++) {
        values.add(columns[Star.TARGET_COLUMN][row]);
        values.add(columns[Star.TARGET_COLUMN + 1][row]);
      }
      if (cache.addRows(order, node, predicate, snapshot, values.toLongArray())) {
        termIds.addAll(values);
      }
    }
    termIds.removeIf((long id) -> !TermIds.isMinted(id));
    terms.retainTerms(termIds);
  }

  /** Returns the cached values of each predicate, or null if one is missing. */
  private @Nullable List<long[]> findStar(IndexOrder order, long node, long[] predicates) {
    List<long[]> valuesByPredicate = new ArrayList<>();
    for (long predicate : predicates) {
      long[] values = cache.findRows(order, node, predicate, snapshot);
      if (values == null) {
        return null;
      }
      valuesByPredicate.add(values);
    }
    return valuesByPredicate;
  }
}
