package org.nunatak.query.operator;

import com.google.common.primitives.Ints;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;
import org.nunatak.query.algebra.IntervalCondition;
import org.nunatak.query.algebra.Operands;
import org.nunatak.query.execution.BatchWriter;
import org.nunatak.query.execution.Demand;
import org.nunatak.query.execution.Execution;
import org.nunatak.query.execution.Operator;
import org.nunatak.query.execution.Pipeline;
import org.nunatak.query.execution.PipelineDriver;
import org.nunatak.query.execution.PipelineRun;
import org.nunatak.query.execution.SerialOperator;
import org.nunatak.query.execution.Step;
import org.nunatak.query.execution.Worker;
import org.nunatak.query.table.Batch;
import org.nunatak.query.table.Buffers;
import org.nunatak.query.table.QueryMemory;
import org.nunatak.query.table.SlotSet;

/** Joins rows with the output of an independent pipeline, which runs once per query. */
public final class HashJoinStep extends Step {
  static final int MAX_PREALLOCATED_ROW_COUNT = 1 << 24;
  private static final int UNCERTAIN_ESTIMATE_DIVISOR = 32;

  /** What the table of a plain scan holds, with each variable replaced by its first position. */
  private record ScanTable(
      IntList operands,
      IntList columns,
      int sharedCount,
      boolean ignoresDuplicates,
      boolean isOverlapTested) {}

