package org.nunatak.query.operator;

import org.nunatak.query.table.Buffers;

/**
 * Replaces consecutive statements that agree in everything the plan reads by one, with their number
 * as its weight. Later steps then do their work once per run.
 */
final class RunCollapser {
  private final int outputColumnMask;
  private long[] differences = Buffers.NO_LONGS;
  private int[] runStarts = Buffers.NO_INTS;
  private long[] weights = Buffers.NO_LONGS;

  RunCollapser(int outputColumnMask) {
    this.outputColumnMask = outputColumnMask;
  }

  /** Returns the number of statements in each row that the last call kept. */
  long[] getWeights() {
    return weights;
  }

  /** Collapses {@code count} rows in place, of which there is at least one; returns the rest. */
  int collapseRows(long[][] columns, int[] prefixIndexes, int count) {
    differences = Buffers.ensureLength(differences, count);
    runStarts = Buffers.ensureLength(runStarts, count + 1);
    weights = Buffers.ensureLength(weights, count);
    if (isOneRun(columns, prefixIndexes, count)) {
      weights[0] = count;
      return 1;
    }
    for (int row = 1; row < count; row++) {
      differences[row] = (long) prefixIndexes[row] - prefixIndexes[row - 1];
    }
    for (int bits = outputColumnMask; bits != 0; bits &= bits - 1) {
      long[] column = columns[Integer.numberOfTrailingZeros(bits)];
      for (int row = 1; row < count; row++) {
        differences[row] |= column[row] ^ column[row - 1];
      }
    }
    int runCount = 1;
    for (int row = 1; row < count; row++) {
      runStarts[runCount] = row;
      runCount += differences[row] != 0 ? 1 : 0;
    }
    runStarts[runCount] = count;
    for (int run = 0; run < runCount; run++) {
      weights[run] = (long) runStarts[run + 1] - runStarts[run];
      prefixIndexes[run] = prefixIndexes[runStarts[run]];
    }
    for (int bits = outputColumnMask; bits != 0; bits &= bits - 1) {
      long[] column = columns[Integer.numberOfTrailingZeros(bits)];
      Buffers.gatherValues(column, runStarts, runCount, column, 0);
    }
    return runCount;
  }

  /** The output columns follow the prefix, so the rows are sorted by them. */
  private boolean isOneRun(long[][] columns, int[] prefixIndexes, int count) {
    boolean isOneRun = prefixIndexes[0] == prefixIndexes[count - 1];
    for (int bits = outputColumnMask; bits != 0; bits &= bits - 1) {
      long[] column = columns[Integer.numberOfTrailingZeros(bits)];
      isOneRun &= column[0] == column[count - 1];
    }
    return isOneRun;
  }
}
