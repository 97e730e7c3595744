package org.nunatak.storage;

import static org.nunatak.storage.SegmentFormat.BLOCK_MASK;
import static org.nunatak.storage.SegmentFormat.BLOCK_ROW_COUNT;
import static org.nunatak.storage.SegmentFormat.BLOCK_SHIFT;

import org.jspecify.annotations.Nullable;

/** The versions in a key range of some consecutive rows of a segment. */
final class SegmentSource extends RowSource {
  /** From this length on, searching for the end of a span is cheaper than buffering its rows. */
  private static final int LONG_SPAN_ROW_COUNT = 24;

  private final SegmentSearch search = new SegmentSearch();
  private Segment segment;
  private long[] values = Rows.NONE;
  private long @Nullable [] boundKey;
  private int firstRow;
  private int rowLimit;

  /** The timestamp of all rows, for a segment of a load, or else 0. */
  private long loadTimestamp;

  /** Whether every row passes the filter and is the only version of its key. */
  private boolean isUnfiltered;

  /** The first row of the last range. */
  private int startRow;

  private int nextRow;
  private int endRow;

  SegmentSource(VersionFilter filter, Segment segment) {
    super(filter);
    this.segment = segment;
    selectRows(segment, 0, segment.getRowCount(), 0);
  }

  /** Restricts later seeks to the rows of {@code slice}. */
  void selectSlice(Slice slice) {
    selectRows(slice.getSegment(), slice.firstRow(), slice.rowLimit(), slice.loadTimestamp());
  }

  private void selectRows(Segment segment, int firstRow, int rowLimit, long loadTimestamp) {
    this.segment = segment;
    this.firstRow = firstRow;
    this.loadTimestamp = loadTimestamp;
    long minTimestamp = segment.getMinTimestamp() + loadTimestamp;
    long maxTimestamp = segment.getMaxTimestamp() + loadTimestamp;
    this.rowLimit = filter.overlapsTimestamps(minTimestamp, maxTimestamp) ? rowLimit : firstRow;
    isUnfiltered =
        segment.getShadowedRowCount() == 0
            && filter.includesTimestamp(minTimestamp)
            && filter.includesTimestamp(maxTimestamp);
    startRow = -1;
  }

  /**
   * Positions the source on {@code range}, and returns false if it certainly has no row there.
   *
   * @param isAhead whether the range starts at or after the previous one
   */
  boolean seek(KeyRange range, boolean isAhead) {
    if (!isAhead) {
      startRow = -1;
    }
    if (!segment.mayContainPrefix(range.prefixHash)) {
      return false;
    }
    startRow =
        startRow < 0
            ? search.findRow(segment, range.start, firstRow, rowLimit)
            : search.findRowAhead(segment, range.start, startRow, rowLimit);
    nextRow = startRow;
    endRow = search.findAdjacentRow(segment, range.end, startRow, rowLimit);
    resetBuffer();
    return nextRow < endRow;
  }

  @Override
  boolean fillBuffer() {
    while (nextRow < endRow) {
      int blockOffset = segment.openBlock(nextRow >>> BLOCK_SHIFT);
      int blockRowCount = getRemainingBlockRowCount(endRow);
      if (!isUnfiltered
          && segment.getBlockMaxTimestamp(blockOffset) + loadTimestamp <= filter.afterTimestamp()) {
        nextRow += blockRowCount;
        continue;
      }
      int rowCount = prepareBuffer(blockRowCount);
      int decodedLimit = rowCount * Rows.WIDTH;
      decodeRows(blockOffset, rowCount);
      nextRow += rowCount;
      if (loadTimestamp != 0) {
        for (int i = Rows.VERSION_COLUMN; i < decodedLimit; i += Rows.WIDTH) {
          rows[i] += loadTimestamp << 1;
        }
      }
      if (isUnfiltered) {
        limit = decodedLimit;
        return true;
      }
      if (filterRows(rowCount)) {
        return true;
      }
    }
    return false;
  }

  @Override
  int readUnbuffered(
      long[] @Nullable [] columns, int columnOffset, int maxRowCount, @Nullable RowSource bound) {
    int spanEnd = bound == null ? endRow : findSpanEnd(bound);
    int readCount = 0;
    while (nextRow < spanEnd && readCount < maxRowCount) {
      int block = nextRow >>> BLOCK_SHIFT;
      boolean isSegmentVisible = isUnfiltered && segment.getRetractionCount() == 0;
      int blockOffset = isSegmentVisible && columns.length == 0 ? -1 : segment.openBlock(block);
      if (!isSegmentVisible && !isBlockVisible(blockOffset)) {
        break;
      }
      int rowCount = Math.min(getRemainingBlockRowCount(spanEnd), maxRowCount - readCount);
      int blockRow = nextRow & BLOCK_MASK;
      int targetOffset = columnOffset + readCount;
      for (int column = 0; column < columns.length; column++) {
        long[] target = columns[column];
        if (target != null && rowCount == 1) {
          target[targetOffset] = segment.readValue(blockOffset, column, blockRow);
        } else if (target != null) {
          segment.decodeColumn(blockOffset, column, blockRow, rowCount, target, targetOffset);
        }
      }
      nextRow += rowCount;
      readCount += rowCount;
    }
    if (readCount >= LONG_SPAN_ROW_COUNT) {
      shortenNextFill();
    }
    return readCount;
  }

  private void decodeRows(int blockOffset, int rowCount) {
    if (rowCount > 1 && values.length < rowCount) {
      values = new long[rows.length / Rows.WIDTH];
    }
    for (int column = 0; column < Rows.WIDTH; column++) {
      if (rowCount == 1) {
        rows[column] = segment.readValue(blockOffset, column, nextRow & BLOCK_MASK);
      } else {
        segment.decodeColumn(blockOffset, column, nextRow & BLOCK_MASK, rowCount, values, 0);
        for (int row = 0; row < rowCount; row++) {
          rows[row * Rows.WIDTH + column] = values[row];
        }
      }
    }
  }

  private int findSpanEnd(RowSource bound) {
    if (boundKey == null) {
      boundKey = new long[Rows.KEY_WIDTH];
    }
    Rows.copyKey(bound.rows, bound.offset, boundKey, 0);
    return search.findRowAhead(segment, boundKey, nextRow, endRow);
  }

  private boolean isBlockVisible(int blockOffset) {
    return segment.getShadowedRowCount() == 0
        && !segment.hasBlockRetraction(blockOffset)
        && segment.getBlockMaxTimestamp(blockOffset) + loadTimestamp <= filter.throughTimestamp();
  }

  private int getRemainingBlockRowCount(int toRow) {
    return Math.min(BLOCK_ROW_COUNT - (nextRow & BLOCK_MASK), toRow - nextRow);
  }
}
