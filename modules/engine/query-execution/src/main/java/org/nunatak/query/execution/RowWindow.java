package org.nunatak.query.execution;

import java.util.Arrays;

/** Applies OFFSET and LIMIT to a stream of rows. Not thread-safe. */
public final class RowWindow {
  /** Consumes rows. Returns false if no further rows are needed. */
  @FunctionalInterface
  public interface RowConsumer {
    boolean acceptRows(long[][] columns, int rowCount);
  }

  private final RowConsumer consumer;
  private long rowsToSkip;
  private long rowsToPass;

  public RowWindow(long offset, long limit, RowConsumer consumer) {
    this.consumer = consumer;
    this.rowsToSkip = offset;
    this.rowsToPass = limit;
  }

  /** Passes on those of the rows that are in the window. Returns false once it is complete. */
  public boolean pushRows(long[][] columns, int rowCount) {
    int start = (int) Math.min(rowsToSkip, rowCount);
    int count = (int) Math.min(rowsToPass, rowCount - start);
    rowsToSkip -= start;
    if (count == 0) {
      return rowsToPass > 0;
    }
    long[][] passed = columns;
    if (start > 0) {
      passed = new long[columns.length][];
      Arrays.setAll(passed, i -> Arrays.copyOfRange(columns[i], start, start + count));
    }
    long remaining = rowsToPass - count;
    rowsToPass = 0;
    if (consumer.acceptRows(passed, count)) {
      rowsToPass = remaining;
    }
    return rowsToPass > 0;
  }

  /** Returns a terminal for any number of threads that pushes the columns {@code slots}. */
  public SerialOperator createTerminal(int[] slots) {
    long[][] columns = new long[slots.length][];
    return batch -> {
      synchronized (this) {
        return pushRows(batch.getColumns(slots, columns), batch.getRowCount());
      }
    };
  }
}
