package org.nunatak.query.operator;

import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.nunatak.query.execution.BatchWriter;
import org.nunatak.query.execution.Demand;
import org.nunatak.query.execution.Operator;
import org.nunatak.query.execution.PipelineDriver;
import org.nunatak.query.execution.Step;
import org.nunatak.query.table.SlotSet;
import org.nunatak.term.TermIds;

/** Keeps the rows that bind a variable, or those that do not. */
public final class BoundStep extends Step {
  private final int slot;
  private final boolean isBound;

  public BoundStep(int slot, boolean isBound) {
    this.slot = slot;
    this.isBound = isBound;
  }

  @Override
  protected Demand propagateDemand(Demand demand) {
    return demand.addSlots(SlotSet.of(slot));
  }

  @Override
  public String describeStep(IntFunction<String> formatOperand) {
    return (isBound ? "Bound " : "Unbound ") + formatOperand.apply(slot);
  }

  @Override
  protected Operator createOperator(PipelineDriver driver, Operator next) {
    BatchWriter writer = new BatchWriter(driver, getLiveSlots(), next);
    return batch -> {
      long[] ids = batch.getColumn(slot);
      int[] rows =
          IntStream.range(0, batch.getRowCount())
              .filter(row -> (ids[row] != TermIds.UNBOUND) == isBound)
              .toArray();
      return writer.pushRows(batch, rows, rows.length);
    };
  }
}
