package org.nunatak.query.execution;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import org.nunatak.query.table.LongStore;
import org.nunatak.query.table.RowTable;
import org.nunatak.runtime.StoreException;

/**
 * The rows of a run that {@link ServiceCallLog} may replace by another. They can stream until the
 * first response with a blank node. The last run then returns its rows without the streamed ones.
 * Not thread-safe.
 */
public final class RerunnableResult implements RowWindow.RowConsumer, AutoCloseable {
  private final Execution execution;
  private final int width;
  private final RowWindow.RowConsumer consumer;
  private final RowBuffer streamedRows;
  private final RowBuffer heldRows;
  private final boolean isRepeatable;
  private final boolean repeatsStreamedRows;
  private boolean needsRows = true;

  /**
   * Creates the result of one run.
   *
   * @param streamedRows the rows that {@code consumer} has received, which all runs share
   * @param isRepeatable whether another run has the same rows; if not, no row streams
   */
  public RerunnableResult(
      Execution execution,
      int width,
      RowBuffer streamedRows,
      boolean isRepeatable,
      RowWindow.RowConsumer consumer) {
    this.execution = execution;
    this.width = width;
    this.consumer = consumer;
    this.streamedRows = streamedRows;
    this.heldRows = new RowBuffer(execution.getMemory(), width);
    this.isRepeatable = isRepeatable;
    this.repeatsStreamedRows = streamedRows.getRowCount() > 0;
  }

  @Override
  public boolean acceptRows(long[][] columns, int rowCount) {
    if (!isRepeatable || execution.getServiceCallLog().hasBlankResponse()) {
      return heldRows.acceptRows(columns, rowCount);
    }
    streamedRows.acceptRows(columns, rowCount);
    needsRows = consumer.acceptRows(columns, rowCount);
    return needsRows;
  }

  /** Passes on the remaining rows, or returns false if the plan must run again. */
  public boolean finishRun() {
    if (needsRows && execution.getServiceCallLog().prepareRerun()) {
      return false;
    }
    if (repeatsStreamedRows) {
      passNewRows();
    } else {
      replayRows(heldRows, consumer);
    }
    return true;
  }

  /** Passes on the multiset difference of the held rows and the streamed ones. */
  private void passNewRows() {
    try (RowTable table = new RowTable(execution.getMemory(), width);
        LongStore copyCounts = new LongStore(execution.getMemory(), streamedRows.getRowCount())) {
      replayRows(
          streamedRows,
          (columns, rowCount) -> {
            long[][] ids = canonicalizeRows(columns, rowCount);
            long[] hashes = RowTable.hashRows(ids, rowCount, new long[rowCount]);
            table.reserveRows(rowCount);
            for (int row = 0; row < rowCount; row++) {
              int index = table.insertRow(ids, row, hashes[row]);
              copyCounts.setValue(index, copyCounts.getValue(index) + 1);
            }
            return true;
          });
      int[] missingRowCount = {streamedRows.getRowCount()};
      replayRows(
          heldRows,
          (columns, rowCount) -> {
            int[] newRows = subtractRows(table, copyCounts, columns, rowCount);
            missingRowCount[0] -= rowCount - newRows.length;
            long[][] newColumns = new long[width][];
            Arrays.setAll(
                newColumns,
                column -> Arrays.stream(newRows).mapToLong(row -> columns[column][row]).toArray());
            needsRows = newRows.length == 0 || consumer.acceptRows(newColumns, newRows.length);
            return needsRows;
          });
      if (needsRows && missingRowCount[0] > 0) {
        throw new StoreException(
            StoreException.Code.INVALID_INPUT,
            "the result of a SERVICE changed between two of its calls");
      }
    }
  }

  /** Removes one copy of each row from {@code copyCounts}, and returns the rows that had none. */
  private int[] subtractRows(RowTable table, LongStore copyCounts, long[][] columns, int rowCount) {
    long[][] ids = canonicalizeRows(columns, rowCount);
    long[] hashes = RowTable.hashRows(ids, rowCount, new long[rowCount]);
    IntList newRows = new IntArrayList();
    for (int row = 0; row < rowCount; row++) {
      int index = table.findRow(ids, row, hashes[row]);
      if (index == RowTable.ABSENT || copyCounts.getValue(index) == 0) {
        newRows.add(row);
      } else {
        copyCounts.setValue(index, copyCounts.getValue(index) - 1);
      }
    }
    return newRows.toIntArray();
  }

  /** A computed term can have another ID in each run. */
  private long[][] canonicalizeRows(long[][] columns, int rowCount) {
    return Arrays.stream(columns)
        .map(ids -> execution.getTerms().canonicalizeIds(ids, rowCount))
        .toArray(long[][]::new);
  }

  private void replayRows(RowBuffer rows, RowWindow.RowConsumer target) {
    Worker worker = new Worker(execution);
    rows.replayRows((columns, rowCount) -> {
      worker.addWork(rowCount);
      return target.acceptRows(columns, rowCount);
    });
  }

  @Override
  public void close() {
    heldRows.close();
  }
}
