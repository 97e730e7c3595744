package org.nunatak.query.operator.sort;

import org.nunatak.query.execution.Operator;
import org.nunatak.query.execution.RowWindow;
import org.nunatak.query.execution.Worker;

/** Sorts rows that arrive on several threads. Their first columns are the sort keys. */
interface Sorter extends AutoCloseable {
  /** Up to this many rows are selected in a buffer per thread, without storing the others. */
  int MAX_TOP_ROW_COUNT = 16_384;

  /** Returns the terminal of one thread. */
  Operator createBuffer(Worker worker);

  /** Passes the rows to {@code window} in order, once all have arrived. */
  void emitRows(Worker worker, RowWindow window);

  @Override
  default void close() {}
}
