package org.nunatak.query.access;

import com.google.common.collect.Comparators;
import java.util.ArrayList;
import java.util.List;
import org.nunatak.query.access.SpanMessages.Page;
import org.nunatak.query.table.Buffers;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.Key;
import org.nunatak.storage.key.KeyInterval;
import org.nunatak.storage.read.StatementCursor;

/**
 * Reads the first statement of each run of a {@link RunFilter} within one span, and seeks past the
 * rest.
 */
final class RunPageBuilder {
  /** Reading this many rows costs about as much as a seek. */
  private static final int CHUNK_ROW_COUNT = 32;

  /** Bounds the work of a page that returns few of its rows. */
  private static final int MAX_READ_ROWS_PER_ROW = 64;

  private RunPageBuilder() {}

  /** Returns at most {@code limit} rows of {@code interval}. */
  static Page readPage(
      StatementCursor cursor, KeyInterval interval, RunFilter filter, int columnMask, int limit) {
    long[][] chunk = new long[IndexOrder.COLUMN_COUNT][CHUNK_ROW_COUNT];
    List<Key> heads = new ArrayList<>();
    // Every key below this one has been returned or may be omitted.
    Key position = interval.start();
    Keys.seekInterval(cursor, interval);
    boolean hasMoreRows = true;
    for (long budget = (long) MAX_READ_ROWS_PER_ROW * limit;
        hasMoreRows && budget > 0 && heads.size() < limit;
        budget -= CHUNK_ROW_COUNT) {
      int headCount = heads.size();
      int requestedCount = Math.min(CHUNK_ROW_COUNT, limit - headCount);
      int rowCount = cursor.read(chunk, 0, requestedCount);
      for (int row = 0; row < rowCount; row++) {
        if (filter.graphs().containsGraph(chunk[IndexOrder.COLUMN_COUNT - 1][row])) {
          Key key = Keys.readKey(chunk, row);
          if (key.compareTo(position) >= 0) {
            heads.add(key);
            position = filter.getRunEnd(key);
          }
        }
      }
      Key cursorPosition =
          rowCount == 0 ? position : Keys.getSuccessor(Keys.readKey(chunk, rowCount - 1));
      position = Comparators.max(position, cursorPosition);
      hasMoreRows = rowCount == requestedCount && position.compareTo(interval.end()) < 0;
      if (hasMoreRows && heads.size() - headCount <= 1 && !position.equals(cursorPosition)) {
        Keys.seekInterval(cursor, new KeyInterval(position, interval.end()));
      }
    }
    List<PackedIds> columns = new ArrayList<>();
    for (int index = 0; index < IndexOrder.COLUMN_COUNT; index++) {
      int column = index;
      long[] values = heads.stream().mapToLong(key -> Keys.getValue(key, column)).toArray();
      columns.add(PackedIds.packIds(values, (columnMask >> column & 1) == 0 ? 0 : values.length));
    }
    return new Page(heads.size(), 0, Buffers.NO_INTS, columns, hasMoreRows ? position : null);
  }
}
