package org.nunatak.query.access;

import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.Key;
import org.nunatak.storage.key.KeyInterval;
import org.nunatak.storage.read.RunCounts;

/**
 * Reports the key prefix of every read of another source. It implements each method itself, so a
 * method that is added to the interfaces either fails to compile or reads through the recorded
 * ones.
 */
public final class RecordingSource implements StatementSource {
  /** Receives key prefixes on any thread. */
  public interface Listener {
    /** Returns false if further prefixes are of no use. */
    boolean recordPrefixes(IndexOrder order, Prefixes prefixes);
  }

  private final StatementSource base;
  private final Listener listener;

  public RecordingSource(StatementSource base, Listener listener) {
    this.base = base;
    this.listener = listener;
  }

  /** Returns {@code source} without this decorator, for samples that only divide work. */
  public static StatementSource unwrapForSampling(StatementSource source) {
    return source instanceof RecordingSource recording ? recording.base : source;
  }

  @Override
  public boolean isLocal() {
    return base.isLocal();
  }

  @Override
  public RowReader openReader(IndexOrder order) {
    return new RecordingReader(base.openReader(order), order, listener);
  }

  @Override
  public RowReader openStarReader(IndexOrder order, Star star, Supplier<List<FetchTree>> trees) {
    return new RecordingReader(base.openStarReader(order, star, trees), order, listener);
  }

  @Override
  public void startFetch(List<FetchTree.Task> tasks) {
    base.startFetch(tasks);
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
  public CompletableFuture<Long> requestRowCount(IndexOrder order, List<KeyInterval> intervals) {
    return base.requestRowCount(order, intervals);
  }

  @Override
  public long estimateObjectCount(long predicate) {
    return base.estimateObjectCount(predicate);
  }

  @Override
  public List<Key> sampleKeys(IndexOrder order, List<KeyInterval> intervals, int count) {
    return base.sampleKeys(order, intervals, count);
  }

  private static final class RecordingReader implements RowReader {
    private final RowReader base;
    private final IndexOrder order;
    private final Listener listener;
    private @Nullable Prefixes recordedPrefixes;

    RecordingReader(RowReader base, IndexOrder order, Listener listener) {
      this.base = base;
      this.order = order;
      this.listener = listener;
    }

    @SuppressWarnings("ReferenceEquality") // Equal instances share buffers that each batch refills.
    private boolean isRecorded(Prefixes prefixes, int firstIndex) {
      return firstIndex > 0 && prefixes == recordedPrefixes;
    }

    @Override
    public void seekPrefixes(Prefixes prefixes, int firstIndex) {
      recordLookups(prefixes, firstIndex);
      base.seekPrefixes(prefixes, firstIndex);
    }

    @Override
    public void seekSpan(List<KeyInterval> span, Prefixes prefixes, int firstIndex) {
      recordLookups(prefixes, firstIndex);
      base.seekSpan(span, prefixes, firstIndex);
    }

    private void recordLookups(Prefixes prefixes, int firstIndex) {
      // An existence test seeks again in the same prefixes after each match.
      if (!isRecorded(prefixes, firstIndex)) {
        listener.recordPrefixes(order, prefixes);
        recordedPrefixes = prefixes;
      }
    }

    @Override
    public void seekIntervals(List<KeyInterval> intervals) {
      for (KeyInterval interval : intervals) {
        if (!recordPrefix(interval.start(), countCommonColumns(interval))) {
          break;
        }
      }
      base.seekIntervals(intervals);
    }

    /** Returns the length of the longest prefix that all keys of {@code interval} have. */
    private static int countCommonColumns(KeyInterval interval) {
      int length = IndexOrder.COLUMN_COUNT;
      while (length > 0
          && !Prefixes.createInterval(Arrays.copyOf(interval.start().toArray(), length))
              .encloses(interval)) {
        length--;
      }
      return length;
    }

    private boolean recordPrefix(Key key, int length) {
      long[][] columns = new long[length][];
      Arrays.setAll(columns, column -> new long[] {Keys.getValue(key, column)});
      return listener.recordPrefixes(order, new Prefixes(columns, length, 1));
    }

    @Override
    public int readRows(long[] @Nullable [] columns, int[] prefixIndexes, int limit) {
      return base.readRows(columns, prefixIndexes, limit);
    }

    @Override
    public boolean canMerge(Prefixes prefixes) {
      return base.canMerge(prefixes);
    }

    @Override
    public void setFilterHint(long value) {
      base.setFilterHint(value);
    }

    @Override
    public void setRunCounts(RunCounts counts) {
      base.setRunCounts(counts);
    }

    @Override
    public boolean setRunFilter(RunFilter filter) {
      return base.setRunFilter(filter);
    }

    @Override
    public void expectManyRows() {
      base.expectManyRows();
    }
  }
}
