package org.nunatak.query.stage;

import java.util.List;
import java.util.OptionalLong;
import java.util.function.IntFunction;
import org.nunatak.query.execution.Demand;
import org.nunatak.query.execution.Execution;
import org.nunatak.query.execution.Operator;
import org.nunatak.query.execution.Pipeline;
import org.nunatak.query.execution.PipelineDriver;
import org.nunatak.query.execution.Step;
import org.nunatak.query.table.SlotSet;

/** Runs steps of a finished plan below a new step, which must not change their columns. */
public final class SegmentStep extends Step {
  private final Pipeline pipeline;

  SegmentStep(List<Step> steps) {
    this.pipeline = new Pipeline(List.copyOf(steps));
  }

  @Override
  protected Demand propagateDemand(Demand demand) {
    return Demand.of(SlotSet.EMPTY, false);
  }

  @Override
  public String describeStep(IntFunction<String> formatOperand) {
    return "Segment";
  }

  @Override
  public List<Pipeline> getChildren() {
    return List.of(pipeline);
  }

  @Override
  public OptionalLong findRowCount(Execution execution) {
    return pipeline.findRowCount(execution);
  }

  @Override
  protected Operator createOperator(PipelineDriver driver, Operator next) {
    return driver.createChain(pipeline, next);
  }
}
