package org.nunatak.query.access;

import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nunatak.replica.LocalRead;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.Key;
import org.nunatak.storage.key.KeyInterval;
import org.nunatak.storage.read.RunCounts;
import org.nunatak.storage.read.StatementCursor;

/** Reads this node's store. Its results are meaningful only for the keys that the node serves. */
public final class LocalSource implements StatementSource {
  private final LocalRead read;

  public LocalSource(LocalRead read) {
    this.read = read;
  }

  @Override
  public boolean isLocal() {
    return true;
  }

  @Override
  public RowReader openReader(IndexOrder order) {
    return new CursorReader(read.openCursor(order));
  }

  @Override
  public long[] estimateRowCounts(IndexOrder order, Prefixes prefixes) {
    long[] rowCounts = new long[prefixes.count()];
    Arrays.setAll(rowCounts, i -> read.getView().estimateRowCount(order, prefixes.getInterval(i)));
    return rowCounts;
  }

  @Override
  public long estimateRowCount(IndexOrder order, List<KeyInterval> intervals) {
    long rowCount = 0;
    for (KeyInterval interval : intervals) {
      rowCount += read.getView().estimateRowCount(order, interval);
    }
    return rowCount;
  }

  @Override
  public long estimateObjectCount(long predicate) {
    return estimateObjectCount(Prefixes.createInterval(new long[] {predicate}));
  }

  long estimateObjectCount(KeyInterval interval) {
    return read.getView().estimatePrefixCount(IndexOrder.POS, interval, Star.PREFIX_LENGTH);
  }

  @Override
  public List<Key> sampleKeys(IndexOrder order, List<KeyInterval> intervals, int count) {
    return IntervalSample.mergeSamples(
        intervals.stream().map(interval -> sampleInterval(order, interval, count)).toList(), count);
  }

  IntervalSample sampleInterval(IndexOrder order, KeyInterval interval, int count) {
    long rowCount = read.getView().estimateRowCount(order, interval);
    return new IntervalSample(
        rowCount, rowCount == 0 ? List.of() : read.getView().sampleKeys(order, interval, count));
  }

  private static final class CursorReader implements RowReader {
    private final StatementCursor cursor;
    private @Nullable Iterator<KeyInterval> remainingIntervals;
    private boolean isInInterval;

    CursorReader(StatementCursor cursor) {
      this.cursor = cursor;
    }

    @Override
    public void seekPrefixes(Prefixes prefixes, int firstIndex) {
      if (prefixes.length() == 0) {
        seekIntervals(firstIndex == 0 ? List.of(KeyInterval.ALL) : List.of());
      } else {
        remainingIntervals = null;
        cursor.seekPrefixes(prefixes.columns(), prefixes.length(), firstIndex, prefixes.count());
      }
    }

    @Override
    public void setFilterHint(long value) {
      cursor.setFilterHint(value);
    }

    @Override
    public void setRunCounts(RunCounts counts) {
      cursor.setRunCounts(counts);
    }

    @Override
    public void seekIntervals(List<KeyInterval> intervals) {
      remainingIntervals = intervals.iterator();
      isInInterval = false;
    }

    @Override
    public int readRows(long[] @Nullable [] columns, int[] prefixIndexes, int limit) {
      Iterator<KeyInterval> intervals = remainingIntervals;
      if (intervals == null) {
        return cursor.readMatches(columns, prefixIndexes, 0, limit);
      }
      int rowCount = 0;
      while (rowCount < limit && (isInInterval || intervals.hasNext())) {
        if (!isInInterval) {
          Keys.seekInterval(cursor, intervals.next());
        }
        rowCount += cursor.read(columns, rowCount, limit - rowCount);
        isInInterval = rowCount == limit;
      }
      Arrays.fill(prefixIndexes, 0, rowCount, 0);
      return rowCount;
    }
  }
}
