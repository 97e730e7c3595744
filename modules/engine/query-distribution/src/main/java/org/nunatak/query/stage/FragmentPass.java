package org.nunatak.query.stage;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.nunatak.query.exchange.Exchange;
import org.nunatak.query.execution.Pipeline;
import org.nunatak.query.execution.Step;
import org.nunatak.query.operator.LookupStep;
import org.nunatak.query.operator.UnionStep;
import org.nunatak.query.operator.sort.SliceStep;

/** Divides one pipeline into stages, with one sequence of {@link Choices}. */
final class FragmentPass {
  /**
   * A fragment with what a search needs to know about it.
   *
   * @param positionCount the positions of the step sequence that it runs
   * @param remainderNanos the estimated time of the coordinator after the last stage
   */
  record Result(Fragment fragment, Choices choices, int positionCount, double remainderNanos) {}

  /**
   * The top groups of a subquery have far more matches than the average that the plan assumes, and
   * only a stage would notice that.
   */
  private static final double MIN_CONTINUED_ROW_COUNT = JoinCosts.ROWS_PER_STAGE / 100;

  private final QueryTraits traits;
  private final JoinCosts costs;
  private final Map<Step, Double> measuredRowCounts;
  private final Choices choices;
  private final int pipelineIndex;
  private final JoinPlacer joins;
  private final CyclePlacer cycles;
  private final List<Stage> stages = new ArrayList<>();

  /** The options of {@code spec} may end before the decisions do. */
  FragmentPass(
      QueryTraits traits, JoinCosts costs, Map<Step, Double> measuredRowCounts, FragmentSpec spec) {
    this.traits = traits;
    this.costs = costs;
    this.measuredRowCounts = measuredRowCounts;
    this.choices = new Choices(spec.options());
    this.pipelineIndex = spec.pipelineIndex();
    this.joins = new JoinPlacer(traits, costs, choices, this::planTable);
    this.cycles = new CyclePlacer(traits, costs, choices, joins, this::planTable);
  }

  /** Plans {@code stepSequence}, which must have a divisible position. */
  Result planFragment(StepSequence stepSequence, long rowLimit) {
    List<StepSequence.Position> positions = stepSequence.positions();
    StageBuilder builder = createBuilder(stepSequence, null);
    ModifierPlacer modifiers = new ModifierPlacer(costs, choices, builder);
    List<StepSequence.Position> divisible = stepSequence.listDivisiblePositions();
    int length = addPositions(divisible, 0, builder, modifiers);
    while (length < divisible.size() && continuesAfter(divisible, length, builder)) {
      finishOnOneNode(positions.get(length).getStep(), builder, modifiers);
      length = addPositions(divisible, length + 1, builder, modifiers);
    }
    builder.addExchange(
        new Exchange.Gather(), length == positions.size() ? rowLimit : Long.MAX_VALUE);
    double remainderNanos = JoinCosts.estimateRemainder(builder);
    if (length < divisible.size() && modifiers.hasPartialGroups()) {
      modifiers.finishModifier(positions.get(length++).getStep());
    }
    StepSequence.Position last = positions.get(length - 1);
    List<Step> steps = last.pipeline().steps();
    Fragment fragment =
        new Fragment(
            new FragmentSpec(pipelineIndex, choices.getOptions()),
            List.copyOf(stages),
            steps.getFirst(),
            builder.buildPipeline(steps.subList(last.index() + 1, steps.size())));
    return new Result(fragment, choices, length, remainderNanos);
  }

  /**
   * Plans all of {@code pipeline}; a modifier that needs all rows on one node gets a stage there.
   */
  private StageBuilder planTable(Pipeline pipeline, @Nullable Exchange requestedScan) {
    StepSequence stepSequence = StepSequence.fromPipeline(pipeline);
    List<StepSequence.Position> positions = stepSequence.positions();
    StageBuilder builder = createBuilder(stepSequence, requestedScan);
    ModifierPlacer modifiers = new ModifierPlacer(costs, choices, builder);
    for (int index = addPositions(positions, 0, builder, modifiers);
        index < positions.size();
        index = addPositions(positions, index + 1, builder, modifiers)) {
      finishOnOneNode(positions.get(index).getStep(), builder, modifiers);
    }
    return builder;
  }

  private static void finishOnOneNode(
      Step modifier, StageBuilder builder, ModifierPlacer modifiers) {
    if (!builder.isUndivided()) {
      builder.addExchange(new Exchange.Gather(), Long.MAX_VALUE);
    }
    modifiers.finishModifier(modifier);
  }

  /** Returns whether the joins after the modifier at {@code index} are too large for one node. */
  private boolean continuesAfter(
      List<StepSequence.Position> positions, int index, StageBuilder builder) {
    if (positions.get(index).getStep() instanceof SliceStep slice && slice.preservesOrder()) {
      return false;
    }
    StepSequence joinsAfter =
        new StepSequence(
            positions.stream()
                .skip(index + 1L)
                .filter(position ->
                    !position.isModifier()
                        && Steps.streamSteps(position.getStep(), Map.of())
                            .anyMatch(LookupStep.class::isInstance))
                .toList());
    StepSequence remainder = new StepSequence(positions.subList(index + 1, positions.size()));
    return !joinsAfter.positions().isEmpty()
        && choices.chooseByRule(
            costs.shape().isForced()
                ? (long) builder.getRowCount() % 2 == 0
                : joinsAfter.estimateWork() >= MIN_CONTINUED_ROW_COUNT
                    && remainder.estimateBlockingWork() > 0);
  }

  /**
   * Returns the index of the first modifier from {@code start} on that needs gathered rows, or the
   * end.
   */
  private int addPositions(
      List<StepSequence.Position> positions,
      int start,
      StageBuilder builder,
      ModifierPlacer modifiers) {
    int index = start;
    if (start == 0
        && !positions.isEmpty()
        && positions.getFirst().getStep() instanceof UnionStep union
        && joins.tryDivideUnion(builder, union)) {
      index++;
    }
    while (index < positions.size()) {
      StepSequence.Position position = positions.get(index);
      if (position.isModifier() && !modifiers.startModifier(position.getStep())) {
        return index;
      }
      index += position.isModifier() ? 1 : addSteps(positions, index, builder);
    }
    return positions.size();
  }

  /**
   * Adds the step at {@code index}, with those that it must be placed with, and returns their
   * number.
   */
  private int addSteps(List<StepSequence.Position> positions, int index, StageBuilder builder) {
    StepSequence.Position position = positions.get(index);
    List<Step> steps = position.pipeline().steps();
    int end = Math.min(steps.size(), position.index() + positions.size() - index);
    int count = cycles.tryAddCycle(builder, steps.subList(position.index(), end));
    if (count > 0) {
      return count;
    }
    return joins.addStep(builder, position.getStep(), position.findNextFilter()) ? 2 : 1;
  }

  private StageBuilder createBuilder(StepSequence stepSequence, @Nullable Exchange requestedScan) {
    return new StageBuilder(
        traits,
        costs,
        choices,
        measuredRowCounts,
        stages,
        stepSequence.positions().isEmpty()
            ? List.of()
            : Steps.findScans(stepSequence.positions().getFirst().getStep()),
        requestedScan);
  }
}
