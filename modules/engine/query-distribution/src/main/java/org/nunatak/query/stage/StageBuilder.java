package org.nunatak.query.stage;

import com.google.common.primitives.Ints;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nunatak.query.access.AccessPath;
import org.nunatak.query.algebra.Operands;
import org.nunatak.query.algebra.Pattern;
import org.nunatak.query.exchange.Exchange;
import org.nunatak.query.exchange.ExchangeStep;
import org.nunatak.query.exchange.RowFormat;
import org.nunatak.query.execution.Demand;
import org.nunatak.query.execution.Pipeline;
import org.nunatak.query.execution.Step;
import org.nunatak.query.operator.ClosureStep;
import org.nunatak.query.operator.EqualityStep;
import org.nunatak.query.operator.FilterStep;
import org.nunatak.query.operator.LookupStep;
import org.nunatak.query.operator.group.GroupStep;
import org.nunatak.query.table.Buffers;
import org.nunatak.query.table.SlotSet;

/** Collects the stages of one step sequence, a step at a time. */
final class StageBuilder {
  private final QueryTraits traits;
  private final List<Stage> stages;
  private final int firstStageIndex;
  private final @Nullable Exchange requestedScan;
  private final List<Stage.Scan> scans = new ArrayList<>();
  private final List<Step> steps = new ArrayList<>();
  private final List<ExchangeStep> tableInputs = new ArrayList<>();
  private final Map<Step, Step> replacements = new HashMap<>();
  private final Set<Step> ownerLookups = new HashSet<>();
  private @Nullable ExchangeStep source;
  private @Nullable Exchange partitioning;
  private SlotSet storedSlots = SlotSet.EMPTY;
  private SlotSet copiedSlots = SlotSet.EMPTY;
  private SlotSet pathSlots = SlotSet.EMPTY;
  private int[] outputSlots = Buffers.NO_INTS;
  private double rowCount = 1;
  private boolean isOrdered;
  private double cost;
  private List<Stage> detachedStages = List.of();

  /**
   * Finished stages are appended to {@code stages}, which the step sequences of a fragment share.
   */
  StageBuilder(
      QueryTraits traits,
      List<Stage> stages,
      List<LookupStep> firstScans,
      @Nullable Exchange requestedScan) {
    this.requestedScan = requestedScan;
    this.traits = traits;
    this.stages = stages;
    this.firstStageIndex = stages.size();
    firstScans.forEach(scan -> scans.add(new Stage.Scan(scan, AccessPath.NO_POSITION)));
  }

  /** Returns the estimated time of the joins so far, in the unit of {@link JoinCosts}. */
  double getCost() {
    return cost;
  }

  void addCost(double joinCost) {
    cost += joinCost;
  }

  /** Removes all stages that were appended since this builder was created. */
  void detachStages() {
    List<Stage> ownStages = stages.subList(firstStageIndex, stages.size());
    detachedStages = List.copyOf(ownStages);
    ownStages.clear();
  }

  /** Appends the stages that {@link #detachStages} has removed. */
  void attachStages() {
    stages.addAll(detachedStages);
  }

  /**
   * Returns whether the rows are, or can be, divided as by {@code exchange} without any exchange.
   */
  boolean needsNoExchange(Exchange exchange) {
    return detachedStages.isEmpty() && (exchange.equals(partitioning) || canScanBy(exchange));
  }

  /** Returns how the first scan should be divided, or null if its first join decides that. */
  @Nullable Exchange findRequestedScan() {
    return requestedScan;
  }

  /** Returns the estimated output rows of the last step, on all nodes together. */
  double getRowCount() {
    return rowCount;
  }

  int[] getOutputSlots() {
    return outputSlots;
  }

  /** Returns how the rows are divided among the nodes, or null if by the keys of a scan. */
  @Nullable Exchange findPartitioning() {
    return partitioning;
  }

  double getScannedRowCount() {
    return scans.stream().mapToDouble(scan -> scan.step().getEstimatedRowCount()).sum();
  }

  /** Returns whether the first scan can divide the rows as {@code exchange} would. */
  boolean canScanBy(Exchange exchange) {
    return partitioning == null
        && switch (exchange) {
          case Exchange.ByOwner owner -> owner.isBySubject() && startsWithSubject(owner.slot());
          case Exchange.ByInterval(int slot) -> startsWithSubject(slot) || startsWithObject(slot);
          default -> false;
        };
  }

  /** Only the POS order is used for intervals of objects, so the predicate must be a constant. */
  private boolean startsWithObject(int slot) {
    return !steps.isEmpty()
        && steps.getFirst() instanceof LookupStep scan
        && scan.getQuad().operands()[Pattern.Quad.OBJECT] == slot
        && Operands.isConstant(scan.getQuad().operands()[Pattern.Quad.PREDICATE]);
  }

  /**
   * Returns how the rows would be divided if the first scan were read from the SPO order, or null.
   */
  @Nullable Exchange findSubjectScanPartitioning() {
    return partitioning == null
            && !steps.isEmpty()
            && steps.getFirst() instanceof LookupStep scan
            && Operands.isVariable(scan.getQuad().operands()[Pattern.Quad.SUBJECT])
        ? Exchange.ByOwner.ofSubject(scan.getQuad().operands()[Pattern.Quad.SUBJECT])
        : null;
  }

  /** Returns whether the current stage starts with a scan whose subject is {@code slot}. */
  boolean startsWithSubject(int slot) {
    return !steps.isEmpty()
        && steps.getFirst() instanceof LookupStep scan
        && scan.getQuad().operands()[Pattern.Quad.SUBJECT] == slot;
  }

  LookupStep getFirstScan() {
    return scans.getFirst().step();
  }

