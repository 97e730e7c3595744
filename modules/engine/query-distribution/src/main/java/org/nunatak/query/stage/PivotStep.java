package org.nunatak.query.stage;

import java.util.Arrays;
import java.util.function.IntFunction;
import org.nunatak.query.execution.Demand;
import org.nunatak.query.execution.Operator;
import org.nunatak.query.execution.PipelineDriver;
import org.nunatak.query.execution.Step;
import org.nunatak.query.table.Batch;
import org.nunatak.query.table.Buffers;
import org.nunatak.query.table.SlotSet;
import org.nunatak.term.TermIds;

/**
 * Lets one exchange divide the values of several slots. Before it, each row becomes one row for
 * each of {@code slots}, with that slot's value in the first and its number in the second. After
 * it, each value returns to its slot, and the others are unbound.
 */
final class PivotStep extends Step {
  private final int[] slots;
  private final boolean isBeforeExchange;

  PivotStep(int[] slots, boolean isBeforeExchange) {
    this.slots = slots;
    this.isBeforeExchange = isBeforeExchange;
  }

  @Override
  protected Demand propagateDemand(Demand demand) {
    return demand.addSlots(SlotSet.of(slots));
  }

  @Override
  public String describeStep(IntFunction<String> formatOperand) {
    return (isBeforeExchange ? "Unpivot " : "Pivot ") + formatOperands(slots, formatOperand);
  }

  @Override
  protected Operator createOperator(PipelineDriver driver, Operator next) {
    Batch output = driver.getExecution().createBatch();
    long[][] buffers = new long[slots.length][];
    return batch -> {
      Arrays.stream(getLiveSlots()).forEach(slot -> output.setColumn(slot, batch.findColumn(slot)));
      output.setRowCount(batch.getRowCount());
      Arrays.setAll(buffers, index -> Buffers.ensureLength(buffers[index], batch.getRowCount()));
      return isBeforeExchange
          ? unpivotRows(batch, buffers[0], output, next)
          : pivotRows(batch, buffers, output, next);
    };
  }

  private boolean unpivotRows(Batch input, long[] numbers, Batch output, Operator next) {
    for (int index = 0; index < slots.length; index++) {
      Arrays.fill(numbers, index + 1L);
      output.setColumn(slots[0], input.getColumn(slots[index]));
      output.setColumn(slots[1], numbers);
      if (!next.pushBatch(output)) {
        return false;
      }
    }
    return true;
  }

  private boolean pivotRows(Batch input, long[][] columns, Batch output, Operator next) {
    long[] values = input.getColumn(slots[0]);
    long[] numbers = input.getColumn(slots[1]);
    for (int index = 0; index < slots.length; index++) {
      for (int row = 0; row < input.getRowCount(); row++) {
        columns[index][row] = numbers[row] == index + 1L ? values[row] : TermIds.UNBOUND;
      }
    }
    output.setColumns(slots, columns);
    return next.pushBatch(output);
  }
}
