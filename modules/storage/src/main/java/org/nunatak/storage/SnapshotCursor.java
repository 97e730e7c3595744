package org.nunatak.storage;

import org.jspecify.annotations.Nullable;

/**
 * Merges the sources of an index into the statements that are visible at one snapshot. Each source
 * yields at most one version per key. Rows are copied in spans that end at the next source's key,
 * and long spans are decoded straight into the caller's arrays.
 */
final class SnapshotCursor implements StatementCursor {
  private static final long[][] NO_COLUMNS = {};

  private final SourceSelector selector;
  private final SourceHeap heap;
  private final long[] start = new long[Rows.KEY_WIDTH];
  private final long[] end = new long[Rows.KEY_WIDTH];

  private long[][] prefixColumns = NO_COLUMNS;
  private int prefixLength;
  private int prefixIndex;
  private int prefixLimit;

  SnapshotCursor(SourceSelector selector) {
    this.selector = selector;
    heap = selector.getHeap();
  }

  @Override
  public void seek(long[] startKey, long[] endKey) {
    selector.seek(startKey, endKey);
    orderSources();
  }

  @Override
  public int read(long[] @Nullable [] columns, int offset, int limit) {
    int rowCount = 0;
    while (rowCount < limit) {
      if (heap.getSize() == 0) {
        if (!selector.advancePartition()) {
          break;
        }
        orderSources();
        continue;
      }
      RowSource first = heap.getFirst();
      RowSource second = heap.getSecond();
      if (second != null
          && Rows.compareKeys(first.rows, first.offset, second.rows, second.offset) == 0) {
        rowCount += readSharedKey(columns, offset + rowCount);
        continue;
      }
      if (first.offset < first.limit) {
        rowCount += readBuffered(first, second, columns, offset + rowCount, limit - rowCount);
      }
      if (first.offset == first.limit) {
        rowCount += first.readUnbuffered(columns, offset + rowCount, limit - rowCount, second);
      }
      if (rowCount < limit || second != null) {
        heap.updateFirst();
      }
    }
    return rowCount;
  }

  @Override
  public long countRemainingRows() {
    long rowCount = 0;
    for (int readCount; (readCount = read(NO_COLUMNS, 0, Integer.MAX_VALUE)) > 0; ) {
      rowCount += readCount;
    }
    return rowCount;
  }

  @Override
  public void seekPrefixes(long[][] newPrefixColumns, int newPrefixLength, int from, int to) {
    prefixColumns = newPrefixColumns;
    prefixLength = newPrefixLength;
    prefixIndex = from;
    prefixLimit = to;
    if (from < to) {
      seekPrefix();
    }
  }

  @Override
  public int readMatches(long[] @Nullable [] columns, int[] prefixIndexes, int offset, int limit) {
    int rowCount = 0;
    while (prefixIndex < prefixLimit) {
      int matchLimit = rowCount + read(columns, offset + rowCount, limit - rowCount);
      while (rowCount < matchLimit) {
        prefixIndexes[offset + rowCount++] = prefixIndex;
      }
      if (rowCount == limit) {
        break;
      }
      if (++prefixIndex < prefixLimit) {
        seekPrefix();
      }
    }
    return rowCount;
  }

  private void seekPrefix() {
    for (int column = 0; column < Rows.KEY_WIDTH; column++) {
      end[column] = start[column] = column < prefixLength ? prefixColumns[column][prefixIndex] : 0;
    }
    if (prefixLength == 0) {
      end[0] = Long.MAX_VALUE;
    } else {
      end[prefixLength - 1]++;
    }
    seek(start, end);
  }

  /** A single source keeps its buffer empty, so that it can be read without one. */
  private void orderSources() {
    if (heap.getSize() > 1) {
      heap.buildHeap();
    }
  }

  /** Consumes a key that several sources hold, of which the first has the newest version. */
  private int readSharedKey(long[] @Nullable [] columns, int columnOffset) {
    RowSource newest = heap.getFirst();
    int rowCount = copyRowIfVisible(newest.rows, newest.offset, columns, columnOffset);
    Rows.copyKey(newest.rows, newest.offset, start, 0);
    do {
      heap.skipRow();
    } while (heap.getSize() > 0
        && Rows.compareKeys(heap.getFirst().rows, heap.getFirst().offset, start, 0) == 0);
    return rowCount;
  }

  /** Consumes buffered rows below the row of {@code bound}, of which there is at least one. */
  private static int readBuffered(
      RowSource source,
      @Nullable RowSource bound,
      long[] @Nullable [] columns,
      int columnOffset,
      int maxRowCount) {
    long[] rows = source.rows;
    int offset = source.offset;
    int rowCount = 0;
    do {
      rowCount += copyRowIfVisible(rows, offset, columns, columnOffset + rowCount);
      offset += Rows.WIDTH;
    } while (offset < source.limit
        && rowCount < maxRowCount
        && (bound == null || Rows.compareKeys(rows, offset, bound.rows, bound.offset) < 0));
    source.offset = offset;
    return rowCount;
  }

  private static int copyRowIfVisible(
      long[] rows, int offset, long[] @Nullable [] columns, int columnOffset) {
    if (Rows.isRetraction(rows[offset + Rows.VERSION_COLUMN])) {
      return 0;
    }
    for (int column = 0; column < columns.length; column++) {
      long[] target = columns[column];
      if (target != null) {
        target[columnOffset] = rows[offset + column];
      }
    }
    return 1;
  }
}
