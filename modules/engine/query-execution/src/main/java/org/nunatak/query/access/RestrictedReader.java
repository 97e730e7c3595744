package org.nunatak.query.access;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nunatak.gateway.access.GraphFilter;
import org.nunatak.query.table.Buffers;
import org.nunatak.runtime.Deadline;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.KeyInterval;

/** Omits the rows of another reader whose graphs a {@link GraphFilter} excludes. */
final class RestrictedReader implements RowReader {
  private static final int INITIAL_ROW_CAPACITY = 16;
  private static final int MAX_ROW_CAPACITY = 512;

  private final RowReader base;
  private final GraphFilter filter;
  private final Deadline deadline;
  private final int graphColumn;

  /** The arrays of {@link #buffers} that the current read fills. */
  private final long[] @Nullable [] readColumns = new long[IndexOrder.COLUMN_COUNT][];

  private final long[][] buffers = {
    Buffers.NO_LONGS, Buffers.NO_LONGS, Buffers.NO_LONGS, Buffers.NO_LONGS
  };
  private int[] bufferedPrefixIndexes = Buffers.NO_INTS;
  private int[] selectedRows = Buffers.NO_INTS;

  /** The graph of each prefix, if the prefixes of the current read include that column. */
  private long @Nullable [] prefixGraphs;

  private int selectedCount;
  private int nextSelectedIndex;
  private int lastRowCount;
  private boolean isExhausted;

  RestrictedReader(RowReader base, IndexOrder order, GraphFilter filter, Deadline deadline) {
    this.deadline = deadline;
    this.base = base;
    this.filter = filter;
    graphColumn = order == IndexOrder.GSPO ? 0 : IndexOrder.COLUMN_COUNT - 1;
  }

  @Override
  public void seekPrefixes(Prefixes prefixes, int firstIndex) {
    startRead(graphColumn < prefixes.length() ? prefixes.columns()[graphColumn] : null);
    base.seekPrefixes(prefixes, firstIndex);
  }

  @Override
  public void seekIntervals(List<KeyInterval> intervals) {
    startRead(null);
    base.seekIntervals(intervals);
  }

  private void startRead(long @Nullable [] newPrefixGraphs) {
    prefixGraphs = newPrefixGraphs;
    selectedCount = 0;
    nextSelectedIndex = 0;
    lastRowCount = 0;
    isExhausted = false;
  }

  @Override
  public int readRows(long[] @Nullable [] columns, int[] prefixIndexes, int limit) {
    int rowCount = 0;
    while (rowCount < limit && (nextSelectedIndex < selectedCount || !isExhausted)) {
      if (nextSelectedIndex == selectedCount) {
        fillBuffers(columns, limit - rowCount);
      }
      int count = Math.min(limit - rowCount, selectedCount - nextSelectedIndex);
      for (int column = 0; column < columns.length; column++) {
        long[] target = columns[column];
        if (target != null) {
          long[] buffer = buffers[column];
          for (int index = 0; index < count; index++) {
            target[rowCount + index] = buffer[selectedRows[nextSelectedIndex + index]];
          }
        }
      }
      for (int index = 0; index < count; index++) {
        prefixIndexes[rowCount++] = bufferedPrefixIndexes[selectedRows[nextSelectedIndex++]];
      }
    }
    return rowCount;
  }

  /** The reads of one seek double in size, so that short lookups keep small buffers. */
  private void fillBuffers(long[] @Nullable [] columns, int missingRowCount) {
    deadline.checkActive();
    int limit =
        lastRowCount == 0
            ? Math.min(missingRowCount, Math.max(INITIAL_ROW_CAPACITY, selectedRows.length))
            : Math.min(2 * lastRowCount, MAX_ROW_CAPACITY);
    if (limit > selectedRows.length) {

      bufferedPrefixIndexes = new int[limit];
      selectedRows = new int[limit];
    }
    for (int column = 0; column < readColumns.length; column++) {
      boolean isRead = columns[column] != null || (column == graphColumn && prefixGraphs == null);
      if ((isRead || column == graphColumn) && buffers[column].length < limit) {
        buffers[column] = new long[limit];
      }
      readColumns[column] = isRead ? buffers[column] : null;
    }
    lastRowCount = base.readRows(readColumns, bufferedPrefixIndexes, limit);
    isExhausted = lastRowCount < limit;
    long[] graphIds = buffers[graphColumn];
    if (prefixGraphs != null) {
      for (int row = 0; row < lastRowCount; row++) {
        graphIds[row] = prefixGraphs[bufferedPrefixIndexes[row]];
      }
    }
    selectedCount = filter.selectRows(graphIds, lastRowCount, selectedRows);
    nextSelectedIndex = 0;
  }

  @Override
  public boolean canMerge(Prefixes prefixes) {
    return base.canMerge(prefixes);
  }

  @Override
  public void setFilterHint(long value) {
    base.setFilterHint(value);
  }

  /** The one statement that a replica returns of a run must be a visible one. */
  @Override
  public boolean setRunFilter(RunFilter runFilter) {
    long[] graphIds = runFilter.graphs().graphIds();
    return graphIds != null && filter.includesGraphs(graphIds) && base.setRunFilter(runFilter);
  }

  @Override
  public void expectManyRows() {
    base.expectManyRows();
  }
}
