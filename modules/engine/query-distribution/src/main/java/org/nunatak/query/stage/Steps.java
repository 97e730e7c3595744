package org.nunatak.query.stage;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nunatak.query.access.AccessPath;
import org.nunatak.query.algebra.Operands;
import org.nunatak.query.algebra.Pattern;
import org.nunatak.query.algebra.Repeatability;
import org.nunatak.query.exchange.Exchange;
import org.nunatak.query.execution.Demand;
import org.nunatak.query.execution.Pipeline;
import org.nunatak.query.execution.Step;
import org.nunatak.query.operator.ClosureStep;
import org.nunatak.query.operator.DecodedColumn;
import org.nunatak.query.operator.DistinctStep;
import org.nunatak.query.operator.ExtendStep;
import org.nunatak.query.operator.FilterStep;
import org.nunatak.query.operator.HashJoinStep;
import org.nunatak.query.operator.IntersectStep;
import org.nunatak.query.operator.KeyedJoinStep;
import org.nunatak.query.operator.LookupStep;
import org.nunatak.query.operator.NestedStep;
import org.nunatak.query.operator.UnionStep;
import org.nunatak.query.operator.group.FirstAggregatesStep;
import org.nunatak.query.operator.group.GroupStep;
import org.nunatak.query.operator.sort.SliceStep;
import org.nunatak.query.table.SlotSet;

/** Properties of the steps of a finished plan. */
final class Steps {
  private Steps() {}

  /**
   * Returns {@code planned} and all steps below it that run on the same node, or their
   * replacements.
   */
  static Stream<Step> streamSteps(Step planned, Map<Step, Step> replacements) {
    Step step = replacements.getOrDefault(planned, planned);
    return Stream.concat(
        Stream.of(step),
        step.getChildren().stream()
            .flatMap(child -> child.steps().stream())
            .flatMap(inner -> streamSteps(inner, replacements)));
  }

  /** Returns the new {@code step}, which now produces {@code slots}. */
  static Step finishStep(Step step, SlotSet slots) {
    new Pipeline(List.of(step)).applyDemand(Demand.of(slots, false));
    return step;
  }

  /** Returns whether {@code step} or a step below it joins rows or decodes their terms. */
  static boolean needsOtherNodes(Step step) {
    return streamSteps(step, Map.of())
        .anyMatch(inner ->
            inner instanceof HashJoinStep
                || isModifier(inner)
                || (inner instanceof LookupStep lookup && lookup.hasKeys())
                || findDecodedColumn(inner) != null);
  }

  /** Returns the estimated rows of {@code step} and of the steps below it. */
  static double estimateWork(Step step) {
    return streamSteps(step, Map.of()).mapToDouble(Step::getEstimatedRowCount).sum();
  }

  /** Returns whether {@code step} applies a solution modifier to the output of a pipeline. */
  static boolean isModifier(Step step) {
    return (step instanceof GroupStep || step instanceof DistinctStep || step instanceof SliceStep)
        && !step.getChildren().getFirst().steps().isEmpty();
  }

  /**
   * Returns whether several nodes that evaluate the pipelines of {@code step} get equal results.
   */
  static boolean isRepeatable(Step step) {
    return streamSteps(step, Map.of()).allMatch(Steps::hasRepeatableRoot);
  }

  static boolean hasRepeatableRoot(Step step) {
    return switch (step) {
      case SliceStep slice -> Repeatability.hasRepeatableRoot(slice.getSlice());
      case GroupStep group -> Repeatability.isRepeatable(group.getCalls());
      default -> true;
    };
  }

  /** Returns whether {@code step} has state that all its input rows must share, on one node. */
  static boolean needsSingleNode(Step step) {
    return streamSteps(step, Map.of()).anyMatch(KeyedJoinStep.class::isInstance);
  }

