package org.nunatak.query.access;

import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.Key;
import org.nunatak.storage.key.KeyInterval;

/** The statements of a snapshot with the uncommitted changes of a transaction applied. */
public final class OverlaySource implements StatementSource {
  private final StatementSource base;
  private final ChangeLog.Overlay overlay;

  public OverlaySource(StatementSource base, ChangeLog.Overlay overlay) {
    this.base = base;
    this.overlay = overlay;
  }

  @Override
  public boolean isLocal() {
    return false;
  }

  @Override
  public RowReader openReader(IndexOrder order) {
    return new OverlayReader(base.openReader(order), overlay.openCursor(order));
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
  public long estimateObjectCount(long predicate) {
    return base.estimateObjectCount(predicate);
  }

  @Override
  public List<Key> sampleKeys(IndexOrder order, List<KeyInterval> intervals, int count) {
    return base.sampleKeys(order, intervals, count);
  }

  private static final class OverlayReader implements RowReader {
    private static final int BASE_READ_ROW_COUNT = 256;

    private final RowReader base;
    private final ChangeCursor changes;
    private final ArrayDeque<KeyRow> baseRows = new ArrayDeque<>();
    private Prefixes prefixes = Prefixes.EMPTY_PREFIX;
    private boolean hasMoreBaseRows;

    /** The intervals of the current read, or null if it reads {@link #prefixes}. */
    private @Nullable List<KeyInterval> intervals;

    /** The interval or prefix that {@link #changes} reads. */
    private int intervalIndex;

    OverlayReader(RowReader base, ChangeCursor changes) {
      this.base = base;
      this.changes = changes;
    }

    @Override
    public void seekPrefixes(Prefixes newPrefixes, int firstIndex) {
      startRead(newPrefixes, null, firstIndex);
      base.seekPrefixes(newPrefixes, firstIndex);
    }

    @Override
    public void seekIntervals(List<KeyInterval> newIntervals) {
      startRead(Prefixes.EMPTY_PREFIX, newIntervals, 0);
      base.seekIntervals(newIntervals);
    }

    @Override
    public int readRows(long[] @Nullable [] columns, int[] prefixIndexes, int limit) {
      for (int rowCount = 0; rowCount < limit; rowCount++) {
        KeyRow row = readRow();
        if (row == null) {
          return rowCount;
        }
        row.copyTo(columns, prefixIndexes, rowCount);
      }
      return limit;
    }

    private void startRead(
        Prefixes newPrefixes, @Nullable List<KeyInterval> newIntervals, int firstIndex) {
      prefixes = newPrefixes;
      intervals = newIntervals;
      intervalIndex = firstIndex - 1;
      changes.clearInterval();
      baseRows.clear();
      hasMoreBaseRows = true;
    }

    /** Merges the base rows with the changes, which replace those with the same key. */
    private @Nullable KeyRow readRow() {
      while (true) {
        while (baseRows.isEmpty() && hasMoreBaseRows) {
          readBaseRows();
        }
        Key key = seekChange();
        if (key == null) {
          return baseRows.pollFirst();
        }
        int comparison = baseRows.isEmpty() ? -1 : key.compareTo(baseRows.getFirst().key());
        if (comparison > 0) {
          return baseRows.removeFirst();
        }
        if (comparison == 0) {
          baseRows.removeFirst();
        }
        boolean isAdded = changes.isAdded();
        changes.readNextChange();
        if (isAdded) {
          return new KeyRow(key, intervals == null ? intervalIndex : 0);
        }
      }
    }

    /** Returns the key of the next unread change in any interval, or null. */
    private @Nullable Key seekChange() {
      int intervalCount = intervals == null ? prefixes.count() : intervals.size();
      while (changes.getKey() == null && intervalIndex + 1 < intervalCount) {
        intervalIndex++;
        KeyInterval interval =
            intervals == null ? prefixes.getInterval(intervalIndex) : intervals.get(intervalIndex);
        changes.seekInterval(interval);
      }
      return changes.getKey();
    }

    private void readBaseRows() {
      List<KeyRow> rows = KeyRow.readRows(base, prefixes, BASE_READ_ROW_COUNT);
      hasMoreBaseRows = rows.size() == BASE_READ_ROW_COUNT;
      baseRows.addAll(rows);
    }
  }
}
