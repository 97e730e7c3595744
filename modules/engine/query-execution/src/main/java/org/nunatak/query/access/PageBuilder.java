package org.nunatak.query.access;

import java.util.Arrays;
import org.nunatak.query.access.SpanMessages.Page;
import org.nunatak.query.access.SpanMessages.Probe;
import org.nunatak.query.table.Buffers;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.Key;
import org.nunatak.storage.key.KeyInterval;
import org.nunatak.storage.read.StatementCursor;

/** Reads the rows of one probe within one span. */
final class PageBuilder {
  private final StatementCursor cursor;
  private final Probe probe;
  private final Prefixes prefixes;
  private final int limit;
  private final long[][] columns = new long[IndexOrder.COLUMN_COUNT][];
  private int[] prefixIndexes = Buffers.NO_INTS;
  private int rowCount;

  PageBuilder(StatementCursor cursor, Probe probe, int limit) {
    this.cursor = cursor;
    this.probe = probe;
    this.prefixes = probe.prefixes();
    this.limit = limit;
  }

  /** Only the first and the last prefix can extend beyond the span, so only they are clipped. */
  Page readPage(KeyInterval span, int columnMask) {
    int start = 0;
    int end = prefixes.count();
    if (start < end
        && (prefixes.length() == 0
            || prefixes.getStart(0).compareTo(span.start()) < 0
            || prefixes.getEnd(0).compareTo(span.end()) > 0)) {
      readClipped(start++, span);
    }
    boolean isLastClipped = start < end && prefixes.getEnd(end - 1).compareTo(span.end()) > 0;
    end -= isLastClipped ? 1 : 0;
    if (start < end && rowCount < limit) {
      cursor.seekPrefixes(prefixes.columns(), prefixes.length(), start, end);
      for (int space = reserveRows(); space > 0; space = reserveRows()) {
        int readCount = cursor.readMatches(columns, prefixIndexes, rowCount, space);
        rowCount += readCount;
        if (readCount < space) {
          break;
        }
      }
    }
    if (isLastClipped) {
      readClipped(end, span);
    }
    Key resumeKey = null;
    if (rowCount == limit) {
      resumeKey = rowCount == 0 ? span.start() : Keys.getSuccessor(getKey(rowCount - 1));
    }
    PackedIds[] pageColumns = new PackedIds[columns.length];
    for (int column = 0; column < columns.length; column++) {
      pageColumns[column] =
          PackedIds.packIds(columns[column], (columnMask >> column & 1) == 0 ? 0 : rowCount);
    }
    int[] pageIndexes =
        prefixes.count() == 1 ? Buffers.NO_INTS : Arrays.copyOf(prefixIndexes, rowCount);
    return new Page(
        rowCount, probe.firstIndex(), pageIndexes, Arrays.asList(pageColumns), resumeKey);
  }

  int getPrefixLength() {
    return prefixes.length();
  }

  int getRowCount() {
    return rowCount;
  }

  /** Returns a value of a row that {@link #readPage} has read. */
  long getValue(int row, int column) {
    return column < prefixes.length()
        ? prefixes.columns()[column][prefixIndexes[row]]
        : columns[column][row];
  }

  private void readClipped(int index, KeyInterval span) {
    Keys.seekInterval(cursor, prefixes.getInterval(index).intersect(span));
    for (int space = reserveRows(); space > 0; space = reserveRows()) {
      int readCount = cursor.read(columns, rowCount, space);
      Arrays.fill(prefixIndexes, rowCount, rowCount + readCount, index);
      rowCount += readCount;
      if (readCount < space) {
        break;
      }
    }
  }

  /** Grows the buffers if they are full, and returns the number of rows that may be added. */
  private int reserveRows() {
    if (rowCount == prefixIndexes.length && rowCount < limit) {
      int capacity = Math.min(limit, Math.max(8 * rowCount, 2 * prefixes.count() + 8));
      prefixIndexes = Arrays.copyOf(prefixIndexes, capacity);
      for (int column = prefixes.length(); column < columns.length; column++) {
        columns[column] = Buffers.ensureLength(columns[column], capacity);
      }
    }
    return prefixIndexes.length - rowCount;
  }

  Key getKey(int row) {
    return new Key(getValue(row, 0), getValue(row, 1), getValue(row, 2), getValue(row, 3));
  }
}