  private final Pipeline pipeline;
  private final SlotSet sharedSlots;
  private final SlotSet outputSlots;
  private final @Nullable SlotSet overlapSlots;
  private final @Nullable IntervalCondition interval;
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
    this(pipeline, outputSlots, sharedSlots, overlapSlots, null);
  }

  /** With {@code interval}, whose point is in the table, the step omits most pairs outside it. */
  public HashJoinStep(
      Pipeline pipeline,
      SlotSet outputSlots,
      SlotSet sharedSlots,
      @Nullable SlotSet overlapSlots,
      @Nullable IntervalCondition interval) {
    this.interval = interval;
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
    HashJoinStep copy = new HashJoinStep(source, outputSlots, sharedSlots, overlapSlots, interval);
    new Pipeline(List.of(copy)).applyDemand(Demand.of(SlotSet.of(slots), ignoresDuplicates));
    return copy;
  }

  /** Returns whether rows match exactly if they agree in {@code slot}. */
  public boolean hasOnlyKey(int slot) {
    return getKeySlots().equals(SlotSet.of(slot));
  }

  /** Returns a finished merge join for this finished step, which {@link #hasOnlyKey}. */
  public MergeJoinStep createMergeJoin() {
    MergeJoinStep join = new MergeJoinStep(pipeline, tableSlots, ignoresDuplicates);
    new Pipeline(List.of(join)).applyDemand(Demand.of(SlotSet.of(getLiveSlots()), false));
    return join;
  }

  @Override
  protected Demand propagateDemand(Demand demand) {
    SlotSet liveOutput = demand.slots().intersect(outputSlots);
    tableSlots = Ints.concat(sharedSlots.toArray(), liveOutput.subtract(sharedSlots).toArray());
    ignoresDuplicates = demand.ignoresDuplicates() && liveOutput.isEmpty();
    SlotSet pointSlots = interval == null ? SlotSet.EMPTY : interval.point().slots();
    SlotSet boundSlots = interval == null ? SlotSet.EMPTY : interval.getBoundSlots();
    pipeline.applyDemand(Demand.of(pointSlots.add(tableSlots), demand.ignoresDuplicates()));
    return new Demand(
        demand.slots().union(sharedSlots).union(boundSlots),
        demand.ignoresDuplicates(),
        demand.sortSlot(),
        true);
  }

  @Override
  public String describeStep(IntFunction<String> formatOperand) {
    String keys = formatOperands(sharedSlots.toArray(), formatOperand);
    return interval == null
        ? "HashJoin on " + keys
        : "IntervalJoin on %s%s from %s to %s"
            .formatted(
                keys.isEmpty() ? "" : keys + " and ",
                interval.point().source(),
                interval.low().source(),
                interval.high().source());
  }

  @Override
  public List<Pipeline> getChildren() {
    return List.of(pipeline);
  }

  @Override
  protected Operator createOperator(PipelineDriver driver, Operator next) {
    BatchWriter writer = new BatchWriter(driver, getLiveSlots(), next);
    return new Operator() {
      private @Nullable Operator probe;

      @Override
      public boolean pushBatch(Batch batch) {
        if (probe == null) {
          probe =
              interval == null
                  ? new JoinProbe(
                      driver,
                      getTable(driver),
                      tableSlots,
                      writer,
                      overlapSlots,
                      ignoresDuplicates,
                      Ints.contains(getLiveSlots(), Batch.WEIGHT_SLOT))
                  : getIntervalTable(driver, interval).createProbe(driver, writer);
        }
        return probe.pushBatch(batch);
      }
    };
  }

  /** Returns the table of this execution, which the first caller builds. */
  JoinTable getTable(PipelineDriver driver) {
    Execution execution = driver.getExecution().getTableExecution(this);
    return execution
        .getSharedValues()
        .computeValue(
            getTableOwner(driver),
            JoinTable.class,
            driver.getWorker(),
            () -> buildTable(driver.getWorker().enterExecution(execution)));
  }

  /** Returns whether this or another step has begun to build the table. */
  boolean hasTable(PipelineDriver driver) {
    return driver
        .getExecution()
        .getTableExecution(this)
        .getSharedValues()
        .hasValue(getTableOwner(driver));
  }

  /** Joins with all matches of equal patterns, such as those for labels, share one table. */
  private Object getTableOwner(PipelineDriver driver) {
    List<Step> steps = pipeline.steps();
    if (steps.size() != 1
        || !(steps.getFirst() instanceof LookupStep scan)
        || !scan.getQuad().restrictions().isEmpty()
        || driver.getExecution().getPlanPart().scanKeys().containsKey(scan)) {
      return this;
    }
    int[] operands = scan.getQuad().operands();
    IntUnaryOperator normalizeOperand =
        operand -> Operands.isVariable(operand) ? Ints.indexOf(operands, operand) : operand;
    return new ScanTable(
        IntArrayList.toList(Arrays.stream(operands).map(normalizeOperand)),
        IntArrayList.toList(Arrays.stream(tableSlots).map(normalizeOperand)),
        sharedSlots.toArray().length,
        scan.ignoresDuplicates(),
        overlapSlots != null);
  }

  private IntervalTable getIntervalTable(PipelineDriver driver, IntervalCondition condition) {
    Execution execution = driver.getExecution().getTableExecution(this);
    return execution
        .getSharedValues()
        .computeValue(
            this,
            IntervalTable.class,
            driver.getWorker(),
            () -> {
              IntervalTable table =
                  new IntervalTable(
                      execution.getMemory(), condition, tableSlots, sharedSlots.toArray().length);
              Worker worker = driver.getWorker().enterExecution(execution);
              PipelineRun.runPipeline(
                  pipeline,
                  execution.createUnitBatch(),
                  worker,
                  Long.MAX_VALUE,
                  table::createWriter);
              table.sortRows(worker);
              return table;
            });
  }

  /** Returns the sorted, distinct values of a shared slot, or null if a row does not bind it. */
  long @Nullable [] findKeys(PipelineDriver driver, int slot) {
    return getTable(driver).findKeys(Ints.indexOf(tableSlots, slot));
  }

  /** Returns the variables on which every output row agrees with a row of the table. */
  public SlotSet getKeySlots() {
    return overlapSlots == null && interval == null ? sharedSlots : SlotSet.EMPTY;
  }

  /** The table is built once, whatever the input. */
  @Override
  protected double getInputRowCost() {
    return 0;
  }

  /**
   * Only the estimate of a plain scan is reliable enough to allocate much for, unless it is
   * divided.
   */
  private int getExpectedRowCount(Execution execution) {
    QueryMemory memory = execution.getMemory();
    List<Step> steps = pipeline.steps();
    long rowLimit =
        steps.size() == 1
                && steps.getFirst() instanceof LookupStep scan
                && !execution.getPlanPart().scanKeys().containsKey(scan)
            ? MAX_PREALLOCATED_ROW_COUNT
            : Math.min(
                    MAX_PREALLOCATED_ROW_COUNT,
                    memory.getHeapByteLimit() / Long.BYTES / (tableSlots.length + 1))
                / UNCERTAIN_ESTIMATE_DIVISOR;
    return steps.isEmpty()
        ? 0
        : (int) Math.min((double) rowLimit, steps.getLast().getEstimatedRowCount() * 1.05);
  }

  private JoinTable buildTable(Worker worker) {
    Execution execution = worker.getExecution();
    JoinTable table =
        new JoinTable(
            execution.getMemory(),
            tableSlots,
            sharedSlots.toArray().length,
            (int)
                Math.min(
                    MAX_PREALLOCATED_ROW_COUNT,
                    pipeline
                        .findRowCount(execution)
                        .orElseGet(() -> getExpectedRowCount(execution))));
    SerialOperator terminal = table::addRows;
    PipelineRun.runPipeline(
        pipeline, execution.createUnitBatch(), worker, Long.MAX_VALUE, _ -> terminal);
    return table;
  }
}
