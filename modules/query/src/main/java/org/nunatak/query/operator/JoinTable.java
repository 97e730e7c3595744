package org.nunatak.query.operator;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.nunatak.query.execution.Worker;
import org.nunatak.query.table.Batch;
import org.nunatak.query.table.Buffers;
import org.nunatak.query.table.QueryMemory;
import org.nunatak.query.table.RowStore;

/**
 * The rows of the build side of a hash join. The first columns are the variables that the sides
 * share. Rows are added under the table's lock; after that, probes are concurrent.
 */
final class JoinTable {
  /** Further shared variables are compared after the index lookup. */
  static final int MAX_KEY_COUNT = 16;

  private final QueryMemory memory;
  private final RowStore rows;
  private final int[] slots;
  private final int sharedCount;
  private final Map<Integer, JoinIndex> indexesByKeyMask = new HashMap<>();

  /** For each possible key column, the bits that are set in some row, and those set in all. */
  private final long[] bitsInAnyRow;

  private final long[] bitsInAllRows;

  /** The shared columns that are unbound in some row, and so cannot be keys. */
  private int partialColumnMask;

  JoinTable(QueryMemory memory, int[] slots, int sharedCount, int expectedRowCount) {
    this.memory = memory;
    this.rows = new RowStore(memory, slots.length);
    this.slots = slots;
    this.sharedCount = sharedCount;
    this.bitsInAnyRow = new long[Math.min(sharedCount, MAX_KEY_COUNT)];
    this.bitsInAllRows = new long[bitsInAnyRow.length];
    Arrays.fill(bitsInAllRows, -1);
    rows.reserveRows(expectedRowCount);
  }

  int[] getSlots() {
    return slots;
  }

  int getSharedCount() {
    return sharedCount;
  }

  synchronized boolean addRows(Batch batch) {
    int rowCount = batch.getRowCount();
    long[][] columns = batch.getColumns(slots, new long[slots.length][]);
    for (int column = 0; column < bitsInAnyRow.length; column++) {
      long[] ids = columns[column];
      long anyBits = bitsInAnyRow[column];
      long allBits = bitsInAllRows[column];
      for (int row = 0; row < rowCount; row++) {
        anyBits |= ids[row];
        allBits &= ids[row];
      }
      bitsInAnyRow[column] = anyBits;
      bitsInAllRows[column] = allBits;
      if (allBits == 0 && Buffers.countBoundValues(ids, rowCount) < rowCount) {
        partialColumnMask |= 1 << column;
      }
    }
    rows.appendRows(columns, Batch.ALL_ROWS, rowCount);
    return true;
  }

  /** Returns the index for probes that bind the shared columns in {@code boundMask}. */
  synchronized JoinIndex getIndex(int boundMask, Worker worker) {
    return indexesByKeyMask.computeIfAbsent(
        boundMask & ~partialColumnMask,
        keyMask -> {
          KeyPositions positions =
              new KeyPositions(keyMask, bitsInAnyRow, bitsInAllRows, rows.getRowCount());
          return new JoinIndex(memory, rows, slots.length, positions, worker);
        });
  }
}
