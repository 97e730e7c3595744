package org.nunatak.query.operator.group;

import java.util.List;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import org.nunatak.query.algebra.Pattern;
import org.nunatak.query.execution.BatchWriter;
import org.nunatak.query.execution.Demand;
import org.nunatak.query.execution.Lane;
import org.nunatak.query.execution.Operator;
import org.nunatak.query.execution.Pipeline;
import org.nunatak.query.execution.PipelineRun;
import org.nunatak.query.execution.Step;
import org.nunatak.query.operator.ResultEmitter;
import org.nunatak.query.table.Batch;
import org.nunatak.query.table.SlotSet;

/** Groups the output of a pipeline and computes aggregates. */
public final class GroupStep extends Step {
  private final Pipeline pipeline;
  private final List<Pattern.AggregateCall> calls;
  private final IntPredicate needsStoreIds;
  private int[] keySlots;

  /** {@code needsStoreIds} tells for a result slot whether a later step compares it by ID. */
  public GroupStep(Pipeline pipeline, Pattern.Group group, IntPredicate needsStoreIds) {
    this.pipeline = pipeline;
    this.keySlots = group.keySlots();
    this.calls = group.calls();
    this.needsStoreIds = needsStoreIds;
  }

  @Override
  protected Demand propagateDemand(Demand demand) {
    if (keySlots.length > 0 && demand.slots().contains(Batch.ROW_NUMBER_SLOT)) {
      keySlots = SlotSet.of(keySlots).add(Batch.ROW_NUMBER_SLOT).toArray();
    }
    SlotSet inputSlots = SlotSet.of(keySlots);
    for (Pattern.AggregateCall call : calls) {
      inputSlots = inputSlots.add(call.argumentSlots());
    }
    boolean ignoresDuplicates = calls.stream().allMatch(Pattern.AggregateCall::isDistinct);
    if (!ignoresDuplicates
        && calls.stream().allMatch(c -> c.isDistinct() || c.function() == null)) {
      inputSlots = inputSlots.add(Batch.WEIGHT_SLOT);
    }
    int sortSlot = keySlots.length == 1 ? keySlots[0] : Demand.NO_SLOT;
    Demand inputDemand = pipeline.applyDemand(new Demand(inputSlots, ignoresDuplicates, sortSlot));
    return Demand.of(demand.slots().union(inputDemand.slots()), false);
  }

  @Override
  public String describeStep(IntFunction<String> formatOperand) {
    return "Group by %s, %d aggregates"
        .formatted(formatOperands(keySlots, formatOperand), calls.size());
  }

  @Override
  public List<Pipeline> getChildren() {
    return List.of(pipeline);
  }

  @Override
  protected Operator createOperator(Lane lane, Operator next) {
    BatchWriter writer = new BatchWriter(lane, getLiveSlots(), next);
    return seed -> {
      try (Aggregation aggregation = new Aggregation(lane.getExecution(), keySlots, calls)) {
        PipelineRun.runPipeline(
            pipeline, seed, lane.getWorker(), Long.MAX_VALUE, aggregation::createAggregator);
        return aggregation.emitGroups(new ResultEmitter(lane, writer, seed), needsStoreIds);
      }
    };
  }
}
