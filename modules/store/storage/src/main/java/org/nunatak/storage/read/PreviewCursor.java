package org.nunatak.storage.read;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nunatak.storage.key.Key;
import org.nunatak.storage.key.KeyInterval;
import org.nunatak.storage.row.Rows;
import org.nunatak.storage.row.VersionFilter;
import org.nunatak.storage.state.SegmentIndex;

/** Applies the rows of a sealed load to the statements of a snapshot. */
final class PreviewCursor implements StatementCursor {
  private static final int BUFFER_ROW_COUNT = 64;
  private static final long[][] NO_COLUMNS = {};

  private final StatementCursor base;
  private final SourceSelector loadSelector;
  private final long[][] baseColumns = new long[Rows.KEY_WIDTH][BUFFER_ROW_COUNT];
  private int baseRow;
  private int baseRowCount;
  private boolean hasMoreBaseRows;

  /** On the next row of the load, or null after its last in the current interval. */
  private @Nullable VersionCursor change;

  private long hintValue = RowSource.NO_SELECTION;
  private long[][] prefixColumns = NO_COLUMNS;
  private int prefixLength;
  private int prefixIndex;
  private int prefixLimit;

  PreviewCursor(StatementCursor base, SegmentIndex loadIndex) {
    this.base = base;
    loadSelector = new SourceSelector(loadIndex, List.of(), VersionFilter.ALL);
  }

  @Override
  public void seek(long[] start, long[] end) {
    base.seek(start, end);
    baseRow = 0;
    baseRowCount = 0;
    hasMoreBaseRows = true;
    change = loadSelector.openVersionCursor(new KeyInterval(Key.of(start, 0), Key.of(end, 0)));
    advanceChange(change);
  }

  /** An add precedes a retraction of the same key, and wins. */
  private void advanceChange(VersionCursor cursor) {
    while (cursor.advance()) {
      if (cursor.isNewKey()
          && (hintValue == RowSource.NO_SELECTION || cursor.row[1] == hintValue)) {
        return;
      }
    }
    change = null;
  }

  @Override
  public int read(long[] @Nullable [] columns, int offset, int limit) {
    int rowCount = 0;
    while (rowCount < limit) {
      VersionCursor cursor = change;
      if (baseRow == baseRowCount) {
        if (cursor == null) {
          return rowCount
              + (hasMoreBaseRows ? base.read(columns, offset + rowCount, limit - rowCount) : 0);
        }
        fillBuffer();
      }
      int comparison =
          cursor == null ? -1 : baseRow == baseRowCount ? 1 : compareBaseRow(cursor.row);
      boolean isVisible = comparison < 0 || !Rows.isRetraction(requireNonNull(cursor).getVersion());
      for (int column = 0; isVisible && column < columns.length; column++) {
        long[] target = columns[column];
        if (target != null) {
          target[offset + rowCount] =
              comparison < 0 ? baseColumns[column][baseRow] : requireNonNull(cursor).row[column];
        }
      }
      rowCount += isVisible ? 1 : 0;
      baseRow += comparison <= 0 ? 1 : 0;
      if (comparison >= 0) {
        advanceChange(requireNonNull(cursor));
      }
    }
    return rowCount;
  }

  private void fillBuffer() {
    baseRow = 0;
    baseRowCount = hasMoreBaseRows ? base.read(baseColumns, 0, BUFFER_ROW_COUNT) : 0;
    hasMoreBaseRows = baseRowCount == BUFFER_ROW_COUNT;
  }

  private int compareBaseRow(long[] key) {
    int comparison = 0;
    for (int column = 0; column < Rows.KEY_WIDTH && comparison == 0; column++) {
      comparison = Long.compare(baseColumns[column][baseRow], key[column]);
    }
    return comparison;
  }

  @Override
  public void setFilterHint(long value) {
    hintValue = value;
    base.setFilterHint(value);
  }

  /** Omits no row, since the load may retract any of them. */
  @Override
  public void setRunCounts(RunCounts counts) {}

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
    seekPrefix();
  }

  @Override
  public int readMatches(long[] @Nullable [] columns, int[] prefixIndexes, int offset, int limit) {
    int rowCount = 0;
    while (prefixIndex < prefixLimit) {
      int matchCount = read(columns, offset + rowCount, limit - rowCount);
      Arrays.fill(prefixIndexes, offset + rowCount, offset + rowCount + matchCount, prefixIndex);
      rowCount += matchCount;
      if (rowCount == limit) {
        break;
      }
      prefixIndex++;
      seekPrefix();
    }
    return rowCount;
  }

  private void seekPrefix() {
    if (prefixIndex < prefixLimit) {
      long[] start = new long[Rows.KEY_WIDTH];
      for (int column = 0; column < prefixLength; column++) {
        start[column] = prefixColumns[column][prefixIndex];
      }
      long[] end = prefixLength == 0 ? Key.MAX.toArray() : start.clone();
      if (prefixLength > 0) {
        end[prefixLength - 1]++;
      }
      seek(start, end);
    }
  }
}
