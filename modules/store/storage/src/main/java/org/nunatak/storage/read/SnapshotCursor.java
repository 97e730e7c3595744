package org.nunatak.storage.read;

import org.jspecify.annotations.Nullable;
import org.nunatak.storage.row.Rows;

/**
 * Merges the sources of an index into the statements that are visible at one snapshot. Each source
 * yields at most one version per key. A single source is decoded straight into the caller's arrays,
 * and a large clean one among others goes through an {@link OverlayMerger}.
 */
final class SnapshotCursor implements StatementCursor {
  private static final long[][] NO_COLUMNS = {};

  /** A clean source with fewer rows is cheaper to merge row by row. */
  private static final int MIN_BASE_ROW_COUNT = 32;

  /** The most prefixes whose blocks are requested from the disk at once. */
  private static final int PREFETCH_PREFIX_COUNT = 64;

  private final SourceSelector selector;
  private final SourceHeap heap;
  private final long[] start = new long[Rows.KEY_WIDTH];
  private final long[] end = new long[Rows.KEY_WIDTH];

  private long[][] prefixColumns = NO_COLUMNS;
  private int prefixLength;
  private int prefixIndex;
  private int prefixLimit;
  private int prefetchedPrefixLimit;

  private long hintValue = RowSource.NO_SELECTION;

  private @Nullable RunCounts runCounts;
  private @Nullable OverlayMerger merger;

  /** The source that {@link #merger} merges with the heap, or null. */
  private @Nullable SegmentSource base;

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
      if (base != null && merger != null) {
        rowCount += merger.mergeRows(base, columns, offset + rowCount, limit - rowCount);
        base = base.countCleanRows() > 0 ? base : null;
        continue;
      }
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
          && Rows.hasEqualKeys(first.rows, first.offset, second.rows, second.offset)) {
        rowCount += copyRowIfVisible(first.rows, first.offset, columns, offset + rowCount);
        heap.skipKey();
        continue;
      }
      if (first.offset < first.limit) {
        rowCount += readBuffered(first, second, columns, offset + rowCount, limit - rowCount);
      }
      if (first.offset == first.limit && second == null) {
        rowCount += first.readUnbuffered(columns, offset + rowCount, limit - rowCount);
      }
      if (rowCount < limit || second != null) {
        heap.updateFirst();
      }
    }
    return rowCount;
  }

  @Override
  public void setFilterHint(long value) {

    hintValue = value;
  }

  @Override
  public void setRunCounts(RunCounts counts) {
    runCounts = counts;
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
    prefetchedPrefixLimit = from;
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
    if (prefixIndex >= prefetchedPrefixLimit && prefixIndex + 1 < prefixLimit) {
      prefetchPrefixes();
    }
    selectPrefix(prefixIndex);
    seek(start, end);
  }

  /** Overlaps the disk reads of the next prefixes, if the page cache is missing data. */
  private void prefetchPrefixes() {
    prefetchedPrefixLimit = Math.min(prefixIndex + PREFETCH_PREFIX_COUNT, prefixLimit);
    BlockPrefetcher prefetcher = selector.createPrefetcher();
    for (int index = prefixIndex; prefetcher != null && index < prefetchedPrefixLimit; index++) {
      selectPrefix(index);
      prefetcher.prefetchStart(start, end);
    }
  }

  private void selectPrefix(int index) {
    for (int column = 0; column < Rows.KEY_WIDTH; column++) {
      end[column] = start[column] = column < prefixLength ? prefixColumns[column][index] : 0;
    }
    if (prefixLength == 0) {
      end[0] = Long.MAX_VALUE;
    } else {
      end[prefixLength - 1]++;
    }
  }

  /** A single source keeps its buffer empty, so that it can be read without one. */
  private void orderSources() {
    base = null;
    if (hintValue != RowSource.NO_SELECTION) {
      // A source that kept its other rows would return some that another source retracts.
      heap.selectValue(hintValue);
    }
    if (runCounts != null) {
      heap.setRunCounts(runCounts);
    }
    if (heap.getSize() > 1) {
      base = heap.removeBase(MIN_BASE_ROW_COUNT);
      if (base != null && (merger == null || !merger.tryReset(base.countCleanRows()))) {
        merger = new OverlayMerger(heap, base.countCleanRows());
      }
      heap.buildHeap();
    }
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
