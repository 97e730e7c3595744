package org.nunatak.query.execution;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.nunatak.query.table.Batch;
import org.nunatak.query.table.Buffers;
import org.nunatak.query.table.Weights;
import org.nunatak.runtime.memory.MemoryAccount;
import org.nunatak.runtime.memory.Priority;

/** Builds an operator's output from pairs of left and right rows, and pushes it on in batches. */
public final class BatchWriter {
  /** The rows that a batch may have without a reservation of its own. */
  public static final int SMALL_BATCH_ROW_COUNT = 32;

  /** A larger batch gains little on local data. */
  private static final int MEDIUM_BATCH_ROW_COUNT = 512;

  /** The keys, row indexes and matches that the next operator holds for each row. */
  private static final int SCRATCH_BYTES_PER_ROW = 48;

  /** The buffers with which the next operator merges a batch that is not small with an index. */
  private static final int MERGE_BUFFER_BYTES = 40 << 10;

  private final MemoryAccount account;
  private final int[] slots;
  private final Operator next;
  private final Batch output;
  private final long[] @Nullable [] buffers;
  private final int planRowLimit;

  /** The rows for which memory is reserved. */
  private int rowLimit;

  private int rowCount;
  private int flushRowCount;

  /** Creates a writer of the columns {@code slots}. */
  public BatchWriter(PipelineDriver driver, int[] slots, Operator next) {
    this.slots = slots;
    this.next = next;
    this.output = driver.getExecution().createBatch();
    this.buffers = new long[slots.length][];
    this.account = driver.getBatchAccount();
    this.planRowLimit = driver.getExecution().getBatchRowLimit();
    this.rowLimit = Math.min(planRowLimit, SMALL_BATCH_ROW_COUNT);
    this.flushRowCount = Math.min(planRowLimit, driver.getFirstBatchRowCount());
  }

  /** Returns the number of rows at which the next batch is pushed, which grows with each batch. */
  public int getFlushRowCount() {
    return flushRowCount;
  }

  /** Sets {@link Batch#getSortedSlot} of later batches. No rows may be buffered. */
  public void setSortedSlot(int slot) {
    output.setSortedSlot(slot);
  }

  /**
   * Appends {@code count} rows, each of which merges {@code leftRows[i]} and {@code rightRows[i]}.
   * A variable that both bind gets the left value, and weights are multiplied. Returns false if no
   * further rows are needed.
   */
  public boolean appendRows(
      Batch left, int[] leftRows, @Nullable Batch right, int[] rightRows, int count) {
    return writeRows(left, leftRows, right, rightRows, count, false);
  }

  /** Appends rows as {@link #appendRows} does and then flushes, which can avoid copies. */
  public boolean pushRows(
      Batch left, int[] leftRows, @Nullable Batch right, int[] rightRows, int count) {
    return writeRows(left, leftRows, right, rightRows, count, true);
  }

  /** Pushes the selected rows of {@code source} together with any earlier ones. */
  public boolean pushRows(Batch source, int[] rows, int count) {
    int[] selectedRows =
        count == source.getRowCount() && isAscending(rows, count) ? Batch.ALL_ROWS : rows;
    return writeRows(source, selectedRows, null, rows, count, true);
  }

  /** Pushes the buffered rows, if any. Returns false if no further rows are needed. */
  public boolean flushRows() {
    if (rowCount == 0) {
      return true;
    }
    output.setRowCount(rowCount);
    if (rowCount >= flushRowCount) {
      flushRowCount = Math.min(planRowLimit, 4 * flushRowCount);
    }
    rowCount = 0;
    boolean needsMoreRows = next.pushBatch(output);
    for (int slot : slots) {
      output.setColumn(slot, null);
    }
    return needsMoreRows;
  }

  private static boolean isAscending(int[] rows, int count) {
    return Arrays.equals(rows, 0, count, Batch.ALL_ROWS, 0, count);
  }