  void scanBy(Exchange exchange) {
    int position = startsWithSubject(exchange.slot()) ? Pattern.Quad.SUBJECT : Pattern.Quad.OBJECT;
    scans.set(0, new Stage.Scan(getFirstScan(), position));
    partitioning = exchange;
  }

  /** Returns whether the current stage runs on one node. */
  boolean isUndivided() {
    return Stage.isUndivided(source, scans);
  }

  /**
   * Returns whether a statement binds {@code slot} in every row, so that all nodes agree on its ID.
   */
  boolean canRouteBy(int slot) {
    return !isOrdered && Ints.contains(outputSlots, slot) && storedSlots.contains(slot);
  }

  /**
   * Returns whether {@code slot} is bound in every row. A term that matches a statement has one ID
   * on all nodes.
   */
  boolean canProbeBy(int slot) {
    return canRouteBy(slot)
        || (!isOrdered && Ints.contains(outputSlots, slot) && pathSlots.contains(slot));
  }

  /** Returns the first of {@code slots} by which rows can be routed, or -1. */
  int findRoutingSlot(int[] slots) {
    return Arrays.stream(slots).filter(this::canRouteBy).findFirst().orElse(-1);
  }

  /** Returns an exchange that brings together the rows that agree in {@code slots}, or null. */
  @Nullable Exchange findKeyExchange(int[] slots) {
    int storedSlot = findRoutingSlot(slots);
    if (storedSlot >= 0) {
      return new Exchange.ByHash(storedSlot);
    }
    return Arrays.stream(slots)
        .filter(slot -> !isOrdered && Ints.contains(outputSlots, slot))
        .mapToObj(slot -> new Exchange.ByTerm(slot, true))
        .findFirst()
        .orElse(null);
  }

  /** Returns whether all rows that agree in {@code slots} are on one node. */
  boolean isPartitionedBy(int[] slots) {
    Exchange exchange = partitioning;
    return isUndivided()
        || (exchange != null
            && !exchange.isComputed()
            && Ints.contains(slots, exchange.slot())
            && storedSlots.contains(exchange.slot()));
  }

  void addStep(Step step) {
    steps.add(step);
    outputSlots = step.getLiveSlots();
    rowCount = step.getEstimatedRowCount();
    storedSlots = storedSlots.union(Steps.findStoredSlots(step));
    pathSlots = step instanceof ClosureStep path ? pathSlots.union(path.getEndSlots()) : pathSlots;
    // An equality copies a possibly computed term into a slot that only the next lookup verifies.
    copiedSlots = step instanceof EqualityStep ? SlotSet.of(outputSlots) : SlotSet.EMPTY;
  }

  /** Accounts for a filter that the table of the last join has applied instead. */
  void skipFilter(FilterStep filter) {
    outputSlots = filter.getLiveSlots();
    rowCount = filter.getEstimatedRowCount();
  }

  /** Makes the steps so far the input of the step that {@code factory} creates. */
  void addModifier(Function<Pipeline, Step> factory, int[] slots, double newRowCount) {
    Step step = factory.apply(createSegment());
    new Pipeline(List.of(step)).applyDemand(Demand.of(SlotSet.of(slots), false));
    step.setEstimatedRowCount(newRowCount);
    steps.clear();
    steps.add(step);
    pathSlots = SlotSet.EMPTY;
    outputSlots = slots;
    rowCount = newRowCount;
    if (step instanceof GroupStep group) {
      storedSlots = storedSlots.intersect(SlotSet.of(group.getKeySlots()));
    }
  }

  /** Keeps the rows on their node from now on, because a later LIMIT may depend on their order. */
  void preserveOrder() {
    isOrdered = true;
  }

  void addOwnerLookup(LookupStep lookup) {
    ownerLookups.add(lookup);
  }

  /** Replaces {@code planned} by a hash join with the rows of {@code table}. */
  void addHashJoin(Step planned, Function<Pipeline, Step> joinFactory, StageBuilder table) {
    // The rows of the table are on the right nodes now, so its last steps run in this stage.
    Stream.ofNullable(table.source).forEach(tableInputs::add);
    scans.addAll(table.scans);
    tableInputs.addAll(table.tableInputs);
    replacements.putAll(table.replacements);
    ownerLookups.addAll(table.ownerLookups);
    Step replacement = joinFactory.apply(table.createSegment());
    replacement.setEstimatedRowCount(planned.getEstimatedRowCount());
    replacements.put(planned, replacement);
  }

  /** Ends the current stage, and starts the next with its rows. */
  void addExchange(Exchange exchange, long rowLimit) {
    SlotSet computedSlots = traits.getComputedSlots().union(copiedSlots).subtract(storedSlots);
    ExchangeStep output =
        new ExchangeStep(
            exchange,
            new RowFormat(outputSlots, computedSlots, traits.getComparedSlots()),
            buildPipeline(List.of()));
    output.setEstimatedRowCount(rowCount);
    stages.add(
        new Stage(
            source,
            List.copyOf(scans),
            List.copyOf(tableInputs),
            Map.copyOf(replacements),
            Set.copyOf(ownerLookups),
            output,
            rowLimit));
    source = output;
    partitioning = exchange;
    scans.clear();
    tableInputs.clear();
    replacements.clear();
    ownerLookups.clear();
    steps.clear();
    steps.add(output);
  }

  /** Returns the steps of the current stage, followed by {@code laterSteps}. */
  Pipeline buildPipeline(List<Step> laterSteps) {
    return new Pipeline(Stream.concat(steps.stream(), laterSteps.stream()).toList());
  }

  private Pipeline createSegment() {
    return new Pipeline(List.of(new SegmentStep(steps)));
  }
}
