package org.nunatak.query.execution;

import org.nunatak.query.table.Batch;
import org.nunatak.query.table.QueryMemory;
import org.nunatak.query.table.RowStore;

/** Collects rows, which can spill, and passes them on later. Not thread-safe. */
public final class RowBuffer implements RowWindow.RowConsumer, AutoCloseable {
  private final RowStore rows;
  private final long[][] readColumns;

  public RowBuffer(QueryMemory memory, int width) {
    rows = new RowStore(memory, width);
    readColumns = new long[width][];
  }

  public int getRowCount() {
    return rows.getRowCount();
  }

  @Override
  public boolean acceptRows(long[][] columns, int rowCount) {
    rows.appendRows(columns, Batch.ALL_ROWS, rowCount);
    return true;
  }

  /** Passes all rows to {@code consumer}, until it needs no more. */
  public void replayRows(RowWindow.RowConsumer consumer) {
    replayRows(0, rows.getRowCount(), consumer);
  }

  /** Passes the rows from {@code startIndex} to {@code endIndex} to {@code consumer}. */
  public void replayRows(int startIndex, int endIndex, RowWindow.RowConsumer consumer) {
    int rowLimit = Batch.getRowLimit(readColumns.length);
    for (int index = startIndex; index < endIndex; index += rowLimit) {
      int count = Math.min(rowLimit, endIndex - index);
      rows.readRows(index, count, readColumns);
      if (!consumer.acceptRows(readColumns, count)) {
        return;
      }
    }
  }

  @Override
  public void close() {
    rows.close();
  }
}
