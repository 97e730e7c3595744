package org.nunatak.query.execution;

import java.util.List;
import java.util.OptionalLong;
import org.nunatak.query.table.SlotSet;

/** Steps through which rows flow in order. */
public record Pipeline(List<Step> steps) {
  /** Returns the rows that a run from the unit row is known to output in {@code execution}. */
  public OptionalLong findRowCount(Execution execution) {
    return steps.size() == 1 ? steps.getFirst().findRowCount(execution) : OptionalLong.empty();
  }

  /** Tells each step which columns to produce, and returns the demand on the pipeline's input. */
  public Demand applyDemand(Demand outputDemand) {
    Demand demand = outputDemand;
    for (Step step : steps.reversed()) {
      demand = step.applyDemand(demand);
    }
    return demand;
  }

  /** Applies {@code demand} to pipelines that share their input, and returns the demand on that. */
  public static Demand applyDemand(List<Pipeline> pipelines, Demand demand) {
    SlotSet slots = SlotSet.EMPTY;
    boolean ignoresDuplicates = true;
    for (Pipeline pipeline : pipelines) {
      Demand inputDemand = pipeline.applyDemand(demand);
      slots = slots.union(inputDemand.slots());
      ignoresDuplicates &= inputDemand.ignoresDuplicates();
    }
    return Demand.of(slots, ignoresDuplicates);
  }

  /** Returns the number of output columns of all steps, which one thread buffers at once. */
  public long countColumns() {
    long columnCount = 0;
    for (Step step : steps) {
      columnCount += step.countOutputColumns();
      columnCount += step.getChildren().stream().mapToLong(Pipeline::countColumns).sum();
    }
    return columnCount;
  }
}
