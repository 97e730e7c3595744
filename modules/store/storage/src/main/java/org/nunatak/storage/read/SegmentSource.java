package org.nunatak.storage.read;

import static org.nunatak.storage.segment.SegmentFormat.BLOCK_MASK;
import static org.nunatak.storage.segment.SegmentFormat.BLOCK_ROW_COUNT;
import static org.nunatak.storage.segment.SegmentFormat.BLOCK_SHIFT;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.nunatak.storage.row.KeyRange;
import org.nunatak.storage.row.Rows;
import org.nunatak.storage.row.VersionFilter;
import org.nunatak.storage.segment.Block;
import org.nunatak.storage.segment.RowSelection;
import org.nunatak.storage.segment.Segment;
import org.nunatak.storage.segment.SegmentFormat;
import org.nunatak.storage.segment.SegmentSearch;
import org.nunatak.storage.segment.ZoneMap;
import org.nunatak.storage.state.Slice;

/** The versions in a key range of some consecutive rows of a segment. */
final class SegmentSource extends RowSource {
  private static final int SELECTED_COLUMN = 1;
  private static final int LAST_COLUMN = Rows.KEY_WIDTH - 1;

  /** Shorter runs are cheaper to decode than to find by bisection. */
  private static final int MIN_SKIPPED_RUN_LENGTH = 24;

  /** The read-ahead window of a scan doubles from the first size to the second, about 0.5 MB. */
  private static final int MIN_PREFETCH_BLOCK_COUNT = 32;

  private static final int MAX_PREFETCH_BLOCK_COUNT = 512;

  private final SegmentSearch search = new SegmentSearch();
  private final Block block = search.block;
  private Segment segment;
  private long[] values = Rows.NONE;
  private @Nullable RowSelection selection;
  private int firstRow;
  private int rowLimit;

  /** The timestamp of all rows, for a segment of a load, or else 0. */
  private long loadTimestamp;

  /** Whether every row passes the filter and is the only version of its key. */
  private boolean isUnfiltered;

  /** The first row of the last range, or -1. */
  private int startRow;

  private int nextRow;
  private int endRow;

