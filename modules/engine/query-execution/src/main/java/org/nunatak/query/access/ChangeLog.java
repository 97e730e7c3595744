package org.nunatak.query.access;

import static com.google.common.base.Preconditions.checkState;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.nunatak.query.table.QueryMemory;
import org.nunatak.query.table.RowStore;
import org.nunatak.storage.key.IndexOrder;

/**
 * Any number of uncommitted changes of one transaction, in query memory, which spills. They are
 * sorted only in the orders that are read, and each change only once per order. Thread-safe.
 */
public final class ChangeLog implements AutoCloseable {
  private static final int WIDTH = IndexOrder.COLUMN_COUNT;

  /** The rows that are sorted on the heap at once. */
  private static final int RUN_ROW_COUNT = 1 << 15;

  /** Each run is this many times larger than the next, so a row is merged only a few times. */
  private static final int RUN_SIZE_RATIO = 4;

  /** The net changes of the first {@code logRowCount} rows, in runs of consecutive rows. */
  private static final class Index {
    final List<SortedChanges> runs = new ArrayList<>();
    int logRowCount;
  }

  private final QueryMemory memory;
  private final RowStore rows;
  private final Map<IndexOrder, Index> indexesByOrder = new EnumMap<>(IndexOrder.class);
  private boolean hasAdds;

  /** The changes before one operation. It is valid until a later overlay is read. */
  public final class Overlay {
    private final int rowCount = rows.getRowCount();
    private final boolean includesAdds = hasAdds;

    private Overlay() {}

    public boolean hasAdds() {
      return includesAdds;
    }

    /** Merges all runs, which invalidates the cursors of {@code order}. */
    public SortedChanges getChanges(IndexOrder order) {
      return updateIndex(order, rowCount, 1).getFirst();
    }

    ChangeCursor openCursor(IndexOrder order) {
      return new ChangeCursor(updateIndex(order, rowCount, Integer.MAX_VALUE));
    }
  }

  public ChangeLog(QueryMemory memory) {
    this.memory = memory;
    rows = new RowStore(memory, SortedChanges.ROW_WIDTH);
  }

  /** Records that an operation adds or retracts the first {@code quadCount} of {@code quads}. */
  public synchronized void appendQuads(
      long[] quads, int quadCount, int operationIndex, boolean isAdd) {
    hasAdds |= isAdd && quadCount > 0;
    rows.reserveRows(quadCount);
    long[][] columns = new long[SortedChanges.ROW_WIDTH][1];
    columns[WIDTH][0] = SortedChanges.encodeVersion(operationIndex, isAdd);
    for (int index = 0; index < quadCount; index++) {
      for (int column = 0; column < WIDTH; column++) {
        columns[column][0] = quads[index * WIDTH + column];
      }
      rows.appendRow(columns, 0);
    }
  }

  /** Returns the changes so far, which later ones do not affect. */
  public synchronized Overlay createOverlay() {
    return new Overlay();
  }

  /** Returns the runs of the first {@code rowCount} rows, merged to at most {@code maxRunCount}. */
  private synchronized List<SortedChanges> updateIndex(
      IndexOrder order, int rowCount, int maxRunCount) {
    Index index = indexesByOrder.computeIfAbsent(order, _ -> new Index());
    checkState(
        index.logRowCount <= rowCount,
        "an overlay of %s rows is read after one of %s",
        rowCount,
        index.logRowCount);
    List<SortedChanges> runs = index.runs;
    if (index.logRowCount < rowCount || runs.isEmpty()) {
      runs.add(sortRows(order, index.logRowCount, rowCount));
      index.logRowCount = rowCount;
    }
    while (runs.size() > maxRunCount
        || (runs.size() > 1
            && runs.get(runs.size() - 2).getRowCount() / RUN_SIZE_RATIO
                < runs.getLast().getRowCount())) {
      runs.add(SortedChanges.mergeChanges(memory, runs.removeLast(), runs.removeLast()));
    }
    return List.copyOf(runs);
  }

  private SortedChanges sortRows(IndexOrder order, int startRow, int endRow) {
    int rowCount = endRow - startRow;
    if (rowCount > RUN_ROW_COUNT) {
      int middleRow = startRow + rowCount / 2;
      return SortedChanges.mergeChanges(
          memory, sortRows(order, startRow, middleRow), sortRows(order, middleRow, endRow));
    }
    memory.checkDeadline();
    long byteCount = (long) rowCount * SortedChanges.ROW_WIDTH * Long.BYTES;
    memory.reserveBytes(byteCount);
    long[][] quadColumns = new long[SortedChanges.ROW_WIDTH][rowCount];
    rows.readRows(startRow, rowCount, quadColumns);
    long[][] keyColumns = quadColumns.clone();
    for (int column = 0; column < WIDTH; column++) {
      keyColumns[column] = quadColumns[order.getQuadColumn(column)];
    }
    SortedChanges run = SortedChanges.sortRows(memory, keyColumns, rowCount);
    memory.releaseBytes(byteCount);
    return run;
  }

  @Override
  public synchronized void close() {
    rows.close();
    indexesByOrder.values().forEach(index -> index.runs.forEach(SortedChanges::close));
  }
}
