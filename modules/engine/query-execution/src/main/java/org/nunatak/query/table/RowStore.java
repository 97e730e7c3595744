package org.nunatak.query.table;

import org.nunatak.runtime.StoreException;

/** An append-only list of fixed-width rows of IDs that can spill. */
public final class RowStore implements AutoCloseable {
  private static final int MAX_ROW_COUNT = Integer.MAX_VALUE - Batch.MAX_ROW_COUNT;

  private final int width;
  private final LongStore values;
  private int rowCount;

  public RowStore(QueryMemory memory, int width) {
    this.width = width;
    this.values = LongStore.createUninitialized(memory, 0);
  }

  public int getRowCount() {
    return rowCount;
  }

  public long getValue(int row, int column) {
    return values.getValue((long) row * width + column);
  }

  /** Makes room for {@code count} calls of {@link #appendRow}. */
  public void reserveRows(int count) {
    if (rowCount > MAX_ROW_COUNT - count) {
      throw new StoreException(
          StoreException.Code.LIMIT_EXCEEDED,
          "an intermediate result of the query exceeds %d rows".formatted(MAX_ROW_COUNT));
    }
    values.ensureCapacity(((long) rowCount + count) * width);
  }

  /** Appends one row of {@code columns}, for which room is reserved, and returns its index. */
  public int appendRow(long[][] columns, int row) {
    long offset = (long) rowCount * width;
    for (int column = 0; column < width; column++) {
      values.setValue(offset + column, columns[column][row]);
    }
    return rowCount++;
  }

  /** Appends the rows {@code rows[0..count)} of {@code columns}. */
  public void appendRows(long[][] columns, int[] rows, int count) {
    addEmptyRows(count);
    writeRows(rowCount - count, columns, rows, count);
  }

  /**
   * Overwrites the rows from {@code firstRow} on with {@code rows[0..count)} of {@code columns}.
   */
  public void writeRows(int firstRow, long[][] columns, int[] rows, int count) {
    for (int column = 0; column < width; column++) {
      values.writeValues((long) firstRow * width + column, width, columns[column], rows, count);
    }
  }

  /** Returns whether {@code count} more rows fit without moving the others. */
  public boolean hasCapacity(int count) {
    return ((long) rowCount + count) * width <= values.getCapacity();
  }

  /** Returns whether the row {@code index} equals the row {@code row} of {@code columns}. */
  public boolean matchesRow(int index, long[][] columns, int row) {
    long offset = (long) index * width;
    for (int column = 0; column < width; column++) {
      if (values.getValue(offset + column) != columns[column][row]) {
        return false;
      }
    }
    return true;
  }

  /** Copies {@code count} rows from {@code start} to {@code columns}, growing them as needed. */
  public void readRows(int start, int count, long[][] columns) {
    for (int column = 0; column < width; column++) {
      readColumn(column, start, count, columns);
    }
  }

  /** Copies one column of {@code count} rows from {@code start} to its array in {@code columns}. */
  public void readColumn(int column, int start, int count, long[][] columns) {
    long[] target = Buffers.ensureLength(columns[column], count);
    columns[column] = target;
    values.readValues((long) start * width + column, width, target, count);
  }

  /** Copies one column of the rows {@code rows[0..count)} to {@code target}. */
  public void gatherColumn(int column, int[] rows, int count, long[] target) {
    for (int i = 0; i < count; i++) {
      target[i] = getValue(rows[i], column);
    }
  }

  /** Appends rows of arbitrary values, which threads may then fill with {@link #copyRow}. */
  public void addEmptyRows(int count) {
    reserveRows(count);
    rowCount += count;
  }

  /** Copies the last columns of {@code count} rows of {@code source}, which may be wider. */
  public void copyRows(RowStore source, int[] sourceRows, int[] targetRows, int count) {
    for (int column = 0; column < width; column++) {
      int sourceColumn = source.width - width + column;
      for (int i = 0; i < count; i++) {
        values.setValue(
            (long) targetRows[i] * width + column, source.getValue(sourceRows[i], sourceColumn));
      }
    }
  }

  /**
   * Overwrites the row {@code targetRow} with the last columns of a row of {@code source}, which
   * may be wider.
   */
  public void copyRow(RowStore source, int sourceRow, int targetRow) {
    for (int column = 0; column < width; column++) {
      values.setValue(
          (long) targetRow * width + column,
          source.getValue(sourceRow, source.width - width + column));
    }
  }

  /** Sorts the rows from {@code start} to {@code end} by {@code column}. */
  public void sortRows(int start, int end, int column) {
    it.unimi.dsi.fastutil.Arrays.quickSort(
        start,
        end,
        (first, second) -> Long.compare(getValue(first, column), getValue(second, column)),
        this::swapRows);
  }

  private void swapRows(int first, int second) {
    for (int column = 0; column < width; column++) {
      long value = getValue(first, column);
      values.setValue((long) first * width + column, getValue(second, column));
      values.setValue((long) second * width + column, value);
    }
  }

  @Override
  public void close() {
    values.close();
  }
}
