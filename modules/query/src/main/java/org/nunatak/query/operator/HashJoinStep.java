package org.nunatak.query.operator;

import com.google.common.primitives.Ints;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.nunatak.query.execution.BatchWriter;
import org.nunatak.query.execution.Demand;
import org.nunatak.query.execution.Execution;
import org.nunatak.query.execution.Lane;
import org.nunatak.query.execution.Operator;
import org.nunatak.query.execution.Pipeline;
import org.nunatak.query.execution.PipelineRun;
import org.nunatak.query.execution.SerialOperator;
import org.nunatak.query.execution.Step;
import org.nunatak.query.table.Batch;
import org.nunatak.query.table.Buffers;
import org.nunatak.query.table.SlotSet;

/** Joins rows with the output of an independent pipeline, which runs once per query. */
public final class HashJoinStep extends Step {
  private static final int MAX_PREALLOCATED_ROW_COUNT = 1 << 24;

  private final Pipeline pipeline;
  private final SlotSet sharedSlots;
  private final SlotSet outputSlots;
  private final @Nullable SlotSet overlapSlots;
  private int[] tableSlots = Buffers.NO_INTS;
  private boolean ignoresDuplicates;

  /**
   * Creates a step.
   *
   * @param outputSlots the variables that the pipeline may bind
   * @param sharedSlots those of them that the input may also bind
   * @param overlapSlots if not null, both rows of a match must bind one of these, as in MINUS
   */
  public HashJoinStep(
      Pipeline pipeline, SlotSet outputSlots, SlotSet sharedSlots, @Nullable SlotSet overlapSlots) {
    this.pipeline = pipeline;
    this.outputSlots = outputSlots;
    this.sharedSlots = sharedSlots;
    this.overlapSlots = overlapSlots;
  }

  public SlotSet getSharedSlots() {
    return sharedSlots;
  }

  /**
   * Returns a finished copy of this finished step, which passes on {@code slots} and fills its
   * table from {@code source}.
   */
  public HashJoinStep copyStep(Pipeline source, int[] slots) {
    HashJoinStep copy = new HashJoinStep(source, outputSlots, sharedSlots, overlapSlots);
    new Pipeline(List.of(copy)).applyDemand(Demand.of(SlotSet.of(slots), ignoresDuplicates));
    return copy;
  }

  @Override
  protected Demand propagateDemand(Demand demand) {
    SlotSet liveOutput = demand.slots().intersect(outputSlots);
    tableSlots = Ints.concat(sharedSlots.toArray(), liveOutput.subtract(sharedSlots).toArray());
    ignoresDuplicates = demand.ignoresDuplicates() && liveOutput.isEmpty();
    pipeline.applyDemand(Demand.of(SlotSet.of(tableSlots), demand.ignoresDuplicates()));
    return new Demand(
        demand.slots().union(sharedSlots), demand.ignoresDuplicates(), demand.sortSlot(), true);
  }

  @Override
  public String describeStep(IntFunction<String> formatOperand) {
    return "HashJoin on " + formatOperands(sharedSlots.toArray(), formatOperand);
  }

  @Override
  public List<Pipeline> getChildren() {
    return List.of(pipeline);
  }

  @Override
  protected Operator createOperator(Lane lane, Operator next) {
    BatchWriter writer = new BatchWriter(lane, getLiveSlots(), next);
    return new Operator() {
      private @Nullable JoinProbe probe;

      @Override
      public boolean pushBatch(Batch batch) {
        if (probe == null) {
          probe = new JoinProbe(lane, getTable(lane), writer, overlapSlots, ignoresDuplicates);
        }
        return probe.pushBatch(batch);
      }
    };
  }

  /** Returns the table of this execution, which the first caller builds. */
  JoinTable getTable(Lane lane) {
    return lane.getExecution()
        .getSharedValues()
        .getValue(this, JoinTable.class, () -> buildTable(lane));
  }

  /** Returns the variables on which every output row agrees with a row of the table. */
  SlotSet getKeySlots() {
    return overlapSlots == null ? sharedSlots : SlotSet.EMPTY;
  }

  /** The table is built once, whatever the input. */
  @Override
  protected double getInputRowCost() {
    return 0;
  }

  /** Only the estimate of a plain scan is reliable enough to allocate for. */
  private int getExpectedRowCount() {
    List<Step> steps = pipeline.steps();
    return steps.size() == 1 && steps.getFirst() instanceof LookupStep scan
        ? (int) Math.min(MAX_PREALLOCATED_ROW_COUNT, scan.getEstimatedRowCount() * 1.05)
        : 0;
  }

  private JoinTable buildTable(Lane lane) {
    Execution execution = lane.getExecution();
    JoinTable table =
        new JoinTable(
            execution.getMemory(), tableSlots, sharedSlots.toArray().length, getExpectedRowCount());
    SerialOperator terminal = table::addRows;
    PipelineRun.runPipeline(
        pipeline, execution.createUnitBatch(), lane.getWorker(), Long.MAX_VALUE, _ -> terminal);
    return table;
  }
}
