package org.nunatak.query.operator;

import java.util.Arrays;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.StampedLock;
import org.jspecify.annotations.Nullable;
import org.nunatak.query.execution.SharedResult;
import org.nunatak.query.execution.Worker;
import org.nunatak.query.table.Batch;
import org.nunatak.query.table.Buffers;
import org.nunatak.query.table.QueryMemory;
import org.nunatak.query.table.RowStore;
import org.nunatak.term.TermIds;

/**
 * The rows of the build side of a hash join. The first columns are the variables that the sides
 * share. Threads first add rows at once, and after that probe at once.
 */
final class JoinTable implements AutoCloseable {
  /** Further shared variables are compared after the index lookup. */
  static final int MAX_KEY_COUNT = 16;

  /**
   * Smaller tables are only indexed, so that small queries allocate little and touch no shared
   * counter.
   */
  private static final int MIN_LARGE_ROW_COUNT = 256;

  private final QueryMemory memory;
  private final RowStore rows;
  private final int[] slots;
  private final int sharedCount;

  /** Held shared to write rows, and exclusively to move them. */
  private final StampedLock resizeLock = new StampedLock();

  private final Map<Integer, SharedResult<JoinIndex>> indexesByKeyMask = new ConcurrentHashMap<>(2);
  private final Queue<Runnable> closeActions = new ConcurrentLinkedQueue<>();

  /** For each possible key column, the bits that are set in some row, and those set in all. */
  private final long[] bitsInAnyRow;

  private final long[] bitsInAllRows;

  /** The IDs of the only shared column; null if there are several, or few rows are expected. */
  private final @Nullable KeyRanges keyRanges;

  private final Map<Boolean, SharedResult<Optional<KeyCounts>>> countsByIsBitmap =
      new ConcurrentHashMap<>(2);

  /** The shared columns that are unbound in some row, and so cannot be keys. */
  private int partialColumnMask;

  JoinTable(QueryMemory memory, int[] slots, int sharedCount, int expectedRowCount) {
    this.memory = memory;
    this.rows = new RowStore(memory, slots.length);
    this.slots = slots;
    this.sharedCount = sharedCount;
    this.bitsInAnyRow = new long[Math.min(sharedCount, MAX_KEY_COUNT)];
    this.bitsInAllRows = new long[bitsInAnyRow.length];
    this.keyRanges =
        sharedCount == 1 && expectedRowCount >= MIN_LARGE_ROW_COUNT ? new KeyRanges(memory) : null;
    Arrays.fill(bitsInAllRows, -1);
    rows.reserveRows(expectedRowCount);
  }

  int getSharedCount() {
    return sharedCount;
  }

  int getRowCount() {
    return rows.getRowCount();
  }

  /** Returns the sorted, distinct values of a shared column, or null if a row does not bind it. */
  long @Nullable [] findKeys(int column) {
    long[][] columns = new long[slots.length][];
    rows.readColumn(column, 0, rows.getRowCount(), columns);
    long[] keys = columns[column];
    int count = Buffers.sortDistinct(keys);
    return count > 0 && keys[0] == TermIds.UNBOUND ? null : Arrays.copyOf(keys, count);
  }

  boolean addRows(Batch batch) {
    int rowCount = batch.getRowCount();
    long[][] columns = batch.getColumns(slots, new long[slots.length][]);
    for (int column = 0; column < bitsInAnyRow.length; column++) {
      long[] ids = columns[column];
      long anyBits = 0;
      long allBits = -1;
      for (int row = 0; row < rowCount; row++) {
        anyBits |= ids[row];
        allBits &= ids[row];
      }
      recordBits(
          column,
          anyBits,
          allBits,
          allBits == 0 && Buffers.countBoundValues(ids, rowCount) < rowCount);
    }
    if (keyRanges != null) {
      keyRanges.addIds(columns[0], rowCount);
    }
    int firstRow = claimRows(rowCount);
    long stamp = resizeLock.readLock();
    try {
      rows.writeRows(firstRow, columns, Batch.ALL_ROWS, rowCount);
    } finally {
      resizeLock.unlockRead(stamp);
    }
    return true;
  }

  private synchronized void recordBits(int column, long anyBits, long allBits, boolean isPartial) {
    bitsInAnyRow[column] |= anyBits;
    bitsInAllRows[column] &= allBits;
    partialColumnMask |= isPartial ? 1 << column : 0;
  }

  /** Appends empty rows and returns the index of the first. */
  private synchronized int claimRows(int count) {
    if (!rows.hasCapacity(count)) {
      long stamp = resizeLock.writeLock();
      try {
        rows.reserveRows(count);
      } finally {
        resizeLock.unlockWrite(stamp);
      }
    }
    rows.addEmptyRows(count);
    return rows.getRowCount() - count;
  }

  /** Returns the index for probes that bind the shared columns in {@code boundMask}. */
  JoinIndex getIndex(int boundMask, boolean isOverlapTested, Worker worker) {
    int keyMask = boundMask & ~partialColumnMask;
    return indexesByKeyMask
        .computeIfAbsent(keyMask, _ -> new SharedResult<>())
        .getValue(worker, () -> buildIndex(keyMask, isOverlapTested, JoinIndex.UNSORTED, worker));
  }

  /** Returns the positions for probes that bind the shared columns in {@code boundMask}. */
  KeyPositions createPositions(int boundMask) {
    return new KeyPositions(
        boundMask & ~partialColumnMask, bitsInAnyRow, bitsInAllRows, keyRanges, rows.getRowCount());
  }

  /**
   * Returns the row counts for probes that bind {@code boundMask}, or null if they need an index.
   */
  @Nullable KeyCounts findCounts(int boundMask, boolean isBitmap, Worker worker) {
    KeyPositions positions =
        getRowCount() < MIN_LARGE_ROW_COUNT ? null : createPositions(boundMask);
    if (positions == null || !positions.isExact(sharedCount)) {
      return null;
    }
    return countsByIsBitmap
        .computeIfAbsent(isBitmap, _ -> new SharedResult<>())
        .getValue(
            worker,
            () -> {
              Optional<KeyCounts> counts =
                  Optional.ofNullable(
                      KeyCounts.tryCountRows(memory, rows, positions, isBitmap, worker));
              counts.ifPresent(built -> closeActions.add(built::close));
              return counts;
            })
        .orElse(null);
  }

  /**
   * Returns an index of the only shared column in which the rows of each key are sorted by the next
   * column, and releases the table's own rows. The table can have no other index.
   */
  JoinIndex convertToSortedIndex(Worker worker) {
    JoinIndex index = buildIndex(1, false, 1, worker);
    rows.close();
    return index;
  }

  private JoinIndex buildIndex(
      int keyMask, boolean isOverlapTested, int sortColumn, Worker worker) {
    KeyPositions positions = createPositions(keyMask);
    int omittedColumnCount = !isOverlapTested && positions.isExact(sharedCount) ? sharedCount : 0;
    JoinIndex index =
        new JoinIndex(
            memory, rows, slots.length, positions, omittedColumnCount, sortColumn, worker);
    closeActions.add(index::close);
    return index;
  }

  /** Releases the memory of a table that ends before its query. */
  @Override
  public synchronized void close() {
    closeActions.forEach(Runnable::run);
    closeActions.clear();
    if (keyRanges != null) {
      keyRanges.close();
    }
    rows.close();
  }
}
