package org.nunatak.query.operator.group;

import java.util.function.IntFunction;
import org.nunatak.query.algebra.Pattern;
import org.nunatak.query.execution.BatchWriter;
import org.nunatak.query.execution.Demand;
import org.nunatak.query.execution.Execution;
import org.nunatak.query.execution.Operator;
import org.nunatak.query.execution.PipelineDriver;
import org.nunatak.query.execution.Step;
import org.nunatak.query.table.Batch;
import org.nunatak.query.table.Buffers;
import org.nunatak.query.table.QueryMemory;
import org.nunatak.query.table.RowStore;
import org.nunatak.query.table.RowTable;
import org.nunatak.query.table.SlotSet;

/**
 * Gives each group the aggregates that it had when this execution first computed it. A grouping
 * that receives outer rows computes a group once per batch, with its rows in a different order each
 * time.
 */
public final class FirstAggregatesStep extends Step {
  private final int[] keySlots;
  private final int[] resultSlots;

  /** The grouping has one result for each combination of values of {@code parameterSlots}. */
  public FirstAggregatesStep(Pattern.Group group, SlotSet parameterSlots) {
    keySlots = parameterSlots.add(group.keySlots()).toArray();
    resultSlots = group.calls().stream().mapToInt(Pattern.AggregateCall::resultSlot).toArray();
  }

  public SlotSet getKeySlots() {
    return SlotSet.of(keySlots);
  }

  @Override
  protected Demand propagateDemand(Demand demand) {
    return demand.addSlots(SlotSet.of(keySlots).add(resultSlots));
  }

  @Override
  public String describeStep(IntFunction<String> formatOperand) {
    return "FirstAggregates by " + formatOperands(keySlots, formatOperand);
  }

  @Override
  protected Operator createOperator(PipelineDriver driver, Operator next) {
    Execution execution = driver.getExecution();
    BatchWriter writer = new BatchWriter(driver, getLiveSlots(), next);
    return batch -> {
      Batch rows = batch.copyRows();
      execution
          .getSharedValues()
          .getValue(this, AggregateTable.class, () -> new AggregateTable(execution.getMemory()))
          .replaceAggregates(rows);
      return writer.pushRows(rows, Batch.ALL_ROWS, rows.getRowCount());
    };
  }

  /** Lives until the query's memory is closed. Thread-safe. */
  private final class AggregateTable {
    private final RowTable groups;
    private final RowStore aggregates;

    AggregateTable(QueryMemory memory) {
      groups = new RowTable(memory, keySlots.length);
      aggregates = new RowStore(memory, resultSlots.length);
    }

    synchronized void replaceAggregates(Batch rows) {
      int rowCount = rows.getRowCount();
      long[][] keys = rows.getColumns(keySlots, new long[keySlots.length][]);
      long[][] results = rows.getColumns(resultSlots, new long[resultSlots.length][]);
      long[] hashes = RowTable.hashRows(keys, rowCount, Buffers.NO_LONGS);
      int[] groupIndexes = new int[rowCount];
      groups.reserveRows(rowCount);
      aggregates.reserveRows(rowCount);
      for (int row = 0; row < rowCount; row++) {
        groupIndexes[row] = groups.insertRow(keys, row, hashes[row]);
        if (groupIndexes[row] == aggregates.getRowCount()) {
          aggregates.appendRow(results, row);
        }
      }
      for (int column = 0; column < resultSlots.length; column++) {
        long[] firstResults = new long[rowCount];
        aggregates.gatherColumn(column, groupIndexes, rowCount, firstResults);
        rows.setColumn(resultSlots[column], firstResults);
      }
    }
  }
}
