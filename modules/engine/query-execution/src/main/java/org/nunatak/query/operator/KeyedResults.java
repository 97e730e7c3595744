package org.nunatak.query.operator;

import org.nunatak.query.execution.Execution;
import org.nunatak.query.execution.Operator;
import org.nunatak.query.execution.Pipeline;
import org.nunatak.query.execution.PipelineRun;
import org.nunatak.query.execution.RowBuffer;
import org.nunatak.query.execution.RowWindow;
import org.nunatak.query.execution.Worker;
import org.nunatak.query.table.Batch;
import org.nunatak.query.table.Buffers;
import org.nunatak.query.table.LongStore;
import org.nunatak.query.table.QueryMemory;
import org.nunatak.query.table.RowStore;
import org.nunatak.query.table.RowTable;

/**
 * The first complete output of a pipeline for each key, which is passed as the first row of its
 * columns. Lives until the query's memory is closed. Thread-safe.
 */
final class KeyedResults {
  private static final long[][] EMPTY_KEY = {{0}};

  private final Pipeline pipeline;
  private final int[] keySlots;
  private final int[] outputSlots;
  private final RowTable keys;
  private final RowStore solutions;

  /** The index in {@link #solutions} of the first row of each key, and then their count. */
  private final LongStore startIndexes;

  KeyedResults(QueryMemory memory, Pipeline pipeline, int[] keySlots, int[] outputSlots) {
    this.pipeline = pipeline;
    this.keySlots = keySlots;
    this.outputSlots = outputSlots;
    keys = new RowTable(memory, Math.max(1, keySlots.length));
    solutions = new RowStore(memory, outputSlots.length);
    startIndexes = new LongStore(memory, 1);
  }

  /**
   * Pushes the output for the key of the first row of {@code rows} to {@code consumer}, and returns
   * false if that needs no more. The consumer may call this method.
   */
  boolean pushResult(Batch rows, Worker worker, Operator consumer) {
    long[][] key =
        keySlots.length == 0 ? EMPTY_KEY : rows.getColumns(keySlots, new long[keySlots.length][]);
    if (findKey(key) == RowTable.ABSENT) {
      computeResult(key, worker);
    }
    int keyIndex = findKey(key);
    int endIndex = getStartIndex(keyIndex + 1);
    int rowLimit = Batch.getRowLimit(outputSlots.length);
    long[][] columns = new long[outputSlots.length][];
    Batch part = worker.getExecution().createBatch();
    for (int index = getStartIndex(keyIndex); index < endIndex; index += rowLimit) {
      int rowCount = Math.min(rowLimit, endIndex - index);
      synchronized (this) {
        solutions.readRows(index, rowCount, columns);
      }
      part.setColumns(outputSlots, columns);
      part.setRowCount(rowCount);
      worker.addWork(rowCount);
      if (!consumer.pushBatch(part)) {
        return false;
      }
    }
    return true;
  }

  private void computeResult(long[][] key, Worker worker) {
    Execution execution = worker.getExecution();
    Batch seed = execution.createUnitBatch();
    seed.setColumns(keySlots, key);
    try (RowBuffer result = new RowBuffer(execution.getMemory(), outputSlots.length)) {
      Operator terminal = new RowWindow(0, Long.MAX_VALUE, result).createTerminal(outputSlots);
      PipelineRun.runPipeline(pipeline, seed, worker, Long.MAX_VALUE, _ -> terminal);
      addIfAbsent(key, result);
    }
  }

  private synchronized int findKey(long[][] key) {
    return keys.findRow(key, 0, hashKey(key));
  }

  private synchronized int getStartIndex(int keyIndex) {
    return (int) startIndexes.getValue(keyIndex);
  }

  private synchronized void addIfAbsent(long[][] key, RowBuffer result) {
    keys.reserveRows(1);
    if (keys.addRow(key, 0, hashKey(key))) {
      startIndexes.ensureCapacity(keys.getRowCount() + 1L);
      result.replayRows((columns, rowCount) -> {
        solutions.appendRows(columns, Batch.ALL_ROWS, rowCount);
        return true;
      });
      startIndexes.setValue(keys.getRowCount(), solutions.getRowCount());
    }
  }

  private static long hashKey(long[][] key) {
    return RowTable.hashRows(key, 1, Buffers.NO_LONGS)[0];
  }
}
