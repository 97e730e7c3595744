package org.nunatak.query.operator.sort;

import com.google.common.math.LongMath;
import com.google.common.primitives.Ints;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.nunatak.query.algebra.Pattern;
import org.nunatak.query.execution.BatchWriter;
import org.nunatak.query.execution.Demand;
import org.nunatak.query.execution.Execution;
import org.nunatak.query.execution.Operator;
import org.nunatak.query.execution.Pipeline;
import org.nunatak.query.execution.PipelineDriver;
import org.nunatak.query.execution.PipelineRun;
import org.nunatak.query.execution.RowBuffer;
import org.nunatak.query.execution.RowWindow;
import org.nunatak.query.execution.Step;
import org.nunatak.query.operator.DistinctStep;
import org.nunatak.query.operator.ResultEmitter;
import org.nunatak.query.operator.SortCutoff;
import org.nunatak.query.table.Batch;
import org.nunatak.query.table.Buffers;
import org.nunatak.query.table.SlotSet;

/** Sorts the output of a pipeline, if there are sort keys, and applies OFFSET and LIMIT. */
public final class SliceStep extends Step {
  private final Pipeline pipeline;
  private final Pattern.Slice slice;
  private @Nullable SortCutoff cutoff;
  private boolean preservesOrder = true;

  /** The sort keys, then the other variables that are needed. */
  private int[] rowSlots = Buffers.NO_INTS;

  public SliceStep(Pipeline pipeline, Pattern.Slice slice) {
    this.pipeline = pipeline;
    this.slice = slice;
  }

  public Pattern.Slice getSlice() {
    return slice;
  }

  /** Returns whether later steps must keep the rows in order. */
  public boolean preservesOrder() {
    return preservesOrder;
  }

  /** Lets earlier steps drop the rows beyond the limit. The step must run once per execution. */
  public SliceStep enableCutoff() {
    if (!slice.keys().isEmpty() && getEndIndex() <= Sorter.MAX_TOP_ROW_COUNT) {
      cutoff = new SortCutoff(slice.keys().getFirst(), (int) getEndIndex());
      cutoff.attachTo(pipeline);
    }
    return this;
  }

  @Override
  protected Demand propagateDemand(Demand demand) {
    preservesOrder = !demand.isJoinedLater();
    int[] keySlots = slice.keys().stream().mapToInt(Pattern.SortKey::slot).toArray();
    SlotSet otherSlots =
        demand.slots().intersect(slice.scope().possible()).subtract(SlotSet.of(keySlots));
    rowSlots = Ints.concat(keySlots, otherSlots.toArray());
    boolean ignoresDuplicates =
        demand.ignoresDuplicates() && slice.offset() == 0 && slice.limit() == Long.MAX_VALUE;
    Demand inputDemand = pipeline.applyDemand(Demand.of(SlotSet.of(rowSlots), ignoresDuplicates));
    return Demand.of(demand.slots().union(inputDemand.slots()), false);
  }

  @Override
  public String describeStep(IntFunction<String> formatOperand) {
    StringBuilder text = new StringBuilder(slice.keys().isEmpty() ? "Slice" : "Sort");
    for (Pattern.SortKey key : slice.keys()) {
      text.append(' ').append(formatOperand.apply(key.slot()));
      text.append(key.isDescending() ? " descending" : "");
    }
    text.append(slice.offset() > 0 ? " offset " + slice.offset() : "");
    return text + (slice.limit() < Long.MAX_VALUE ? " limit " + slice.limit() : "");
  }

  @Override
  public List<Pipeline> getChildren() {
    return List.of(pipeline);
  }

  @Override
  protected Operator createOperator(PipelineDriver driver, Operator next) {
    BatchWriter writer = new BatchWriter(driver, getLiveSlots(), next);
    return seed -> {
      ResultEmitter emitter = new ResultEmitter(driver, writer, seed);
      boolean[] needsMoreRows = {true};
      RowWindow.RowConsumer consumer =
          (columns, count) -> needsMoreRows[0] = emitter.emitRows(rowSlots, columns, count);
      if (preservesOrder && (!slice.keys().isEmpty() || endsInSort(pipeline))) {
        driver.preserveOrder();
      }
      if (slice.keys().isEmpty()) {
        sliceRows(driver, seed, consumer);
      } else {
        sortRows(driver, seed, new RowWindow(slice.offset(), slice.limit(), consumer));
      }
      return needsMoreRows[0];
    };
  }

  private static boolean endsInSort(Pipeline steps) {
    if (steps.steps().isEmpty()) {
      return false;
    }
    Step last = steps.steps().getLast();
    return last instanceof SliceStep
        || (last instanceof DistinctStep && endsInSort(last.getChildren().getFirst()));
  }

  /** Returns the number of rows up to the end of the window. */
  public long getEndIndex() {
    return LongMath.saturatedAdd(slice.offset(), slice.limit());
  }

  private void sliceRows(PipelineDriver driver, Batch seed, RowWindow.RowConsumer consumer) {
    try (RowBuffer rows = new RowBuffer(driver.getExecution().getMemory(), rowSlots.length)) {
      Operator terminal =
          new RowWindow(slice.offset(), slice.limit(), rows).createTerminal(rowSlots);
      PipelineRun.runPipeline(pipeline, seed, driver.getWorker(), getEndIndex(), _ -> terminal);
      rows.replayRows(consumer);
    }
  }

  private void sortRows(PipelineDriver driver, Batch seed, RowWindow window) {
    Execution execution = driver.getExecution();
    try (Sorter sorter =
        getEndIndex() <= Sorter.MAX_TOP_ROW_COUNT
            ? new TopSorter(
                execution.getTerms(),
                slice.keys(),
                rowSlots,
                (int) getEndIndex(),
                cutoff == null ? _ -> {} : cutoff.createReporter(execution))
            : new SampleSorter(
                execution.getTerms(), execution.getMemory(), slice.keys(), rowSlots)) {
      PipelineRun.runPipeline(
          pipeline, seed, driver.getWorker(), Long.MAX_VALUE, sorter::createBuffer);
      sorter.emitRows(driver.getWorker(), window);
    }
  }
}
