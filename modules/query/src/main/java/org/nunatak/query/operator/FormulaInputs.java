package org.nunatak.query.operator;

import org.nunatak.query.algebra.Formula;
import org.nunatak.query.algebra.Operands;
import org.nunatak.query.execution.Lane;
import org.nunatak.query.table.Batch;

/** Presents the columns and constants that a formula reads, on one thread. */
final class FormulaInputs {
  private final int[] operands;
  private final long[][] columns;
  private final Lane lane;
  private final int rowWork;

  FormulaInputs(Formula formula, Lane lane) {
    this.operands = formula.operands();
    this.columns = new long[operands.length][];
    this.lane = lane;
    this.rowWork = formula.rowCost();
  }

  /** Returns the input columns for {@code batch}, and records the work of evaluating them. */
  long[][] getColumns(Batch batch) {
    int rowCount = batch.getRowCount();
    lane.getWorker().addWork((long) rowCount * rowWork / 4);
    for (int i = 0; i < operands.length; i++) {
      if (Operands.isVariable(operands[i])) {
        columns[i] = batch.getColumn(operands[i]);
      } else if (columns[i] == null) {
        columns[i] = new long[] {lane.getBindings().getConstant(operands[i])};
      }
    }
    return columns;
  }
}