  /** The end of the blocks that were prefetched for the current range. */
  private int prefetchLimit;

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
    startRow =
        isAhead && startRow >= 0
            ? search.findRowAhead(segment, range.start, startRow, rowLimit)
            : search.findRow(segment, range.start, firstRow, rowLimit);
    nextRow = startRow;
    endRow = search.findAdjacentRow(segment, range.end, startRow, rowLimit);
    prefetchLimit = 0;
    resetBuffer();
    return nextRow < endRow;
  }

  @Override
  int countCleanRows() {
    return isClean() ? endRow - nextRow : 0;
  }

  /** Returns the unread rows of the range in the current block. */
  int getBlockRowCount() {
    return Math.min(BLOCK_ROW_COUNT - getBlockRow(), endRow - nextRow);
  }

  /** Returns the number of the next row within its block. */
  int getBlockRow() {
    return nextRow & BLOCK_MASK;
  }

  /** Returns the version of a row in the block that {@link #loadBlock} returned last. */
  long readVersion(int blockRow) {
    return block.readValue(Rows.VERSION_COLUMN, blockRow) + (loadTimestamp << 1);
  }

  void skipRows(int rowCount) {
    nextRow += rowCount;
  }

  /** Returns the block of the next row. */
  Block loadBlock() {
    int index = nextRow >>> BLOCK_SHIFT;
    if (endRow - nextRow > 2 * BLOCK_ROW_COUNT && segment.isCacheCold()) {
      prefetchAfter(index);
    }
    block.load(segment, index);
    return block;
  }

  @Override
  boolean fillBuffer() {
    while (skipZones()) {
      loadBlock();
      if (!isUnfiltered && block.getMaxTimestamp() + loadTimestamp <= filter.afterTimestamp()) {
        nextRow += getBlockRowCount();
        continue;
      }
      int rowCount = prepareBuffer(getBlockRowCount());
      int decodedLimit = rowCount * Rows.WIDTH;
      decodeRows(rowCount);
      nextRow += rowCount;
      if (loadTimestamp != 0) {
        for (int i = Rows.VERSION_COLUMN; i < decodedLimit; i += Rows.WIDTH) {
          rows[i] += loadTimestamp << 1;
        }
      }
      if (isUnfiltered && !hasSelection()) {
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
  int readUnbuffered(long[] @Nullable [] columns, int columnOffset, int maxRowCount) {
    if (hasSelection()) {
      return readSelected(columns, columnOffset, maxRowCount);
    }
    if (columns.length == 0 && isClean()) {
      int rowCount = Math.min(endRow - nextRow, maxRowCount);
      nextRow += rowCount;
      return rowCount;
    }
    int readCount = 0;
    while (nextRow < endRow && readCount < maxRowCount) {
      loadBlock();
      if (!isClean() && !isBlockVisible()) {
        break;
      }
      readCount += readBlock(columns, columnOffset + readCount, maxRowCount - readCount);
      if (runCounts != null
          && getBlockRow() == 0
          && runCounts.omittedCounts[columnOffset + readCount - 1] > 0) {
        runCounts.omittedCounts[columnOffset + readCount - 1] +=
            skipRunBlocks(runCounts.prefixLength, columns);
      }
    }
    return readCount;
  }

  /**
   * Skips rows that continue the run at the end of the loaded block, without reading their blocks.
   * Returns their number.
   */
  private int skipRunBlocks(int prefixLength, long[] @Nullable [] columns) {
    if (endRow - nextRow <= BLOCK_ROW_COUNT || !isClean()) {
      return 0;
    }
    for (int column = prefixLength; column < Math.min(columns.length, LAST_COLUMN); column++) {
      if (columns[column] != null) {
        return 0;
      }
    }
    long lastValue = block.readValue(LAST_COLUMN, BLOCK_MASK);
    boolean readsLastColumn = columns.length > LAST_COLUMN && columns[LAST_COLUMN] != null;
    ZoneMap zones = segment.getZoneMap();
    if (readsLastColumn && zones.skipConstantZones(lastValue, nextRow, nextRow + 1) == nextRow) {
      return 0;
    }
    int runEnd = endRow;
    if (prefixLength > 0) {
      long[] endKey = new long[Rows.KEY_WIDTH];
      for (int column = 0; column < prefixLength; column++) {
        endKey[column] = block.readValue(column, BLOCK_MASK);
      }
      endKey[prefixLength - 1]++;
      runEnd = search.findRowAhead(segment, endKey, nextRow, endRow);
    }
    int rowCount =
        (readsLastColumn ? zones.skipConstantZones(lastValue, nextRow, runEnd) : runEnd) - nextRow;
    nextRow += rowCount;
    return rowCount;
  }

  private int decodeColumns(long[] @Nullable [] columns, int columnOffset, int maxRowCount) {
    int rowCount = Math.min(getBlockRowCount(), maxRowCount);
    for (int column = 0; column < columns.length; column++) {
      long[] target = columns[column];
      if (target != null && rowCount == 1) {
        target[columnOffset] = block.readValue(column, getBlockRow());
      } else if (target != null) {
        block.decodeColumn(column, getBlockRow(), rowCount, target, columnOffset);
      }
    }
    nextRow += rowCount;
    return rowCount;
  }

  /**
   * Returns one row for the run at the next row of the loaded block. If that run and the following
   * one are short, it returns all rows of the block instead.
   */
  private int readRun(
      RunCounts runs, long[] @Nullable [] columns, int columnOffset, int maxRowCount) {
    for (int column = runs.prefixLength; column < columns.length; column++) {
      if (columns[column] != null && !block.isConstant(column)) {
        return decodeColumns(columns, columnOffset, maxRowCount);
      }
    }
    int start = getBlockRow();
    int end = start + getBlockRowCount();
    int runEnd = block.findRunEnd(runs.prefixLength, start, end);
    if (runEnd - start < MIN_SKIPPED_RUN_LENGTH
        && runEnd + MIN_SKIPPED_RUN_LENGTH < end
        && !block.hasEqualPrefixes(runs.prefixLength, runEnd, runEnd + MIN_SKIPPED_RUN_LENGTH)) {
      return decodeColumns(columns, columnOffset, maxRowCount);
    }
    decodeColumns(columns, columnOffset, 1);
    int omittedCount = runEnd - start - 1;
    runs.omittedCounts[columnOffset] = omittedCount;
    nextRow += omittedCount;
    return 1;
  }

  /** Moves past the zones without the selected value, and returns whether rows remain. */
  boolean skipZones() {
    if (hasSelection()) {
      nextRow = segment.getZoneMap().skipZones(selectedValue, nextRow, endRow);
    }
    return nextRow < endRow;
  }

  /** Reads as {@link #readUnbuffered} does, but only from the loaded block, which is visible. */
  int readBlock(long[] @Nullable [] columns, int columnOffset, int maxRowCount) {
    if (!hasSelection()) {
      return runCounts == null || getBlockRowCount() < MIN_SKIPPED_RUN_LENGTH
          ? decodeColumns(columns, columnOffset, maxRowCount)
          : readRun(runCounts, columns, columnOffset, maxRowCount);
    }
    int matchCount = selectBlockRows();
    int rowCount = Math.min(matchCount, maxRowCount);
    for (int column = 0; column < columns.length && rowCount > 0; column++) {
      long[] target = columns[column];
      if (target != null && column == SELECTED_COLUMN) {
        Arrays.fill(target, columnOffset, columnOffset + rowCount, selectedValue);
      } else if (target != null) {
        getSelection().decodeColumn(block, column, rowCount, target, columnOffset);
      }
    }
    nextRow +=
        rowCount < matchCount
            ? getSelection().getRow(rowCount) - getBlockRow()
            : getBlockRowCount();
    return rowCount;
  }

  /**
   * Selects the unread rows of the loaded block that have the selected value; returns their count.
   */
  int selectBlockRows() {
    return getSelection()
        .selectRows(
            block,
            SELECTED_COLUMN,
            selectedValue,
            getBlockRow(),
            getBlockRow() + getBlockRowCount());
  }

  /** Returns the rows of the last {@link #selectBlockRows}. */
  RowSelection getSelection() {
    if (selection == null) {
      selection = new RowSelection();
    }
    return selection;
  }

  private int readSelected(long[] @Nullable [] columns, int columnOffset, int maxRowCount) {
    int readCount = 0;
    while (readCount < maxRowCount && skipZones()) {
      loadBlock();
      if (!isClean() && !isBlockVisible()) {
        break;
      }
      readCount += readBlock(columns, columnOffset + readCount, maxRowCount - readCount);
    }
    return readCount;
  }

  /** Keeps between half a window and a whole one ahead of the reader. */
  private void prefetchAfter(int index) {
    int windowSize =
        Math.clamp(
            4L * (index - (startRow >>> BLOCK_SHIFT)),
            MIN_PREFETCH_BLOCK_COUNT,
            MAX_PREFETCH_BLOCK_COUNT);
    int blockLimit = Math.min(index + windowSize, SegmentFormat.getBlockCount(endRow));
    if (prefetchLimit < Math.min(index + windowSize / 2, blockLimit)) {
      segment.prefetchBlocks(Math.max(index, prefetchLimit), blockLimit);
      prefetchLimit = blockLimit;
    }
  }

  private void decodeRows(int rowCount) {
    if (rowCount > 1 && values.length < rowCount) {
      values = new long[rows.length / Rows.WIDTH];
    }
    for (int column = 0; column < Rows.WIDTH; column++) {
      if (rowCount == 1) {
        rows[column] = block.readValue(column, getBlockRow());
      } else {
        block.decodeColumn(column, getBlockRow(), rowCount, values, 0);
        for (int row = 0; row < rowCount; row++) {
          rows[row * Rows.WIDTH + column] = values[row];
        }
      }
    }
  }

  private boolean isClean() {
    return isUnfiltered && segment.getRetractionCount() == 0;
  }

  private boolean isBlockVisible() {
    return segment.getShadowedRowCount() == 0
        && !block.hasRetraction()
        && block.getMaxTimestamp() + loadTimestamp <= filter.throughTimestamp();
  }
}
