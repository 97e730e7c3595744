package org.nunatak.query.operator.sort;

import java.util.List;
import org.nunatak.query.algebra.Pattern;
import org.nunatak.query.execution.Execution;
import org.nunatak.query.execution.Operator;
import org.nunatak.query.execution.RowWindow;
import org.nunatak.query.execution.Worker;

/** Sorts rows that arrive on several threads. Their first columns are the sort keys. */
interface Sorter extends AutoCloseable {
  /** Up to this many rows are selected in a buffer per thread, without storing the others. */
  int MAX_TOP_ROW_COUNT = 16_384;

  /** {@code slots} starts with the slots of {@code keys}; only {@code rowLimit} rows are needed. */
  static Sorter createSorter(
      Execution execution, List<Pattern.SortKey> keys, int[] slots, long rowLimit) {
    return rowLimit <= MAX_TOP_ROW_COUNT
        ? new TopSorter(execution.getTerms(), keys, slots, (int) rowLimit)
        : new SampleSorter(execution, keys, slots);
  }

  /** Returns the terminal of one thread. */
  Operator createBuffer(Worker worker);

  /** Passes the rows to {@code window} in order, once all have arrived. */
  void emitRows(Worker worker, RowWindow window);

  @Override
  default void close() {}
}
