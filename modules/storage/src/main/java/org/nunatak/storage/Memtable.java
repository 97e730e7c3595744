package org.nunatak.storage;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Executor;

/**
 * Recent versions of one index order, in a few immutable sorted arrays of geometrically growing
 * size. Merging them reads and writes memory sequentially, where a tree would miss the cache on
 * every insertion, and a view is one volatile read. Thread-safe.
 */
final class Memtable {
  /** A foreground run above its row limit moves to the next one. */
  private static final int[] RUN_ROW_LIMITS = {128, 1024, 8192};

  private final int filterWordCount;
  private final Executor mergeExecutor;
  private volatile MemtableView view;
  private boolean isMerging;

  Memtable(MemtableView view, long expectedRowCount, Executor mergeExecutor) {
    this.view = view;
    this.mergeExecutor = mergeExecutor;
    filterWordCount = PrefixFilter.getWordCount(2 * expectedRowCount);
  }

  MemtableView getView() {
    return view;
  }

  /** Adds rows from {@link SortedRows#createRows}. */
  synchronized void addRows(long[] rows) {
    MemtableView current = view;
    long[] filter = current.isEmpty() ? new long[filterWordCount] : current.filter();
    for (int offset = 0; offset < rows.length; offset += Rows.WIDTH) {
      PrefixFilter.addPrefix(filter, PrefixFilter.hashPrefix(rows[offset]));
      PrefixFilter.addPrefix(filter, PrefixFilter.hashPrefix(rows[offset], rows[offset + 1]));
    }
    long[][] runs = current.runs().clone();
    long[] carry = rows;
    for (int level = 0; level < MemtableView.FOREGROUND_RUN_COUNT && carry.length > 0; level++) {
      long[] merged = SortedRows.mergeRows(runs[level], carry);
      boolean isOverLimit = SortedRows.getRowCount(merged) > RUN_ROW_LIMITS[level];
      runs[level] = isOverLimit ? SortedRows.NO_ROWS : merged;
      carry = isOverLimit ? merged : SortedRows.NO_ROWS;
    }
    if (carry.length > 0) {
      runs = Arrays.copyOf(runs, runs.length + 1);
      runs[runs.length - 1] = carry;
    }
    long timestamp = Rows.getTimestamp(rows[Rows.VERSION_COLUMN]);
    view = new MemtableView(runs, filter, Math.min(current.minTimestamp(), timestamp));
    startMerge();
  }

  /** Merges the background runs once there are three of them. */
  private void startMerge() {
    long[][] runs = view.runs();
    if (!isMerging && runs.length >= MemtableView.FOREGROUND_RUN_COUNT + 3) {
      isMerging = true;
      mergeExecutor.execute(this::mergeBackgroundRuns);
    }
  }

  private void mergeBackgroundRuns() {
    long[][] runs = view.runs();
    long[] merged = SortedRows.NO_ROWS;
    for (int i = runs.length - 1; i >= MemtableView.FOREGROUND_RUN_COUNT; i--) {
      merged = SortedRows.mergeRows(runs[i], merged);
    }
    replaceBackgroundRuns(runs.length - MemtableView.FOREGROUND_RUN_COUNT, merged);
  }

  private synchronized void replaceBackgroundRuns(int runCount, long[] merged) {
    List<long[]> runs = new ArrayList<>(Arrays.asList(view.runs()));
    int first = MemtableView.FOREGROUND_RUN_COUNT;
    runs.subList(first + 1, first + runCount).clear();
    runs.set(first, merged);
    view = view.withRuns(runs.toArray(long[][]::new));
    isMerging = false;
    startMerge();
  }
}
