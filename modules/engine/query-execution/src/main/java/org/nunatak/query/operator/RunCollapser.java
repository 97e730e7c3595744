package org.nunatak.query.operator;

import org.nunatak.query.table.Buffers;
import org.nunatak.storage.read.RunCounts;

/**
 * Replaces consecutive statements that agree in everything the plan reads by one, with their number
 * as its weight. Later steps then do their work once per run.
 */
final class RunCollapser {
  private final int outputColumnMask;
  private final RunCounts runCounts;
  private long[] differences = Buffers.NO_LONGS;
  private int[] runStarts = Buffers.NO_INTS;
  private long[] weights = Buffers.NO_LONGS;

  /** The output columns are among the first {@code runLength} key columns. */
  RunCollapser(int outputColumnMask, int runLength) {
    this.outputColumnMask = outputColumnMask;
    this.runCounts = new RunCounts(runLength);
  }

  /** Returns the counts of the statements that the reader has omitted from the rows. */
  RunCounts getRunCounts() {
    return runCounts;
  }

  /** Returns the number of statements in each row that the last call kept. */
  long[] getWeights() {
    return weights;
  }

  /** Returns the number of statements that the reader has omitted from {@code count} rows. */
  long sumOmittedCounts(int count) {
    return Buffers.sumValues(runCounts.getOmittedCounts(), count);
  }

  /** Collapses {@code count} rows in place, of which there is at least one; returns the rest. */
  int collapseRows(long[][] columns, int[] prefixIndexes, int count, boolean hasOmissions) {
    weights = Buffers.ensureLength(weights, count);
    if (isOneRun(columns, prefixIndexes, count)) {
      weights[0] = count + sumOmittedCounts(count);
      return 1;
    }
    boolean hasOnePrefix = prefixIndexes[0] == prefixIndexes[count - 1];
    int runCount =
        findRuns(
            hasOnePrefix && Integer.bitCount(outputColumnMask) == 1
                ? columns[Integer.numberOfTrailingZeros(outputColumnMask)]
                : numberRuns(columns, prefixIndexes, count),
            count);
    long[] omittedCounts = runCounts.getOmittedCounts();
    for (int row = 0, run = 0; hasOmissions && row < count; row++) {
      if (omittedCounts[row] != 0) {
        while (runStarts[run + 1] <= row) {
          run++;
        }
        weights[run] += omittedCounts[row];
      }
    }
    if (runCount == count) {
      return count;
    }
    for (int run = 0; run < runCount && !hasOnePrefix; run++) {
      prefixIndexes[run] = prefixIndexes[runStarts[run]];
    }
    for (int bits = outputColumnMask; bits != 0; bits &= bits - 1) {
      long[] column = columns[Integer.numberOfTrailingZeros(bits)];
      Buffers.gatherValues(column, runStarts, runCount, column, 0);
    }
    return runCount;
  }

  /** Returns a column whose value grows at the start of each run. */
  private long[] numberRuns(long[][] columns, int[] prefixIndexes, int count) {
    differences = Buffers.ensureLength(differences, count);
    long[] numbers = differences;
    for (int row = 1; row < count; row++) {
      numbers[row] = (long) prefixIndexes[row] - prefixIndexes[row - 1];
    }
    for (int bits = outputColumnMask; bits != 0; bits &= bits - 1) {
      long[] column = columns[Integer.numberOfTrailingZeros(bits)];
      for (int row = 1; row < count; row++) {
        numbers[row] |= column[row] ^ column[row - 1];
      }
    }
    long number = 0;
    for (int row = 1; row < count; row++) {
      number += -numbers[row] >>> 63;
      numbers[row] = number;
    }
    return numbers;
  }

  /**
   * Stores the start and the length of each run in the sorted {@code values}; returns their number.
   */
  private int findRuns(long[] values, int count) {
    runStarts = Buffers.ensureLength(runStarts, count + 1);
    int[] starts = runStarts;
    int runCount = 1;
    for (int row = 1; row < count; row++) {
      starts[runCount] = row;
      runCount += (int) ((values[row - 1] - values[row]) >>> 63);
    }
    starts[runCount] = count;
    long[] lengths = weights;
    for (int run = 0; run < runCount; run++) {
      lengths[run] = (long) starts[run + 1] - starts[run];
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
