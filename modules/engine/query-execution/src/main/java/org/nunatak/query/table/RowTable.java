package org.nunatak.query.table;

import java.util.Arrays;

/**
 * A hash table that numbers distinct rows in insertion order and can spill. Concurrent lookups are
 * safe while nothing is inserted.
 */
public final class RowTable implements AutoCloseable {
  public static final int ABSENT = -1;

  private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;
  private static final long TAG_MASK = 0xFFFF_FFFF_0000_0000L;

  private final QueryMemory memory;
  private final RowStore rows;

  /** Each bucket holds the high half of the hash and the row index plus 1, or 0 if it is empty. */
  private LongStore buckets;

  private int bucketBits = 3;

  public RowTable(QueryMemory memory, int width) {
    this.memory = memory;
    this.rows = new RowStore(memory, width);
    this.buckets = new LongStore(memory, 1L << bucketBits);
  }

  /** Hashes the first {@code count} rows into {@code buffer}, or a longer array, and returns it. */
  public static long[] hashRows(long[][] columns, int count, long[] buffer) {
    long[] hashes = Buffers.ensureLength(buffer, count);
    Arrays.fill(hashes, 0, count, 0);
    for (long[] column : columns) {
      for (int row = 0; row < count; row++) {
        hashes[row] = mixHash(hashes[row], column[row]);
      }
    }
    return hashes;
  }

  /** Returns the hash of {@code value} after columns whose hash is {@code previousHash}. */
  public static long mixHash(long previousHash, long value) {
    long hash = (previousHash ^ value) * MULTIPLIER;
    hash = (hash ^ (hash >>> 32)) * MULTIPLIER;
    return hash ^ (hash >>> 32);
  }

  public RowStore getRows() {
    return rows;
  }

  public int getRowCount() {
    return rows.getRowCount();
  }

  /** Makes room for {@code count} calls of {@link #insertRow}. */
  public void reserveRows(int count) {
    rows.reserveRows(count);
    long requiredBucketCount = 2L * (rows.getRowCount() + count);
    if (requiredBucketCount > 1L << bucketBits) {
      resizeBuckets(Long.SIZE - Long.numberOfLeadingZeros(requiredBucketCount - 1));
    }
  }

  /** Returns the index of a row of {@code columns}, which is the former row count if it is new. */
  public int insertRow(long[][] columns, int row, long hash) {
    long mask = (1L << bucketBits) - 1;
    for (long bucket = hash >>> -bucketBits; ; bucket = (bucket + 1) & mask) {
      long entry = buckets.getValue(bucket);
      if (entry == 0) {
        int index = rows.appendRow(columns, row);
        buckets.setValue(bucket, (hash & TAG_MASK) | (index + 1));
        return index;
      }
      if (((entry ^ hash) & TAG_MASK) == 0 && rows.matchesRow((int) entry - 1, columns, row)) {
        return (int) entry - 1;
      }
    }
  }

  /**
   * Inserts the rows {@code selection[start..end)} in order and stores their indexes in {@code
   * indexes}, by row. The first two passes have no branch on loaded data, so their cache misses
   * overlap; one row at a time would wait for a bucket and then for a key.
   */
  public void insertRows(
      long[][] columns, long[] hashes, int[] selection, int start, int end, int[] indexes) {
    reserveRows(end - start);
    for (int i = start; i < end; i++) {
      int row = selection[i];
      long entry = buckets.getValue(hashes[row] >>> -bucketBits);
      int tagMismatch = (int) (-((entry ^ hashes[row]) >>> 32) >> 63);
      indexes[row] = ((int) entry - 1) | tagMismatch;
    }
    for (int column = 0; column < columns.length; column++) {
      long[] keys = columns[column];
      for (int i = start; i < end; i++) {
        int row = selection[i];
        long difference = keys[row] ^ rows.getValue(indexes[row] & ~(indexes[row] >> 31), column);
        indexes[row] |= (int) ((difference | -difference) >> 63);
      }
    }
    for (int i = start; i < end; i++) {
      int row = selection[i];
      if (indexes[row] == ABSENT) {
        indexes[row] = insertRow(columns, row, hashes[row]);
      }
    }
  }

  /**
   * Stores the rows that {@link #insertRows} has added in {@code newRows}, which may be {@code
   * indexes}, and returns their number.
   *
   * @param firstNewIndex the table's row count before the insertion
   */
  public static int selectNewRows(int[] indexes, int count, int firstNewIndex, int[] newRows) {
    int newCount = 0;
    for (int row = 0; row < count; row++) {
      int isNew = indexes[row] == firstNewIndex + newCount ? 1 : 0;
      newRows[newCount] = row;
      newCount += isNew;
    }
    return newCount;
  }

  /** Inserts a row of {@code columns} and returns whether it is new. */
  public boolean addRow(long[][] columns, int row, long hash) {
    int formerRowCount = rows.getRowCount();
    return insertRow(columns, row, hash) == formerRowCount;
  }

  /** Returns the index of a row of {@code columns}, or {@link #ABSENT}. */
  public int findRow(long[][] columns, int row, long hash) {
    long mask = (1L << bucketBits) - 1;
    for (long bucket = hash >>> -bucketBits; ; bucket = (bucket + 1) & mask) {
      long entry = buckets.getValue(bucket);
      if (entry == 0) {
        return ABSENT;
      }
      if (((entry ^ hash) & TAG_MASK) == 0 && rows.matchesRow((int) entry - 1, columns, row)) {
        return (int) entry - 1;
      }
    }
  }

  /** Buckets are chosen by the high hash bits, so both arrays are traversed sequentially. */
  private void resizeBuckets(int newBits) {
    LongStore newBuckets = new LongStore(memory, 1L << newBits);
    long mask = (1L << newBits) - 1;
    for (long i = 0; i < 1L << bucketBits; i++) {
      long entry = buckets.getValue(i);
      if (entry != 0) {
        long bucket = entry >>> -newBits;
        while (newBuckets.getValue(bucket) != 0) {
          bucket = (bucket + 1) & mask;
        }
        newBuckets.setValue(bucket, entry);
      }
    }
    buckets.close();
    buckets = newBuckets;
    bucketBits = newBits;
  }

  @Override
  public void close() {
    rows.close();
    buckets.close();
  }
}
