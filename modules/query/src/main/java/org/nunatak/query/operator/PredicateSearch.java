package org.nunatak.query.operator;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nunatak.query.access.RowReader;
import org.nunatak.query.execution.Lane;
import org.nunatak.storage.IndexOrder;
import org.nunatak.storage.KeyInterval;

/** Tells from one column whether a part of the SPO order holds a predicate. */
final class PredicateSearch {
  private static final int BLOCK_ROW_COUNT = 2048;

  private PredicateSearch() {}

  static boolean containsPredicate(Lane lane, List<KeyInterval> intervals, long predicateId) {
    RowReader reader = lane.getBindings().source().openReader(IndexOrder.SPO);
    long[] predicates = new long[BLOCK_ROW_COUNT];
    long[] @Nullable [] columns = {null, predicates, null, null};
    int[] prefixIndexes = new int[BLOCK_ROW_COUNT];
    reader.seekIntervals(intervals);
    for (int count = BLOCK_ROW_COUNT; count == BLOCK_ROW_COUNT; ) {
      count = reader.readRows(columns, prefixIndexes, BLOCK_ROW_COUNT);
      lane.getWorker().addWork(count / 2);
      for (int row = 0; row < count; row++) {
        if (predicates[row] == predicateId) {
          return true;
        }
      }
    }
    return false;
  }
}
