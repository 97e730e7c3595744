package org.nunatak.query.table;

import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Solutions stored by column. A column is indexed by variable slot; an absent column and the ID 0
 * both mean unbound. An operator may read a batch only during the call that passes it.
 */
public final class Batch {
  /** The number of bits in a row index. */
  public static final int ROW_INDEX_BITS = 13;

  public static final int MAX_ROW_COUNT = 1 << ROW_INDEX_BITS;

  /** The row indexes from 0 to {@link #MAX_ROW_COUNT}, in order. Read-only. */
  @SuppressWarnings("MutablePublicArray") // Copying it on each use would dominate small queries.
  public static final int[] ALL_ROWS = IntStream.range(0, MAX_ROW_COUNT).toArray();

  /** The row index 0, repeated. Read-only. */
  @SuppressWarnings("MutablePublicArray") // As above.
  public static final int[] FIRST_ROW = new int[MAX_ROW_COUNT];

  /** The slot in which a nested pipeline carries the number of the outer row. */
  public static final int ROW_NUMBER_SLOT = 0;

  /**
   * The slot of the number of solutions that a row stands for, where 0 means 1. It is bound only if
   * a later step demands it.
   */
  public static final int WEIGHT_SLOT = 1;

  /** The numbers from 1 to {@link #MAX_ROW_COUNT}. Read-only. */
  @SuppressWarnings("MutablePublicArray") // As above.
  public static final long[] ROW_NUMBERS = LongStream.rangeClosed(1, MAX_ROW_COUNT).toArray();

  private static final int THREAD_BUFFER_BYTES = 4 << 20;
  private static final int MIN_BATCH_ROW_LIMIT = 8;
  private static final long[] UNBOUND_COLUMN = new long[MAX_ROW_COUNT];

  private final long[] @Nullable [] columns;
  private int rowCount;
  private int sortedSlot = -1;

  public Batch(int slotCount) {
    columns = new long[slotCount][];
  }

  /** Returns the batch of one solution that binds nothing. */
  public static Batch createUnit(int slotCount) {
    Batch batch = new Batch(slotCount);
    batch.rowCount = 1;
    return batch;
  }

  /** Returns the rows of a batch for a thread that holds {@code columnCount} columns at once. */
  public static int getRowLimit(long columnCount) {
    return Math.clamp(
        THREAD_BUFFER_BYTES / Long.BYTES / (columnCount + 1), MIN_BATCH_ROW_LIMIT, MAX_ROW_COUNT);
  }

  public int getRowCount() {
    return rowCount;
  }

  public void setRowCount(int rowCount) {
    this.rowCount = rowCount;
  }

  /**
   * Returns the variable by which the rows are sorted if they are consecutive rows of one scan, or
   * else -1. No other batch of that scan then has a value between the first and the last.
   */
  public int getSortedSlot() {
    return sortedSlot;
  }

  public void setSortedSlot(int slot) {
    sortedSlot = slot;
  }

  /** Returns the column of {@code slot}, or null if it is absent. */
  public long @Nullable [] findColumn(int slot) {
    return columns[slot];
  }

  /** Returns the column of {@code slot} for reading; an absent column reads as zeros. */
  public long[] getColumn(int slot) {
    long[] column = columns[slot];
    return column == null ? UNBOUND_COLUMN : column;
  }

  /** Stores the columns of {@code slots} in {@code target}, for reading, and returns it. */
  public long[][] getColumns(int[] slots, long[][] target) {
    for (int i = 0; i < slots.length; i++) {
      target[i] = getColumn(slots[i]);
    }
    return target;
  }

  public void setColumn(int slot, long @Nullable [] column) {
    columns[slot] = column;
  }

  /** Sets the column of {@code slots[i]} to {@code newColumns[i]}. */
  public void setColumns(int[] slots, long[][] newColumns) {
    for (int i = 0; i < slots.length; i++) {
      columns[slots[i]] = newColumns[i];
    }
  }

  /** Returns whether {@code rows} is the array {@link #ALL_ROWS}, which allows a shortcut. */
  @SuppressWarnings("ReferenceEquality") // The identity is the marker.
  public static boolean isAllRows(int[] rows) {
    return rows == ALL_ROWS;
  }

  /** Returns whether {@code rows} is the array {@link #FIRST_ROW}, which allows a shortcut. */
  @SuppressWarnings("ReferenceEquality") // The identity is the marker.
  public static boolean isFirstRow(int[] rows) {
    return rows == FIRST_ROW;
  }

  /** Returns whether two values of one variable can be merged. */
  public static boolean areCompatible(long left, long right) {
    return left == right || left == 0 || right == 0;
  }

  /** Returns a batch that owns a copy of the rows. */
  public Batch copyRows() {
    return selectRows(ALL_ROWS, rowCount);
  }

  /** Returns a batch that owns a copy of the rows from {@code start} to {@code end}. */
  public Batch copyRange(int start, int end) {
    Batch copy =
        selectRows(start == 0 ? ALL_ROWS : Arrays.copyOfRange(ALL_ROWS, start, end), end - start);
    copy.sortedSlot = sortedSlot;
    return copy;
  }

  /** Returns a batch that owns a copy of the rows {@code rows[0..count)}. */
  public Batch selectRows(int[] rows, int count) {
    Batch copy = new Batch(columns.length);
    for (int slot = 0; slot < columns.length; slot++) {
      long[] column = columns[slot];
      if (column != null) {
        long[] values = new long[count];
        Buffers.gatherValues(column, rows, count, values, 0);
        copy.columns[slot] = values;
      }
    }
    copy.rowCount = count;
    return copy;
  }
}
