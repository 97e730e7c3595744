package org.nunatak.query.operator;

import com.google.common.primitives.Ints;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import org.nunatak.query.execution.BatchWriter;
import org.nunatak.query.execution.Demand;
import org.nunatak.query.execution.Execution;
import org.nunatak.query.execution.Operator;
import org.nunatak.query.execution.Pipeline;
import org.nunatak.query.execution.PipelineDriver;
import org.nunatak.query.execution.Step;
import org.nunatak.query.table.Batch;
import org.nunatak.query.table.Buffers;
import org.nunatak.query.table.KeyGroups;
import org.nunatak.query.table.QueryMemory;
import org.nunatak.query.table.SlotSet;

/**
 * Joins rows with the output of a pipeline that depends on some of their variables, the key. All
 * rows with one key get the same output, even if the pipeline is not repeatable.
 */
public final class KeyedJoinStep extends Step {
  private final Pipeline pipeline;
  private final int[] keySlots;
  private final SlotSet outputSlots;
  private final int[] sharedSlots;
  private int[] tableSlots = Buffers.NO_INTS;

  /**
   * Creates a step.
   *
   * @param keySlots the variables that the pipeline sees
   * @param outputSlots the variables that it may bind
   * @param sharedSlots those of {@code outputSlots} that the input may also bind
   */
  public KeyedJoinStep(
      Pipeline pipeline, SlotSet keySlots, SlotSet outputSlots, SlotSet sharedSlots) {
    this.pipeline = pipeline;
    this.keySlots = keySlots.toArray();
    this.outputSlots = outputSlots;
    this.sharedSlots = sharedSlots.toArray();
  }

  @Override
  protected Demand propagateDemand(Demand demand) {
    SlotSet newSlots = demand.slots().intersect(outputSlots).subtract(SlotSet.of(sharedSlots));
    tableSlots = Ints.concat(sharedSlots, newSlots.toArray());
    pipeline.applyDemand(Demand.of(SlotSet.of(tableSlots), demand.ignoresDuplicates()));
    return new Demand(
        demand.slots().add(keySlots).add(sharedSlots),
        demand.ignoresDuplicates(),
        Demand.NO_SLOT,
        true);
  }

  @Override
  public String describeStep(IntFunction<String> formatOperand) {
    return "KeyedJoin by " + formatOperands(keySlots, formatOperand);
  }

  @Override
  public List<Pipeline> getChildren() {
    return List.of(pipeline);
  }

  @Override
  protected Operator createOperator(PipelineDriver driver, Operator next) {
    BatchWriter writer = new BatchWriter(driver, getLiveSlots(), next);
    KeyGroups groups = new KeyGroups();
    return batch -> {
      groups.groupRows(getKeyColumns(batch), batch.getRowCount());
      for (int group = 0; group < groups.getGroupCount(); group++) {
        int[] rows =
            Arrays.copyOfRange(
                groups.getSortedRows(), groups.getGroupStart(group), groups.getGroupEnd(group));
        if (!joinRows(driver, batch.selectRows(rows, rows.length), writer)) {
          return false;
        }
      }
      return true;
    };
  }

  private long[][] getKeyColumns(Batch batch) {
    return batch.getColumns(keySlots, new long[keySlots.length][]);
  }

  /** Joins {@code rows}, which have one key. Returns false if no further rows are needed. */
  private boolean joinRows(PipelineDriver driver, Batch rows, BatchWriter writer) {
    Execution execution = driver.getExecution();
    QueryMemory memory = execution.getMemory();
    KeyedResults results =
        execution
            .getSharedValues()
            .getValue(
                this,
                KeyedResults.class,
                () -> new KeyedResults(memory, pipeline, keySlots, tableSlots));
    try (JoinTable table = new JoinTable(memory, tableSlots, sharedSlots.length, 0)) {
      results.pushResult(rows, driver.getWorker(), table::addRows);
      return new JoinProbe(driver, table, tableSlots, writer, null, false, false).pushBatch(rows);
    }
  }
}
