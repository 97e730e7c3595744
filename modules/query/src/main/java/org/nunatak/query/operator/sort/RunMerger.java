package org.nunatak.query.operator.sort;

import java.util.Arrays;
import java.util.List;
import java.util.PriorityQueue;
import org.nunatak.expression.QueryTerms;
import org.nunatak.expression.TermOrder;
import org.nunatak.query.algebra.Pattern;
import org.nunatak.query.execution.RowWindow;
import org.nunatak.query.execution.Worker;
import org.nunatak.query.table.Batch;
import org.nunatak.query.table.RowStore;

/** Merges sorted runs. It decodes the sort keys of one block of each run at a time. */
final class RunMerger {
  private static final int BUFFERED_ROW_COUNT = 65_536;
  private static final int MIN_BLOCK_ROW_COUNT = 32;

  private final QueryTerms terms;
  private final List<Pattern.SortKey> keys;
  private final int width;
  private final int blockRowCount;
  private final PriorityQueue<RunCursor> cursors = new PriorityQueue<>(this::compareCursors);

  RunMerger(QueryTerms terms, List<Pattern.SortKey> keys, int width, List<RowStore> runs) {
    this.terms = terms;
    this.keys = keys;
    this.width = width;
    this.blockRowCount = Math.max(MIN_BLOCK_ROW_COUNT, BUFFERED_ROW_COUNT / runs.size());
    runs.stream().map(RunCursor::new).filter(RunCursor::advanceRow).forEach(cursors::add);
  }

  void mergeRuns(Worker worker, RowWindow window) {
    long[][] output = new long[width][Batch.MAX_ROW_COUNT];
    boolean needsMoreRows = true;
    while (needsMoreRows && !cursors.isEmpty()) {
      int count = 0;
      for (; count < Batch.MAX_ROW_COUNT && !cursors.isEmpty(); count++) {
        RunCursor cursor = cursors.remove();
        for (int column = 0; column < width; column++) {
          output[column][count] = cursor.block[column][cursor.row];
        }
        if (cursor.advanceRow()) {
          cursors.add(cursor);
        }
      }
      worker.addWork(4L * count);
      needsMoreRows = window.pushRows(output, count);
    }
  }

  private int compareCursors(RunCursor left, RunCursor right) {
    for (int key = 0; key < keys.size(); key++) {
      int order =
          Arrays.compareUnsigned(left.blockKeys[key][left.row], right.blockKeys[key][right.row]);
      if (order != 0) {
        return keys.get(key).isDescending() ? -order : order;
      }
    }
    return 0;
  }

  private final class RunCursor {
    private final RowStore run;
    private final long[][] block = new long[width][];
    private final byte[][][] blockKeys = new byte[keys.size()][][];
    private int readCount;
    private int blockSize;
    private int row;

    RunCursor(RowStore run) {
      this.run = run;
    }

    /** Moves to the next row and returns whether there is one. */
    boolean advanceRow() {
      if (++row < blockSize) {
        return true;
      }
      row = 0;
      blockSize = Math.min(blockRowCount, run.getRowCount() - readCount);
      run.readRows(readCount, blockSize, block);
      readCount += blockSize;
      Arrays.setAll(blockKeys, key -> TermOrder.createKeys(terms, block[key], blockSize));
      return blockSize > 0;
    }
  }
}
