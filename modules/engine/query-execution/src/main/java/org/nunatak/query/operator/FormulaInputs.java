package org.nunatak.query.operator;

import org.nunatak.query.algebra.Costs;
import org.nunatak.query.algebra.Formula;
import org.nunatak.query.algebra.Operands;
import org.nunatak.query.execution.Worker;
import org.nunatak.query.table.Batch;

/** Presents the columns and constants that a formula reads, on one thread. */
final class FormulaInputs {
  private final int[] operands;
  private final long[][] columns;
  private final Worker worker;
  private final double rowWork;

  FormulaInputs(Formula formula, Worker worker) {
    this.operands = formula.operands();
    this.columns = new long[operands.length][];
    this.worker = worker;
    this.rowWork = formula.rowCost() / Costs.SCAN_ROW / 4;
  }

  /** Returns the input columns for {@code batch}, and records the work of evaluating them. */
  long[][] getColumns(Batch batch) {
    int rowCount = batch.getRowCount();
    worker.addWork((long) (rowCount * rowWork));
    for (int i = 0; i < operands.length; i++) {
      if (Operands.isVariable(operands[i])) {
        columns[i] = batch.getColumn(operands[i]);
      } else if (columns[i] == null) {
        columns[i] = new long[] {worker.getExecution().getBindings().getConstant(operands[i])};
      }
    }
    return columns;
  }
}
