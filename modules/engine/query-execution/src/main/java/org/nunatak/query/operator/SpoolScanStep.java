package org.nunatak.query.operator;

import java.util.List;
import java.util.function.IntFunction;
import org.nunatak.query.algebra.Pattern;
import org.nunatak.query.execution.BatchWriter;
import org.nunatak.query.execution.Demand;
import org.nunatak.query.execution.Execution;
import org.nunatak.query.execution.Operator;
import org.nunatak.query.execution.PairWriter;
import org.nunatak.query.execution.Pipeline;
import org.nunatak.query.execution.PipelineDriver;
import org.nunatak.query.execution.Step;
import org.nunatak.query.table.Batch;
import org.nunatak.query.table.SlotSet;

/** Combines each row, which may bind only the key, with the solutions of a spool for that key. */
public final class SpoolScanStep extends Step {
  /** The plan of a spool. The steps that have one instance share its results. */
  public static final class Source {
    private final Pipeline pipeline;
    private final int[] keySlots;
    private final int[] outputSlots;

    /** {@code keySlots} are the variables that {@code pipeline} sees. */
    public Source(Pipeline pipeline, SlotSet keySlots, SlotSet outputSlots) {
      this.pipeline = pipeline;
      this.keySlots = keySlots.toArray();
      this.outputSlots = outputSlots.toArray();
      pipeline.applyDemand(Demand.of(outputSlots, false));
    }
  }

  private final Source source;
  private final boolean isDefinition;
  private final int[] outputSlots;

  public SpoolScanStep(Source source, Pattern.SpoolScan scan) {
    this.source = source;
    isDefinition = scan.isDefinition();
    outputSlots = scan.scope().possible().toArray();
  }

  @Override
  protected Demand propagateDemand(Demand demand) {
    return Demand.of(demand.slots().add(source.keySlots), demand.ignoresDuplicates());
  }

  @Override
  public String describeStep(IntFunction<String> formatOperand) {
    return (isDefinition ? "Spool " : "SpoolScan ") + formatOperands(outputSlots, formatOperand);
  }

  @Override
  public List<Pipeline> getChildren() {
    return isDefinition ? List.of(source.pipeline) : List.of();
  }

  @Override
  protected Operator createOperator(PipelineDriver driver, Operator next) {
    Execution execution = driver.getExecution();
    KeyedResults results =
        execution
            .getSharedValues()
            .getValue(
                source,
                KeyedResults.class,
                () ->
                    new KeyedResults(
                        execution.getMemory(),
                        source.pipeline,
                        source.keySlots,
                        source.outputSlots));
    BatchWriter writer = new BatchWriter(driver, getLiveSlots(), next);
    PairWriter pairs = new PairWriter(writer);
    Batch projected = execution.createBatch();
    long[][] columns = new long[outputSlots.length][];
    return batch -> {
      for (int index = 0; index < batch.getRowCount(); index++) {
        Batch row = batch.selectRows(new int[] {index}, 1);
        Operator consumer =
            part -> {
              projected.setColumns(outputSlots, part.getColumns(outputSlots, columns));
              return pairs.appendProduct(row, projected, part.getRowCount());
            };
        if (!results.pushResult(row, driver.getWorker(), consumer)) {
          return false;
        }
      }
      return writer.flushRows();
    };
  }
}
