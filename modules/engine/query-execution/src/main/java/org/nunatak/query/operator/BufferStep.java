package org.nunatak.query.operator;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import org.nunatak.query.execution.BatchWriter;
import org.nunatak.query.execution.Demand;
import org.nunatak.query.execution.Operator;
import org.nunatak.query.execution.Pipeline;
import org.nunatak.query.execution.PipelineDriver;
import org.nunatak.query.execution.Step;
import org.nunatak.query.table.Batch;

/** Combines the small output batches of a pipeline, for a next step that pays a call per batch. */
public final class BufferStep extends Step {
  private final Pipeline pipeline;

  private BufferStep(List<Step> steps) {
    this.pipeline = new Pipeline(List.copyOf(steps));
    setEstimatedRowCount(steps.getLast().getEstimatedRowCount());
  }

  /** Returns {@code steps} with a buffer around those that precede each call of a SERVICE. */
  public static List<Step> bufferServiceInputs(List<Step> steps) {
    List<Step> result = new ArrayList<>();
    for (Step step : steps) {
      if (callsService(step)) {
        // A batch that is divided among threads would make one call per part.
        step.setInputRowCost(0);
        if (!result.isEmpty()) {
          result = new ArrayList<>(List.of(new BufferStep(result)));
        }
      }
      result.add(step);
    }
    return List.copyOf(result);
  }

  private static boolean callsService(Step step) {
    return step instanceof ServiceStep
        || step.getChildren().stream()
            .anyMatch(child -> child.steps().stream().anyMatch(BufferStep::callsService));
  }

  @Override
  protected Demand propagateDemand(Demand demand) {
    return pipeline.applyDemand(demand);
  }

  @Override
  public String describeStep(IntFunction<String> formatOperand) {
    return "Buffer";
  }

  @Override
  public List<Pipeline> getChildren() {
    return List.of(pipeline);
  }

  @Override
  protected Operator createOperator(PipelineDriver driver, Operator next) {
    BatchWriter writer = new BatchWriter(driver, getLiveSlots(), next);
    Operator chain =
        driver.createNestedChain(
            pipeline,
            batch ->
                writer.appendRows(
                    batch, Batch.ALL_ROWS, null, Batch.ALL_ROWS, batch.getRowCount()));
    return seed -> chain.pushBatch(seed) && writer.flushRows();
  }
}