  private boolean writeRows(
      Batch left,
      int[] leftRows,
      @Nullable Batch right,
      int[] rightRows,
      int count,
      boolean mustFlush) {
    if (rowCount + count > rowLimit) {
      growRowLimit(Math.min(planRowLimit, rowCount + count));
    }
    if (count > rowLimit) {
      return writeSlices(left, leftRows, right, rightRows, count);
    }
    if (rowCount + count > rowLimit && !flushRows()) {
      return false;
    }
    boolean flushes = mustFlush || rowCount + count >= flushRowCount;
    boolean mayShare = flushes && rowCount == 0;
    for (int i = 0; i < slots.length && count > 0; i++) {
      long[] leftColumn = left.findColumn(slots[i]);
      long[] rightColumn = right == null ? null : right.findColumn(slots[i]);
      if (leftColumn != null && rightColumn != null && slots[i] == Batch.WEIGHT_SLOT) {
        long[] target = reserveColumn(i, count);
        for (int row = 0; row < count; row++) {
          target[rowCount + row] =
              Weights.multiplyWeights(leftColumn[leftRows[row]], rightColumn[rightRows[row]]);
        }
      } else if (leftColumn != null && rightColumn != null) {
        long[] target = reserveColumn(i, count);
        for (int row = 0; row < count; row++) {
          long value = leftColumn[leftRows[row]];
          target[rowCount + row] = value != 0 ? value : rightColumn[rightRows[row]];
        }
      } else if (leftColumn != null) {
        writeColumn(i, leftColumn, leftRows, count, mayShare);
      } else if (rightColumn != null) {
        writeColumn(i, rightColumn, rightRows, count, mayShare);
      } else if (output.findColumn(slots[i]) != null) {
        Arrays.fill(reserveColumn(i, count), rowCount, rowCount + count, 0);
      }
    }
    rowCount += count;
    return !flushes || flushRows();
  }

  /** Returns the priority of the memory by which a batch grows to {@code rowCount}. */
  static Priority getPriority(int rowCount) {
    return rowCount > MEDIUM_BATCH_ROW_COUNT ? Priority.OPTIONAL : Priority.PREFERRED;
  }

  /** Raises {@code rowLimit} to {@code requiredRowCount} or more, as far as the memory allows. */
  private void growRowLimit(int requiredRowCount) {
    long rowBytes = (long) slots.length * Long.BYTES;
    while (rowLimit < requiredRowCount) {
      int newLimit = Math.min(planRowLimit, 4 * rowLimit);
      if (!account.tryReserveBytes(
          getReceiverBytes(rowLimit, newLimit) + (newLimit - rowLimit) * rowBytes,
          getPriority(newLimit))) {
        flushRowCount = Math.min(flushRowCount, rowLimit);
        return;
      }
      rowLimit = newLimit;
    }
  }

  /** Returns the heap by which an operator grows if its batches grow to {@code newRowLimit}. */
  static long getReceiverBytes(int rowLimit, int newRowLimit) {
    return (rowLimit == SMALL_BATCH_ROW_COUNT ? MERGE_BUFFER_BYTES : 0)
        + (long) (newRowLimit - rowLimit) * SCRATCH_BYTES_PER_ROW;
  }

  private boolean writeSlices(
      Batch left, int[] leftRows, @Nullable Batch right, int[] rightRows, int count) {
    int sliceRowCount = rowLimit;
    for (int start = 0; start < count; start += sliceRowCount) {
      int end = Math.min(count, start + sliceRowCount);
      int[] leftSlice = Arrays.copyOfRange(leftRows, start, end);
      int[] rightSlice = Arrays.copyOfRange(rightRows, start, end);
      if (!writeRows(left, leftSlice, right, rightSlice, end - start, true)) {
        return false;
      }
    }
    return true;
  }

  private void writeColumn(int index, long[] source, int[] rows, int count, boolean mayShare) {
    if (mayShare && (Batch.isAllRows(rows) || (count == 1 && rows[0] == 0))) {
      output.setColumn(slots[index], source);
    } else {
      Buffers.gatherValues(source, rows, count, reserveColumn(index, count), rowCount);
    }
  }

  /** Returns an output column with room for {@code count} more rows. */
  private long[] reserveColumn(int index, int count) {
    long[] buffer = Buffers.ensureLength(buffers[index], rowCount + count);
    buffers[index] = buffer;
    if (output.findColumn(slots[index]) == null) {
      Arrays.fill(buffer, 0, rowCount, 0);
    }
    output.setColumn(slots[index], buffer);
    return buffer;
  }
}
