package org.nunatak.query.operator.sort;

import java.util.ArrayList;
import java.util.List;
import org.nunatak.query.algebra.Pattern;
import org.nunatak.query.execution.Execution;
import org.nunatak.query.execution.Operator;
import org.nunatak.query.execution.RowWindow;
import org.nunatak.query.execution.Worker;
import org.nunatak.query.table.RowStore;

/**
 * Sorts rows that arrive on several threads. Each thread fills a buffer. If only the first few rows
 * are needed the buffers discard the others; otherwise a full buffer becomes a sorted run, which
 * can spill, and the runs are merged.
 */
final class Sorter implements AutoCloseable {
  private final Execution execution;
  private final List<Pattern.SortKey> keys;
  private final int[] slots;
  private final long rowLimit;
  private final List<SortBuffer> buffers = new ArrayList<>(1);
  private final List<RowStore> runs = new ArrayList<>();

  /** {@code slots} starts with the slots of {@code keys}; only {@code rowLimit} rows are needed. */
  Sorter(Execution execution, List<Pattern.SortKey> keys, int[] slots, long rowLimit) {
    this.execution = execution;
    this.keys = keys;
    this.slots = slots;
    this.rowLimit = rowLimit;
  }

  /** Returns the terminal of one thread. */
  synchronized Operator createBuffer(Worker worker) {
    SortBuffer buffer = new SortBuffer(execution, keys, slots.length, rowLimit, this::addRun);
    buffers.add(buffer);
    long[][] columns = new long[slots.length][];
    return batch -> {
      buffer.addRows(batch.getColumns(slots, columns), batch.getRowCount(), worker);
      return true;
    };
  }

  void emitRows(Worker worker, RowWindow window) {
    SortBuffer combined = buffers.getFirst();
    for (SortBuffer buffer : buffers.subList(1, buffers.size())) {
      buffer.readRows((columns, count) -> {
        combined.addRows(columns, count, worker);
        return true;
      });
    }
    combined.sortRows(worker);
    if (runs.isEmpty()) {
      combined.readRows(window::pushRows);
    } else {
      combined.writeRun();
      new RunMerger(execution.getTerms(), keys, slots.length, runs).mergeRuns(worker, window);
    }
  }

  private synchronized void addRun(RowStore run) {
    runs.add(run);
  }

  @Override
  public void close() {
    buffers.forEach(SortBuffer::close);
    runs.forEach(RowStore::close);
  }
}
