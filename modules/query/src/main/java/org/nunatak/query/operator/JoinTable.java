package org.nunatak.query.operator;

import java.util.HashMap;
import java.util.Map;
import org.nunatak.query.execution.Worker;
import org.nunatak.query.table.Batch;
import org.nunatak.query.table.Buffers;
import org.nunatak.query.table.LongStore;
import org.nunatak.query.table.QueryMemory;
import org.nunatak.query.table.RowStore;
import org.nunatak.query.table.RowTable;

/**
 * The rows of the build side of a hash join. The first columns are the variables that the sides
 * share. Rows are added under the table's lock; after that, probes are concurrent.
 */
final class JoinTable {
  /** Further shared variables are compared after the hash lookup. */
  static final int MAX_KEY_COUNT = 16;

  /**
   * Hash chains. An entry holds the low half of a hash and a row index plus 1.
   *
   * @param heads the first entry of each bucket
   * @param links the entry that follows each row
   */
  record Index(LongStore heads, LongStore links, int bucketBits) {
    long getFirstEntry(long hash) {
      return heads.getValue(hash >>> -bucketBits);
    }
  }

  private final QueryMemory memory;
  private final RowStore rows;
  private final int[] slots;
  private final int sharedCount;
  private final Map<Integer, Index> indexesByKeyMask = new HashMap<>();

  /** The shared columns that are unbound in some row, and so cannot be hash keys. */
  private int partialColumnMask;

  JoinTable(QueryMemory memory, int[] slots, int sharedCount) {
    this.memory = memory;
    this.rows = new RowStore(memory, slots.length);
    this.slots = slots;
    this.sharedCount = sharedCount;
  }

  RowStore getRows() {
    return rows;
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
    for (int column = 0; column < Math.min(sharedCount, MAX_KEY_COUNT); column++) {
      if (Buffers.countBoundValues(columns[column], rowCount) < rowCount) {
        partialColumnMask |= 1 << column;
      }
    }
    rows.appendRows(columns, Batch.ALL_ROWS, rowCount);
    return true;
  }

  /** Returns the columns that can be keys for probes that bind those in {@code boundMask}. */
  synchronized int getKeyMask(int boundMask) {
    return boundMask & ~partialColumnMask;
  }

  synchronized Index getIndex(int keyMask, Worker worker) {
    return indexesByKeyMask.computeIfAbsent(keyMask, _ -> buildIndex(keyMask, worker));
  }

  /** Returns the elements of {@code columns} whose bits are in {@code mask}. */
  static long[][] selectColumns(long[][] columns, int mask) {
    long[][] selected = new long[Integer.bitCount(mask)][];
    for (int i = 0, bits = mask; bits != 0; bits &= bits - 1) {
      selected[i++] = columns[Integer.numberOfTrailingZeros(bits)];
    }
    return selected;
  }

  private Index buildIndex(int keyMask, Worker worker) {
    int rowCount = rows.getRowCount();
    int bucketBits = Integer.SIZE - Integer.numberOfLeadingZeros(rowCount | 1);
    LongStore heads = new LongStore(memory, 1L << bucketBits);
    LongStore links = new LongStore(memory, rowCount);
    long[][] columns = new long[slots.length][];
    long[] hashes = Buffers.NO_LONGS;
    for (int start = 0; start < rowCount; start += Batch.MAX_ROW_COUNT) {
      int count = Math.min(Batch.MAX_ROW_COUNT, rowCount - start);
      rows.readRows(start, count, columns);
      hashes = RowTable.hashRows(selectColumns(columns, keyMask), count, hashes);
      for (int i = 0; i < count; i++) {
        long bucket = hashes[i] >>> -bucketBits;
        links.setValue((long) start + i, heads.getValue(bucket));
        heads.setValue(bucket, hashes[i] << 32 | (start + i + 1));
      }
      worker.addWork(count);
    }
    return new Index(heads, links, bucketBits);
  }
}
