package org.nunatak.query.operator;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.nunatak.query.execution.BatchWriter;
import org.nunatak.query.execution.Demand;
import org.nunatak.query.execution.Operator;
import org.nunatak.query.execution.Pipeline;
import org.nunatak.query.execution.PipelineDriver;
import org.nunatak.query.execution.Step;
import org.nunatak.query.table.Batch;
import org.nunatak.query.table.DistinctRows;
import org.nunatak.query.table.SlotSet;

/** Passes on the first row of a pipeline for each combination of values of some variables. */
public final class DistinctStep extends Step {
  private final Pipeline pipeline;
  private int[] keySlots;

  public DistinctStep(Pipeline pipeline, int[] keySlots) {
    this.pipeline = pipeline;
    this.keySlots = keySlots;
  }

  public int[] getKeySlots() {
    return keySlots;
  }

  @Override
  protected Demand propagateDemand(Demand demand) {
    if (demand.slots().contains(Batch.ROW_NUMBER_SLOT)) {
      keySlots = SlotSet.of(keySlots).add(Batch.ROW_NUMBER_SLOT).toArray();
    }
    int sortSlot = keySlots.length == 1 ? keySlots[0] : Demand.NO_SLOT;
    return pipeline.applyDemand(
        new Demand(demand.getUnweightedSlots().add(keySlots), true, sortSlot));
  }

  @Override
  public String describeStep(IntFunction<String> formatOperand) {
    return "Distinct " + formatOperands(keySlots, formatOperand);
  }

  @Override
  public List<Pipeline> getChildren() {
    return List.of(pipeline);
  }

  @Override
  protected Operator createOperator(PipelineDriver driver, Operator next) {
    return new DistinctOperator(driver, new BatchWriter(driver, getLiveSlots(), next));
  }

  /** In a nested pipeline each seed batch has its own set; otherwise all drivers share one. */
  private final class DistinctOperator implements Operator {
    private final PipelineDriver driver;
    private final BatchWriter writer;
    private final Operator chain;
    private final DistinctRows.Selector selector = new DistinctRows.Selector();
    private final long[][] keys = new long[keySlots.length][];
    private @Nullable DistinctRows rows;

    DistinctOperator(PipelineDriver driver, BatchWriter writer) {
      this.driver = driver;
      this.writer = writer;
      this.chain =
          driver.findRunValues() == null
              ? driver.createNestedChain(pipeline, this::pushNewRows)
              : driver.createChain(pipeline, this::pushNewRows);
    }

    @Override
    public boolean pushBatch(Batch seed) {
      if (driver.findRunValues() != null) {
        return chain.pushBatch(seed);
      }
      try (DistinctRows seedRows = createRows()) {
        rows = seedRows;
        return chain.pushBatch(seed);
      }
    }

    private boolean pushNewRows(Batch batch) {
      if (rows == null) {
        rows =
            requireNonNull(driver.findRunValues())
                .getValue(DistinctStep.this, DistinctRows.class, this::createRows);
      }
      int count = rows.addRows(batch.getColumns(keySlots, keys), batch.getRowCount(), selector);
      return writer.pushRows(batch, selector.getSelectedRows(), count);
    }

    private DistinctRows createRows() {
      return new DistinctRows(driver.getExecution().getMemory(), keySlots.length);
    }
  }
}