  /**
   * Returns input slots of {@code step} such that rows which differ in any of them share no group
   * of a {@link FirstAggregatesStep}, or null if the rows reach no such step.
   */
  static @Nullable SlotSet findStateKeys(Step step) {
    if (step instanceof FirstAggregatesStep aggregates) {
      return aggregates.getKeySlots();
    }
    if (step instanceof HashJoinStep) {
      return null;
    }
    return step.getChildren().stream()
        .flatMap(child -> child.steps().stream())
        .flatMap(inner -> Stream.ofNullable(findStateKeys(inner)))
        .reduce(SlotSet::intersect)
        .map(keys ->
            step instanceof NestedStep nested
                ? keys.intersect(nested.getPassedSlots())
                : SlotSet.EMPTY)
        .orElse(null);
  }

  /** Returns the path searches that run for the input rows of {@code step}. */
  static Stream<ClosureStep> streamPaths(Step step) {
    return switch (step) {
      case ClosureStep path -> Stream.of(path);
      case HashJoinStep _ -> Stream.empty();
      default ->
          step.getChildren().stream()
              .flatMap(child -> child.steps().stream())
              .flatMap(Steps::streamPaths);
    };
  }

  static SlotSet findPathEndSlots(Step step) {
    return streamPaths(step).map(ClosureStep::getEndSlots).reduce(SlotSet.EMPTY, SlotSet::union);
  }

  static @Nullable DecodedColumn findDecodedColumn(Step step) {
    return switch (step) {
      case FilterStep filter -> filter.findDecodedColumn();
      case ExtendStep extend -> extend.findDecodedColumn();
      default -> null;
    };
  }

  /** Returns the scans that produce all rows of a first step, or none if it has other sources. */
  static List<LookupStep> findScans(Step step) {
    if (step instanceof LookupStep scan) {
      return List.of(scan);
    }
    if (!(step instanceof UnionStep) || findStateKeys(step) != null) {
      return List.of();
    }
    List<LookupStep> scans = new ArrayList<>();
    for (Pipeline branch : step.getChildren()) {
      List<LookupStep> branchScans =
          branch.steps().isEmpty() ? List.of() : findScans(branch.steps().getFirst());
      if (branchScans.isEmpty()) {
        return List.of();
      }
      scans.addAll(branchScans);
    }
    return List.copyOf(scans);
  }

  /** Returns slots that hold a term of some statement in every output row of {@code step}. */
  static SlotSet findStoredSlots(Step step) {
    if (step instanceof LookupStep lookup) {
      return lookup.getQuad().scope().certain();
    }
    if (step instanceof HashJoinStep) {
      return findStoredSlots(step.getChildren().getFirst());
    }
    if (step instanceof UnionStep || step instanceof IntersectStep) {
      return step.getChildren().stream()
          .map(Steps::findStoredSlots)
          .reduce(SlotSet::intersect)
          .orElse(SlotSet.EMPTY);
    }
    return SlotSet.EMPTY;
  }

  private static SlotSet findStoredSlots(Pipeline pipeline) {
    return pipeline.steps().stream()
        .map(Steps::findStoredSlots)
        .reduce(SlotSet.EMPTY, SlotSet::union);
  }

  /** Returns the exchange that makes {@code lookup} local, or null if its key has no variable. */
  static Exchange.@Nullable ByOwner findOwnerExchange(LookupStep lookup) {
    int[] operands = lookup.getQuad().operands();
    int boundMask = 0;
    for (int position = 0; position < Pattern.Quad.GRAPH; position++) {
      boolean isBound =
          Operands.isConstant(operands[position])
              || lookup.getBoundSlots().contains(operands[position]);
      boundMask |= isBound ? 1 << position : 0;
    }
    AccessPath path = AccessPath.choosePath(boundMask, 0, AccessPath.NO_POSITION);
    List<Integer> prefixOperands = new ArrayList<>();
    for (int column = 0; column < path.prefixLength(); column++) {
      int operand = operands[path.order().getQuadColumn(column)];
      if (Operands.isVariable(operand)) {
        return new Exchange.ByOwner(operand, path.order(), prefixOperands);
      }
      prefixOperands.add(operand);
    }
    return null;
  }
}
