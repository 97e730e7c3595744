package org.nunatak.storage.memtable;

import java.nio.LongBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Executor;
import org.nunatak.storage.row.PrefixFilter;
import org.nunatak.storage.row.Rows;
import org.nunatak.storage.row.SortedRows;

/**
 * Recent versions of one index order, in a few immutable sorted arrays of geometrically growing
 * size. Merging them reads and writes memory sequentially, where a tree would miss the cache on
 * every insertion, and a view is one volatile read. Thread-safe.
 */
public final class Memtable {
  /** A foreground run above its row limit moves to the next one. */
  private static final int[] RUN_ROW_LIMITS = {128, 1024, 8192};

  private final int filterWordCount;
  private final Executor mergeExecutor;
  private volatile MemtableView view;
  private boolean isMerging;

  public Memtable(MemtableView view, long expectedRowCount, Executor mergeExecutor) {
    this.view = view;
    this.mergeExecutor = mergeExecutor;
    filterWordCount = PrefixFilter.getWordCount(2 * expectedRowCount);
  }

  public MemtableView getView() {
    return view;
  }

  /** Adds sorted rows whose timestamps are at least {@code minTimestamp}. */
  public synchronized void addRows(long[] rows, long minTimestamp) {
    MemtableView current = view;
    long[] filter = current.isEmpty() ? new long[filterWordCount] : current.filter();
    for (int offset = 0; offset < rows.length; offset += Rows.WIDTH) {
      if (offset == 0 || rows[offset] != rows[offset - Rows.WIDTH]) {
        PrefixFilter.addPrefix(filter, PrefixFilter.hashPrefix(rows[offset]));
      }
      PrefixFilter.addPrefix(filter, PrefixFilter.hashPrefix(rows[offset], rows[offset + 1]));
    }
    LongBuffer[] runs = current.runs().clone();
    LongBuffer carry = LongBuffer.wrap(rows);
    for (int level = 0; level < MemtableView.FOREGROUND_RUN_COUNT && carry.limit() > 0; level++) {
      LongBuffer merged = SortedRows.mergeRuns(runs[level], carry);
      boolean isOverLimit = SortedRows.getRowCount(merged) > RUN_ROW_LIMITS[level];
      runs[level] = isOverLimit ? SortedRows.EMPTY : merged;
      carry = isOverLimit ? merged : SortedRows.EMPTY;
    }
    if (carry.limit() > 0) {
      runs = Arrays.copyOf(runs, runs.length + 1);
      runs[runs.length - 1] = carry;
    }

    view = new MemtableView(runs, filter, Math.min(current.minTimestamp(), minTimestamp));
    startMerge();
  }

  /** Merges the background runs once there are three of them. */
  private void startMerge() {
    LongBuffer[] runs = view.runs();
    if (!isMerging && runs.length >= MemtableView.FOREGROUND_RUN_COUNT + 3) {
      isMerging = true;
      mergeExecutor.execute(this::mergeBackgroundRuns);
    }
  }

  private void mergeBackgroundRuns() {
    LongBuffer[] runs = view.runs();
    LongBuffer merged = SortedRows.EMPTY;
    for (int i = runs.length - 1; i >= MemtableView.FOREGROUND_RUN_COUNT; i--) {
      merged = SortedRows.mergeRuns(runs[i], merged);
    }
    replaceBackgroundRuns(runs.length - MemtableView.FOREGROUND_RUN_COUNT, merged);
  }

  private synchronized void replaceBackgroundRuns(int runCount, LongBuffer merged) {
    List<LongBuffer> runs = new ArrayList<>(Arrays.asList(view.runs()));
    int first = MemtableView.FOREGROUND_RUN_COUNT;
    runs.subList(first + 1, first + runCount).clear();
    runs.set(first, merged);
    view = view.withRuns(runs.toArray(LongBuffer[]::new));
    isMerging = false;
    startMerge();
  }
}
