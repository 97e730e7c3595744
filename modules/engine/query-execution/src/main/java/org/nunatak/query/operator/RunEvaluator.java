package org.nunatak.query.operator;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.nunatak.expression.Expression;
import org.nunatak.expression.QueryTerms;
import org.nunatak.query.algebra.Formula;
import org.nunatak.query.algebra.Operands;
import org.nunatak.query.execution.Worker;
import org.nunatak.query.table.Batch;
import org.nunatak.query.table.Buffers;

/**
 * Evaluates a formula on one thread. A deterministic formula of one variable is evaluated once for
 * each run of equal values, as a scan in the order of that variable has them.
 */
final class RunEvaluator {
  private static final int MIN_ROW_COUNT = 64;
  private static final int MIN_MEAN_RUN_LENGTH = 4;
  private static final int NO_COLUMN = -1;

  private final Expression expression;
  private final FormulaInputs inputs;
  private final QueryTerms terms;
  private final boolean needsStoreIds;
  private final int runColumn;
  private long[] values = Buffers.NO_LONGS;
  private long[] runArguments = Buffers.NO_LONGS;
  private int[] runStarts = Buffers.NO_INTS;

  /** {@code runColumn} is the result of {@link #findRunColumn}. */
  RunEvaluator(Formula formula, int runColumn, boolean needsStoreIds, Worker worker) {
    this.expression = formula.expression();
    this.inputs = new FormulaInputs(formula, worker);
    this.terms = worker.getExecution().getTerms();
    this.needsStoreIds = needsStoreIds;
    this.runColumn = runColumn;
  }

  /** Returns the one input column that determines the value of {@code formula}, or -1. */
  static int findRunColumn(Formula formula) {
    int[] operands = formula.operands();
    int[] columns =
        IntStream.range(0, operands.length)
            .filter(index -> Operands.isVariable(operands[index]))
            .toArray();
    return columns.length == 1 && formula.expression().isDeterministic() ? columns[0] : NO_COLUMN;
  }

  /** Returns the value for each row of {@code batch}, in an array that the next call overwrites. */
  long[] evaluateRows(Batch batch) {
    int rowCount = batch.getRowCount();
    long[][] columns = inputs.getColumns(batch);
    values = Buffers.ensureLength(values, rowCount);
    int runCount =
        runColumn == NO_COLUMN || rowCount < MIN_ROW_COUNT
            ? 0
            : findRuns(columns[runColumn], rowCount);
    if (runCount == 0) {
      expression.evaluate(columns, rowCount, values, terms, needsStoreIds);
      return values;
    }
    long[][] runColumns = columns.clone();
    runArguments = Buffers.ensureLength(runArguments, runCount);
    Buffers.gatherValues(columns[runColumn], runStarts, runCount, runArguments, 0);
    runColumns[runColumn] = runArguments;
    expression.evaluate(runColumns, runCount, values, terms, needsStoreIds);
    // From the last run on, no value is overwritten before it is read.
    for (int run = runCount - 1, end = rowCount; run >= 0; end = runStarts[run--]) {
      Arrays.fill(values, runStarts[run], end, values[run]);
    }
    return values;
  }

  /** Fills {@link #runStarts} and returns the number of runs, or 0 if they are too short. */
  private int findRuns(long[] ids, int rowCount) {
    int maxRunCount = rowCount / MIN_MEAN_RUN_LENGTH;
    runStarts = Buffers.ensureLength(runStarts, maxRunCount);
    int runCount = 1;
    for (int row = 1; row < rowCount; row++) {
      if (ids[row] != ids[row - 1]) {
        if (runCount == maxRunCount) {
          return 0;
        }
        runStarts[runCount++] = row;
      }
    }
    return runCount;
  }
}
