package org.nunatak.query.planner;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.nunatak.query.algebra.Operands;
import org.nunatak.query.algebra.Pattern;
import org.nunatak.query.algebra.Scope;
import org.nunatak.query.execution.Pipeline;
import org.nunatak.query.execution.Step;
import org.nunatak.query.operator.BufferStep;
import org.nunatak.query.operator.KeyedScan;
import org.nunatak.query.table.SlotSet;

/**
 * The steps that a pipeline has so far, with estimates. Immutable, so alternatives share prefixes.
 * Steps are created only for the plan that wins.
 *
 * @param stepAccount runs before each step is created, and throws past a limit. A plan that is part
 *     of several pipelines is built for each, so the steps can far outnumber the patterns
 * @param stepAdder appends the steps to a list
 * @param rowCount the estimated output rows in one execution of the query
 * @param cost the estimated work of the steps, in nanoseconds
 * @param substituted the variables that EXISTS has replaced, which every nested pattern sees
 * @param origins the origin of each slot, if it is known
 * @param isUnit whether the output is exactly one row that binds nothing
 * @param partitionSlot the variable by which a cluster would divide the output among its nodes
 */
record PartialPlan(
    Runnable stepAccount,
    Consumer<List<Step>> stepAdder,
    double rowCount,
    double cost,
    SlotSet certain,
    SlotSet possible,
    SlotSet substituted,
    @Nullable Origin[] origins,
    boolean isUnit,
    int partitionSlot) {

  /** Estimates stay above this, so that later steps still differ in cost. */
  private static final double MIN_ROW_COUNT = 0.5;

  private static final double MAX_ROW_COUNT = 1e30;

  static PartialPlan createUnit(int slotCount, Runnable stepAccount) {
    return new PartialPlan(
        stepAccount,
        _ -> {},
        1,
        0,
        SlotSet.EMPTY,
        SlotSet.EMPTY,
        SlotSet.EMPTY,
        new Origin[slotCount],
        true,
        Operands.NONE);
  }

  Pipeline buildPipeline() {
    List<Step> steps = new ArrayList<>();
    stepAdder.accept(steps);
    KeyedScan.attachTo(steps);
    return new Pipeline(BufferStep.bufferServiceInputs(steps));
  }

  /** Returns an empty plan whose input is the output of this one. */
  PartialPlan startBranch() {
    return new PartialPlan(
        stepAccount,
        _ -> {},
        rowCount,
        0,
        certain,
        possible,
        substituted,
        origins,
        isUnit,
        partitionSlot);
  }

  /** Returns an empty plan whose input is {@code passedSlots} of the output of this one. */
  PartialPlan startNested(SlotSet passedSlots, SlotSet newlySubstituted) {
    return new PartialPlan(
        stepAccount,
        _ -> {},
        rowCount,
        0,
        certain.intersect(passedSlots),
        passedSlots,
        substituted.union(newlySubstituted).intersect(passedSlots),
        origins,
        false,
        partitionSlot);
  }

  PartialPlan addStep(Supplier<Step> factory, double newRowCount, double stepCost) {
    double rows = Math.clamp(newRowCount, MIN_ROW_COUNT, MAX_ROW_COUNT);
    // The lambda must not capture this plan, whose origins would then live as long as its
    // successors.
    Consumer<List<Step>> previousAdder = stepAdder;
    Runnable account = stepAccount;
    double inputRowCost = stepCost / rowCount;
    Consumer<List<Step>> adder =
        steps -> {
          previousAdder.accept(steps);
          account.run();
          steps.add(factory.get());
          steps.getLast().setEstimatedRowCount(rows);
          steps.getLast().setInputRowCost(inputRowCost);
        };
    return new PartialPlan(
        stepAccount,
        adder,
        rows,
        cost + stepCost,
        certain,
        possible,
        substituted,
        origins,
        false,
        partitionSlot);
  }

  /** Appends the steps of {@code branch}, which was planned for {@code inputRowCount} rows. */
  PartialPlan addBranch(PartialPlan branch, double inputRowCount) {
    double scale = rowCount / inputRowCount;
    return new PartialPlan(
            stepAccount,
            stepAdder.andThen(branch.stepAdder),
            Math.clamp(branch.rowCount * scale, MIN_ROW_COUNT, MAX_ROW_COUNT),
            cost + branch.cost * scale,
            certain,
            possible,
            substituted,
            origins,
            isUnit && branch.isUnit,
            branch.partitionSlot)
        .addOrigins(branch);
  }

  PartialPlan bindSlots(SlotSet newCertain, SlotSet newPossible) {
    return new PartialPlan(
        stepAccount,
        stepAdder,
        rowCount,
        cost,
        certain.union(newCertain),
        possible.union(newPossible),
        substituted,
        origins,
        isUnit,
        partitionSlot);
  }

  PartialPlan bindSlots(Scope scope) {
    return bindSlots(scope.certain(), scope.getBindableSlots());
  }

  /** Adopts the origins of {@code other} for the slots that have none or a larger one. */
  PartialPlan addOrigins(PartialPlan other) {
    return addOrigins(other.origins);
  }

  PartialPlan addOrigins(@Nullable Origin[] candidates) {
    return addOrigins(
        candidates,
        (candidate, current) -> candidate.estimate().rowCount() < current.estimate().rowCount());
  }

  /**
   * Adopts each of {@code candidates} whose slot has no origin, or one to which {@code isBetter}
   * prefers it.
   */
  PartialPlan addOrigins(@Nullable Origin[] candidates, BiPredicate<Origin, Origin> isBetter) {
    @Nullable Origin[] merged = origins.clone();
    for (int slot = 0; slot < merged.length; slot++) {
      Origin current = merged[slot];
      Origin candidate = candidates[slot];
      if (candidate != null && (current == null || isBetter.test(candidate, current))) {
        merged[slot] = candidate;
      }
    }
    return new PartialPlan(
        stepAccount,
        stepAdder,
        rowCount,
        cost,
        certain,
        possible,
        substituted,
        merged,
        isUnit,
        partitionSlot);
  }

  /** Takes the values of {@code slot} to be a sample of those of {@code sourceSlot}. */
  PartialPlan copyOrigin(int sourceSlot, int slot) {
    @Nullable Origin[] candidates = new Origin[origins.length];
    candidates[slot] = origins[sourceSlot];
    return addOrigins(candidates);
  }

  /** Records that each value of {@code slot} is in one row. */
  PartialPlan markDistinct(int slot) {
    @Nullable Origin[] marked = origins.clone();
    Origin origin = origins[slot];
    marked[slot] = origin == null ? null : new Origin(origin.estimate(), origin.position(), true);
    return new PartialPlan(
        stepAccount,
        stepAdder,
        rowCount,
        cost,
        certain,
        possible,
        substituted,
        marked,
        isUnit,
        partitionSlot);
  }

  /** Returns the substituted variables that {@code pattern} mentions. */
  SlotSet getSubstitutedSlots(Pattern pattern) {
    return substituted.intersect(pattern.scope().mentioned());
  }

  PartialPlan addExchange(ExchangeCost exchange) {
    return new PartialPlan(
        stepAccount,
        stepAdder,
        rowCount,
        cost + exchange.cost(),
        certain,
        possible,
        substituted,
        origins,
        isUnit,
        exchange.partitionSlot());
  }

  PartialPlan withRowCount(double newRowCount) {
    double rows = Math.clamp(newRowCount, MIN_ROW_COUNT, MAX_ROW_COUNT);
    return new PartialPlan(
        stepAccount,
        stepAdder,
        rows,
        cost,
        certain,
        possible,
        substituted,
        origins,
        isUnit,
        partitionSlot);
  }
}
