package org.nunatak.query.stage;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.nunatak.query.execution.Pipeline;
import org.nunatak.query.execution.Step;
import org.nunatak.query.operator.ExtendStep;
import org.nunatak.query.operator.FilterStep;
import org.nunatak.query.operator.LookupStep;
import org.nunatak.query.operator.group.GroupStep;
import org.nunatak.query.operator.sort.SliceStep;

/** The steps through which the rows of a pipeline's first scan flow, including its modifiers. */
record StepSequence(List<Position> positions) {
  /** The step {@code index} of {@code pipeline}. */
  record Position(Pipeline pipeline, int index) {
    Step getStep() {
      return pipeline.steps().get(index);
    }

    @Nullable FilterStep findNextFilter() {
      return index + 1 < pipeline.steps().size()
              && pipeline.steps().get(index + 1) instanceof FilterStep filter
          ? filter
          : null;
    }

    /** Returns whether the step consumes the output of the positions before it as a whole. */
    boolean isModifier() {
      return index == 0 && Steps.isModifier(getStep());
    }
  }

  static StepSequence fromPipeline(Pipeline pipeline) {
    List<Position> positions = new ArrayList<>();
    collectPositions(pipeline, positions);
    return new StepSequence(positions);
  }

  /** Returns the positions before the first that must run on the coordinator. */
  List<Position> listDivisiblePositions() {
    return positions.stream()
        .takeWhile(position -> position.isModifier() || !Steps.needsSingleNode(position.getStep()))
        .toList();
  }

  /** Returns the estimated rows of all steps and of the steps below them. */
  double estimateWork() {
    return positions.stream()
        .mapToDouble(position ->
            position.isModifier()
                ? position.getStep().getEstimatedRowCount()
                : Steps.estimateWork(position.getStep()))
        .sum();
  }

  /** Returns whether a LIMIT is expected to end the pipeline before it has read all its input. */
  boolean stopsEarly(long rowLimit, boolean trustsEstimates) {
    // Without a hash table to build first, an overrun shows that the filters pass few rows.
    if (!trustsEstimates && isFilteredScan()) {
      return false;
    }
    double rowCount = 1;
    for (Position position : positions) {
      Step step = position.getStep();
      if (step instanceof GroupStep) {
        return false;
      }
      if (step instanceof SliceStep slice) {
        return slice.getSlice().keys().isEmpty() && slice.getEndIndex() < rowCount;
      }
      rowCount = trustsEstimates ? step.getEstimatedRowCount() : Integer.MAX_VALUE;
    }
    return rowLimit < rowCount;
  }

  /** Returns the most rows that a grouping or sort processes before it returns its first. */
  double estimateBlockingWork() {
    return positions.stream()
        .flatMap(position -> Steps.streamSteps(position.getStep(), Map.of()))
        .filter(step ->
            step instanceof GroupStep
                || (step instanceof SliceStep slice && !slice.getSlice().keys().isEmpty()))
        .mapToDouble(Steps::estimateWork)
        .max()
        .orElse(0);
  }

  private boolean isFilteredScan() {
    return positions.size() > 1
        && positions.getFirst().getStep() instanceof LookupStep
        && positions.stream()
            .skip(1)
            .map(Position::getStep)
            .allMatch(step -> step instanceof FilterStep || step instanceof ExtendStep);
  }

  private static void collectPositions(Pipeline pipeline, List<Position> positions) {
    List<Step> steps = pipeline.steps();
    if (!steps.isEmpty() && Steps.isModifier(steps.getFirst())) {
      collectPositions(steps.getFirst().getChildren().getFirst(), positions);
    }
    IntStream.range(0, steps.size()).forEach(index -> positions.add(new Position(pipeline, index)));
  }
}
