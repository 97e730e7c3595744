package org.nunatak.query.operator.group;

import com.google.common.collect.Iterables;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.nunatak.query.algebra.Pattern;
import org.nunatak.query.execution.BatchWriter;
import org.nunatak.query.execution.Demand;
import org.nunatak.query.execution.Operator;
import org.nunatak.query.execution.Pipeline;
import org.nunatak.query.execution.PipelineDriver;
import org.nunatak.query.execution.PipelineRun;
import org.nunatak.query.execution.Step;
import org.nunatak.query.operator.ExtendStep;
import org.nunatak.query.operator.FilterStep;
import org.nunatak.query.operator.LookupStep;
import org.nunatak.query.operator.ResultEmitter;
import org.nunatak.query.table.Batch;
import org.nunatak.query.table.Buffers;
import org.nunatak.query.table.SlotSet;

/** Groups the output of a pipeline and computes aggregates. */
public final class GroupStep extends Step {
  private final Pipeline pipeline;
  private final List<Pattern.AggregateCall> calls;
  private final IntPredicate needsStoreIds;
  private final GroupPhase phase;
  private int[] keySlots;

  /** {@code needsStoreIds} tells for a result slot whether a later step compares it by ID. */
  public GroupStep(Pipeline pipeline, Pattern.Group group, IntPredicate needsStoreIds) {
    this(pipeline, group.keySlots(), group.calls(), needsStoreIds, GroupPhase.COMPLETE);
  }

  private GroupStep(
      Pipeline pipeline,
      int[] keySlots,
      List<Pattern.AggregateCall> calls,
      IntPredicate needsStoreIds,
      GroupPhase phase) {
    this.pipeline = pipeline;
    this.keySlots = keySlots;
    this.calls = calls;
    this.needsStoreIds = needsStoreIds;
    this.phase = phase;
  }

  public int[] getKeySlots() {
    return keySlots;
  }

  public List<Pattern.AggregateCall> getCalls() {
    return calls;
  }

  public boolean hasDistinctCalls() {
    return calls.stream().anyMatch(Pattern.AggregateCall::isDistinct);
  }

  public boolean hasOnlyCounts() {
    return calls.stream().allMatch(call -> call.function() == null);
  }

  /** Returns the output slots of the partial phase. */
  public int[] getPartialSlots() {
    return SlotSet.of(keySlots)
        .add(listPartialCalls().stream().mapToInt(Pattern.AggregateCall::resultSlot).toArray())
        .toArray();
  }

  /** Returns a step that does {@code newPhase} of this grouping on the output of {@code input}. */
  public GroupStep copyStep(Pipeline input, GroupPhase newPhase) {
    List<Pattern.AggregateCall> phaseCalls =
        switch (newPhase) {
          case COMPLETE -> calls;
          case PARTIAL -> listPartialCalls();
          case MERGE ->
              listPartialCalls().stream()
                  .map(call ->
                      new Pattern.AggregateCall(
                          call.resultSlot(),
                          call.function(),
                          new int[] {call.resultSlot()},
                          false,
                          false))
                  .toList();
        };
    return new GroupStep(input, keySlots, phaseCalls, needsStoreIds, newPhase);
  }

  /** Returns a step whose counts without DISTINCT count the rows that bind {@code slot}. */
  public GroupStep restrictCounts(int slot) {
    List<Pattern.AggregateCall> restrictedCalls =
        calls.stream()
            .map(call ->
                call.isDistinct() || call.function() != null
                    ? call
                    : new Pattern.AggregateCall(
                        call.resultSlot(), null, new int[] {slot}, false, false))
            .toList();
    return new GroupStep(pipeline, keySlots, restrictedCalls, needsStoreIds, phase);
  }

  /** Unless all calls are counts, a last one counts the rows, by which an average divides. */
  private List<Pattern.AggregateCall> listPartialCalls() {
    Pattern.AggregateCall rowCount =
        new Pattern.AggregateCall(Batch.WEIGHT_SLOT, null, Buffers.NO_INTS, false, true);
    return hasOnlyCounts() ? calls : Stream.concat(calls.stream(), Stream.of(rowCount)).toList();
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
    boolean ignoresDuplicates = calls.stream().allMatch(Pattern.AggregateCall::ignoresDuplicates);
    if (!ignoresDuplicates && calls.stream().allMatch(Pattern.AggregateCall::acceptsWeights)) {
      inputSlots = inputSlots.add(Batch.WEIGHT_SLOT);
    }
    // In the order of the only argument of DISTINCT, MIN or MAX, a scan skips runs of equal values.
    int[] sortSlots = keySlots.length == 0 && ignoresDuplicates ? inputSlots.toArray() : keySlots;
    int sortSlot = sortSlots.length == 1 ? sortSlots[0] : Demand.NO_SLOT;
    Demand inputDemand = pipeline.applyDemand(new Demand(inputSlots, ignoresDuplicates, sortSlot));
    return Demand.of(demand.slots().union(inputDemand.slots()), false);
  }

  @Override
  public String describeStep(IntFunction<String> formatOperand) {
    String label =
        switch (phase) {
          case COMPLETE -> "Group";
          case PARTIAL -> "PartialGroup";
          case MERGE -> "MergeGroup";
        };
    long distinctCount = calls.stream().filter(Pattern.AggregateCall::isDistinct).count();
    return "%s by %s, %d aggregates%s"
        .formatted(
            label,
            formatOperands(keySlots, formatOperand),
            calls.size(),
            distinctCount == 0 ? "" : " (" + distinctCount + " distinct)");
  }

  @Override
  public List<Pipeline> getChildren() {
    return List.of(pipeline);
  }

  @Override
  protected Operator createOperator(PipelineDriver driver, Operator next) {
    BatchWriter writer = new BatchWriter(driver, getLiveSlots(), next);
    return seed -> {
      try (Aggregation aggregation =
          new Aggregation(
              driver.getExecution(),
              keySlots,
              calls,
              phase,
              needsStoreIds,
              seed.getRowCount() == 1 && readsOneScan(driver))) {
        PipelineRun.runPipeline(
            pipeline, seed, driver.getWorker(), Long.MAX_VALUE, aggregation::createAggregator);
        return aggregation.emitGroups(driver.getWorker(), new ResultEmitter(driver, writer, seed));
      }
    };
  }

  /** Returns whether all input batches for one seed row come from the same scan. */
  private boolean readsOneScan(PipelineDriver driver) {
    List<Step> steps = driver.getExecution().getPlanPart().getSteps(pipeline);
    return !steps.isEmpty()
        && steps.getFirst() instanceof LookupStep
        && Iterables.all(
            Iterables.skip(steps, 1),
            step -> step instanceof FilterStep || step instanceof ExtendStep);
  }
}
