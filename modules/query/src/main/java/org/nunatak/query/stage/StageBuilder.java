package org.nunatak.query.stage;

import com.google.common.primitives.Ints;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nunatak.query.exchange.Exchange;
import org.nunatak.query.exchange.ExchangeStep;
import org.nunatak.query.exchange.RowFormat;
import org.nunatak.query.execution.Demand;
import org.nunatak.query.execution.Pipeline;
import org.nunatak.query.execution.Step;
import org.nunatak.query.operator.EqualityStep;
import org.nunatak.query.operator.LookupStep;
import org.nunatak.query.table.Buffers;
import org.nunatak.query.table.SlotSet;

/** Collects the stages of one fragment, a step at a time. */
final class StageBuilder {
  private final QueryTraits traits;
  private final List<Stage> stages = new ArrayList<>();
  private final List<LookupStep> scans;
  private final Set<Step> ownerLookups = new HashSet<>();
  private final List<Step> steps = new ArrayList<>();
  private @Nullable ExchangeStep input;

  private SlotSet storedSlots = SlotSet.EMPTY;
  private SlotSet copiedSlots = SlotSet.EMPTY;
  private int[] outputSlots = Buffers.NO_INTS;
  private double rowCount = 1;

  StageBuilder(QueryTraits traits, Step firstStep) {
    this.traits = traits;
    this.scans = Steps.findScans(firstStep);
  }

  List<Stage> getStages() {
    return stages;
  }

  /** Returns the estimated output rows of the last step, on all nodes together. */
  double getRowCount() {
    return rowCount;
  }

  int[] getOutputSlots() {
    return outputSlots;
  }

  /** Returns the exchange before the current stage, or null in the first stage. */
  @Nullable Exchange findInputExchange() {
    return input == null ? null : input.getExchange();
  }

  /** Returns whether the current stage runs on one node, because it has no scan to divide. */
  boolean isUndivided() {
    return input == null && scans.isEmpty();
  }

  /**
   * Returns whether a statement binds {@code slot} in every row, so that all nodes agree on its ID.
   */
  boolean canRouteBy(int slot) {
    return Ints.contains(outputSlots, slot) && storedSlots.contains(slot);
  }

  /** Returns whether all rows that agree in {@code slots} are on one node. */
  boolean isPartitionedBy(int[] slots) {
    Exchange exchange = findInputExchange();
    return exchange == null ? scans.isEmpty() : Ints.contains(slots, exchange.slot());
  }

  void addStep(Step step) {
    steps.add(step);
    outputSlots = step.getLiveSlots();
    rowCount = step.getEstimatedRowCount();
    storedSlots = storedSlots.union(Steps.findStoredSlots(step));
    // An equality copies a term that may be computed, into a slot that only the next lookup
    // verifies.
    copiedSlots = step instanceof EqualityStep ? SlotSet.of(outputSlots) : SlotSet.EMPTY;
    Exchange exchange = findInputExchange();
    Steps.streamSteps(step)
        .filter(inner ->
            exchange != null
                && inner instanceof LookupStep lookup
                && exchange.equals(Steps.findOwnerExchange(lookup)))
        .forEach(ownerLookups::add);
  }

  /** Makes the steps so far the input of the step that {@code factory} creates. */
  void addModifier(Function<Pipeline, Step> factory, int[] slots, double newRowCount) {
    Step step = factory.apply(new Pipeline(List.of(new SegmentStep(steps))));
    new Pipeline(List.of(step)).applyDemand(Demand.of(SlotSet.of(slots), false));
    step.setEstimatedRowCount(newRowCount);
    steps.clear();
    steps.add(step);
    outputSlots = slots;
    rowCount = newRowCount;
  }

  /** Records that only {@code keySlots} keep their values through a grouping. */
  void retainSlots(int[] keySlots) {
    storedSlots = storedSlots.intersect(SlotSet.of(keySlots));
  }

  /** Ends the current stage, and starts the next with its rows. */
  void addExchange(Exchange exchange, long rowLimit) {
    SlotSet computedSlots = traits.getComputedSlots().union(copiedSlots).subtract(storedSlots);
    ExchangeStep output =
        new ExchangeStep(
            exchange,
            new RowFormat(outputSlots, computedSlots, traits.getComparedSlots()),
            new Pipeline(List.copyOf(steps)));
    output.setEstimatedRowCount(rowCount);
    stages.add(
        new Stage(
            input, input == null ? scans : List.of(), Set.copyOf(ownerLookups), output, rowLimit));
    input = output;
    ownerLookups.clear();
    steps.clear();
    steps.add(output);
  }

  /** Returns the steps of the current stage, followed by {@code laterSteps}. */
  Pipeline buildPipeline(List<Step> laterSteps) {
    return new Pipeline(Stream.concat(steps.stream(), laterSteps.stream()).toList());
  }
}
