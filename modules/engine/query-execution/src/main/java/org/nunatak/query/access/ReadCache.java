package org.nunatak.query.access;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.Key;
import org.nunatak.storage.key.KeyInterval;

/** The results of small reads of one snapshot, for queries that repeat them. Thread-safe. */
public final class ReadCache {
  /** The most prefixes or intervals of a cached read, and the most rows. */
  private static final int READ_SIZE_LIMIT = 64;

  /** The prefixes, intervals and rows of all reads, which take about 100 bytes each. */
  private static final int TOTAL_SIZE_LIMIT = 2048;

  private record Read(
      IndexOrder order, List<KeyInterval> intervals, int firstIndex, boolean hasPrefixes) {}

  private final Map<Read, List<KeyRow>> rowsByRead = new ConcurrentHashMap<>();
  private final AtomicInteger totalSize = new AtomicInteger();

  /** Returns {@code base} behind this cache. It must have all statements of the snapshot. */
  public StatementSource wrapSource(StatementSource base) {
    return new CachingSource(base);
  }

  private final class CachingSource implements StatementSource {
    private final StatementSource base;

    CachingSource(StatementSource base) {
      this.base = base;
    }

    @Override
    public boolean isLocal() {
      return false;
    }

    @Override
    public RowReader openReader(IndexOrder order) {
      return new CachingReader(base.openReader(order), order);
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
  }

  private final class CachingReader implements RowReader {
    private final RowReader base;
    private final IndexOrder order;

    /** The rows of the current read, or null if {@link #base} has them. */
    private @Nullable List<KeyRow> rows;

    private int nextRow;

    CachingReader(RowReader base, IndexOrder order) {
      this.base = base;
      this.order = order;
    }

    @Override
    public void seekPrefixes(Prefixes prefixes, int firstIndex) {
      Read read =
          prefixes.count() > READ_SIZE_LIMIT
              ? null
              : new Read(
                  order,
                  IntStream.range(0, prefixes.count()).mapToObj(prefixes::getInterval).toList(),
                  firstIndex,
                  true);
      startRead(read, prefixes, reader -> reader.seekPrefixes(prefixes, firstIndex));
    }

    @Override
    public void seekIntervals(List<KeyInterval> intervals) {
      Read read =
          intervals.size() > READ_SIZE_LIMIT
              ? null
              : new Read(order, List.copyOf(intervals), 0, false);
      startRead(read, Prefixes.EMPTY_PREFIX, reader -> reader.seekIntervals(intervals));
    }

    private void startRead(@Nullable Read read, Prefixes prefixes, Consumer<RowReader> seek) {
      nextRow = 0;
      rows = read == null ? null : rowsByRead.get(read);
      if (rows == null && read != null && totalSize.get() < TOTAL_SIZE_LIMIT) {
        seek.accept(base);
        List<KeyRow> firstRows = KeyRow.readRows(base, prefixes, READ_SIZE_LIMIT + 1);
        totalSize.addAndGet(read.intervals().size() + firstRows.size());
        if (firstRows.size() <= READ_SIZE_LIMIT) {
          rows = firstRows;
          rowsByRead.put(read, firstRows);
        }
      }
      if (rows == null) {
        seek.accept(base);
      }
    }

    @Override
    public int readRows(long[] @Nullable [] columns, int[] prefixIndexes, int limit) {
      if (rows == null) {
        return base.readRows(columns, prefixIndexes, limit);
      }
      int rowCount = Math.min(limit, rows.size() - nextRow);
      for (int index = 0; index < rowCount; index++) {
        rows.get(nextRow++).copyTo(columns, prefixIndexes, index);
      }
      return rowCount;
    }
  }
}
