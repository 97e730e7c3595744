package org.nunatak.query.access;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.nunatak.query.table.Buffers;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.Key;
import org.nunatak.storage.key.KeyInterval;

/** The statements of a snapshot with the uncommitted changes of a transaction applied. */
public final class OverlaySource implements StatementSource {
  private final StatementSource base;
  private final long[] addedQuads;
  private final long[] retractedQuads;

  /** For each order, the changed keys, with true for an add. */
  private final Map<IndexOrder, NavigableMap<Key, Boolean>> changesByOrder =
      new ConcurrentHashMap<>();

  public OverlaySource(StatementSource base, long[] addedQuads, long[] retractedQuads) {
    this.base = base;
    this.addedQuads = addedQuads;
    this.retractedQuads = retractedQuads;
  }

  @Override
  public boolean isLocal() {
    return false;
  }

  @Override
  public RowReader openReader(IndexOrder order) {
    return new OverlayReader(
        base.openReader(order), changesByOrder.computeIfAbsent(order, this::indexChanges));
  }

  @Override
  public long[] estimateRowCounts(IndexOrder order, Prefixes prefixes) {
    return base.estimateRowCounts(order, prefixes);
  }

  @Override
  public long estimateRowCount(IndexOrder order, List<KeyInterval> intervals) {
    return base.estimateRowCount(order, intervals);
  }

  @Override
  public List<Key> sampleKeys(IndexOrder order, List<KeyInterval> intervals, int count) {
    return base.sampleKeys(order, intervals, count);
  }

  private NavigableMap<Key, Boolean> indexChanges(IndexOrder order) {
    NavigableMap<Key, Boolean> changes = new TreeMap<>();
    putChanges(order, retractedQuads, false, changes);
    putChanges(order, addedQuads, true, changes);
    return changes;
  }

  private static void putChanges(
      IndexOrder order, long[] quads, boolean isAdd, Map<Key, Boolean> changes) {
    for (int offset = 0; offset < quads.length; offset += IndexOrder.COLUMN_COUNT) {
      if (order.includesGraph(quads[offset + IndexOrder.COLUMN_COUNT - 1])) {
        changes.put(order.getKey(quads, offset), isAdd);
      }
    }
  }

  private record Row(Key key, int prefixIndex) {}

  private static final class OverlayReader implements RowReader {
    private static final int BASE_READ_ROW_COUNT = 256;

    private final RowReader base;
    private final NavigableMap<Key, Boolean> changes;
    private final ArrayDeque<Row> addedRows = new ArrayDeque<>();
    private final ArrayDeque<Row> baseRows = new ArrayDeque<>();
    private Prefixes prefixes = Prefixes.EMPTY_PREFIX;
    private boolean hasMoreBaseRows;

    OverlayReader(RowReader base, NavigableMap<Key, Boolean> changes) {
      this.base = base;
      this.changes = changes;
    }

    @Override
    public void seekPrefixes(Prefixes newPrefixes, int firstIndex) {
      startRead(newPrefixes);
      base.seekPrefixes(newPrefixes, firstIndex);
      for (int index = firstIndex; index < newPrefixes.count(); index++) {
        collectAddedRows(newPrefixes.getInterval(index), index);
      }
    }

    @Override
    public void seekIntervals(List<KeyInterval> intervals) {
      startRead(Prefixes.EMPTY_PREFIX);
      base.seekIntervals(intervals);
      intervals.forEach(interval -> collectAddedRows(interval, 0));
    }

    @Override
    public int readRows(long[] @Nullable [] columns, int[] prefixIndexes, int limit) {
      for (int rowCount = 0; rowCount < limit; rowCount++) {
        while (baseRows.isEmpty() && hasMoreBaseRows) {
          readBaseRows();
        }
        boolean takesAddedRow =
            baseRows.isEmpty()
                || (!addedRows.isEmpty()
                    && addedRows.getFirst().key().compareTo(baseRows.getFirst().key()) < 0);
        Row row = (takesAddedRow ? addedRows : baseRows).pollFirst();
        if (row == null) {
          return rowCount;
        }
        prefixIndexes[rowCount] = row.prefixIndex();
        for (int column = 0; column < columns.length; column++) {
          if (columns[column] != null) {
            columns[column][rowCount] = Keys.getValue(row.key(), column);
          }
        }
      }
      return limit;
    }

    private void startRead(Prefixes newPrefixes) {
      prefixes = newPrefixes;
      addedRows.clear();
      baseRows.clear();
      hasMoreBaseRows = true;
    }

    private void collectAddedRows(KeyInterval interval, int prefixIndex) {
      for (var change : changes.subMap(interval.start(), interval.end()).entrySet()) {
        if (change.getValue()) {
          addedRows.add(new Row(change.getKey(), prefixIndex));
        }
      }
    }

    private void readBaseRows() {
      long[][] keys = new long[IndexOrder.COLUMN_COUNT][];
      for (int column = prefixes.length(); column < keys.length; column++) {
        keys[column] = new long[BASE_READ_ROW_COUNT];
      }
      int[] indexes = new int[BASE_READ_ROW_COUNT];
      int rowCount = base.readRows(keys, indexes, BASE_READ_ROW_COUNT);
      hasMoreBaseRows = rowCount == BASE_READ_ROW_COUNT;
      for (int column = 0; column < prefixes.length(); column++) {
        keys[column] = new long[rowCount];
        Buffers.gatherValues(prefixes.columns()[column], indexes, rowCount, keys[column], 0);
      }
      for (int row = 0; row < rowCount; row++) {
        Key key = Keys.readKey(keys, row);
        if (!changes.containsKey(key)) {
          baseRows.add(new Row(key, indexes[row]));
        }
      }
    }
  }
}
