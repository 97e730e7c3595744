package org.nunatak.storage.read;

import org.jspecify.annotations.Nullable;
import org.nunatak.storage.row.Rows;
import org.nunatak.storage.row.VersionFilter;
import org.nunatak.storage.segment.SegmentFormat;

/** A sorted stream of the versions that pass a filter, read through a buffer of {@link Rows}. */
abstract class RowSource {

  /** Short reads are the most frequent, so the buffer starts small and doubles with each fill. */
  private static final int INITIAL_FILL_ROW_COUNT = 8;

  static final long NO_SELECTION = -1;

  final VersionFilter filter;

  /** The buffer, whose unread rows are at the offsets from {@link #offset} to {@link #limit}. */
  long[] rows = Rows.NONE;

  int offset;
  int limit;

  /** The value that rows must have in their second column, or {@link #NO_SELECTION}. */
  long selectedValue = NO_SELECTION;

  /** Null unless {@link #readUnbuffered} may return one row for several. */
  @Nullable RunCounts runCounts;

  private int fillRowCount;
  private long @Nullable [] lastKey;

  RowSource(VersionFilter filter) {
    this.filter = filter;
  }

  /** Replaces the buffer's contents by at least one further row, or returns false at the end. */
  abstract boolean fillBuffer();

  /**
   * Copies further rows to {@code columns} without buffering them, while they are certainly
   * visible. Requires an empty buffer. Returns the row count.
   */
  int readUnbuffered(long[] @Nullable [] columns, int columnOffset, int rowLimit) {
    return 0;
  }

  /** Returns the number of unbuffered rows if they are all visible statements, or else 0. */
  int countCleanRows() {
    return 0;
  }

  /** Returns whether there is a row at {@link #offset}, filling the buffer if necessary. */
  final boolean ensureRow() {
    return offset < limit || fillBuffer();
  }

  final boolean hasSelection() {
    return selectedValue != NO_SELECTION;
  }

  final long getVersion() {
    return rows[offset + Rows.VERSION_COLUMN];
  }

  /** Discards the buffer and forgets the previous key, after a seek. */
  final void resetBuffer() {
    offset = 0;
    limit = 0;
    fillRowCount = INITIAL_FILL_ROW_COUNT;
    if (lastKey != null) {
      lastKey[0] = -1;
    }
  }

  /** Empties the buffer and returns how many rows, up to {@code rowLimit}, to write into it. */
  final int prepareBuffer(int rowLimit) {
    int rowCount = Math.min(rowLimit, fillRowCount);
    if (rows.length < rowCount * Rows.WIDTH) {
      rows = new long[Math.min(fillRowCount, 2 * rowCount) * Rows.WIDTH];
    }
    fillRowCount = Math.min(2 * fillRowCount, SegmentFormat.BLOCK_ROW_COUNT);
    offset = 0;
    limit = 0;
    return rowCount;
  }

  /** Keeps those of the buffer's first rows that pass the filter, and returns whether any did. */
  final boolean filterRows(int rowCount) {
    for (int rowOffset = 0; rowOffset < rowCount * Rows.WIDTH; rowOffset += Rows.WIDTH) {
      long version = rows[rowOffset + Rows.VERSION_COLUMN];
      if (filter.includesTimestamp(Rows.getTimestamp(version))
          && (!hasSelection() || rows[rowOffset + 1] == selectedValue)
          && (!filter.isNewestOnly() || advanceKey(rowOffset))) {
        Rows.copyKey(rows, rowOffset, rows, limit);
        rows[limit + Rows.VERSION_COLUMN] = version;
        limit += Rows.WIDTH;
      }
    }
    return limit > 0;
  }

  /** Remembers the key at {@code rowOffset}, and returns whether it differs from the last one. */
  private boolean advanceKey(int rowOffset) {
    if (lastKey == null) {
      lastKey = new long[Rows.KEY_WIDTH];
    } else if (Rows.compareKeys(lastKey, 0, rows, rowOffset) == 0) {
      return false;
    }
    Rows.copyKey(rows, rowOffset, lastKey, 0);
    return true;
  }
}
