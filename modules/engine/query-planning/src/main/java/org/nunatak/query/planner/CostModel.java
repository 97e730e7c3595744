package org.nunatak.query.planner;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.nunatak.query.algebra.Costs;
import org.nunatak.query.algebra.IntervalCondition;
import org.nunatak.query.algebra.Operands;
import org.nunatak.query.algebra.Pattern;
import org.nunatak.query.execution.Pipeline;
import org.nunatak.query.operator.EqualityStep;
import org.nunatak.query.operator.HashJoinStep;
import org.nunatak.query.operator.LookupStep;
import org.nunatak.query.table.SlotSet;
import org.nunatak.runtime.Deadline;
import org.nunatak.storage.key.IndexOrder;

/** Estimates rows, and work in nanoseconds, for one planning run. */
final class CostModel {

  private static final double CACHED_GROUP_COUNT = 2048;

  private static final int MIN_SWITCH_ROW_COUNT = 256;
  private static final int HASH_TABLE_BYTES_PER_ROW = 64;

  /** If the hash join is expected to win, the lookups end at this share of the break-even point. */
  private static final double EXPECTED_SWITCH_SHARE = 0.1;

  /**
   * The cores that one node's remote lookups keep busy. In a stage, no node has a core to spare.
   */
  private static final double REMOTE_LOOKUP_CORE_COUNT = 2;

  private static final double LARGE_SCAN_ROW_COUNT = 8192;

  /**
   * The least share of its cost that a scan of runs has, since recent commits can interrupt them.
   */
  private static final double MIN_RUN_COST_SHARE = 1.0 / 256;

  /** A pattern that closes a cycle keeps at least this share, as its variables are correlated. */
  private static final double MIN_CYCLE_SELECTIVITY = 0.05;

  /** The share of all pairs that an interval is assumed to hold. */
  private static final double INTERVAL_SELECTIVITY = 0.02;

  private static final double MIN_VALUE_COUNTING_ROW_COUNT = 10_000;

  /** A count of distinct values from a sample can be wrong by this factor. */
  private static final double VALUE_COUNT_ERROR_FACTOR = 2;

  private record JoinKey(
      @Nullable TriplePattern origin, int originPosition, TriplePattern target, int position) {}

  private final PlanInputs inputs;
  private final Measurements measurements;
  private final Deadline deadline;
  private final long hashTableRowLimit;
  private boolean stopsEarly;
  private SlotSet unreadSlots = SlotSet.EMPTY;
  private final IdentityHashMap<Pattern.Quad, QuadEstimate> estimates;
  private final Map<JoinKey, Double> selectivities = new HashMap<>();

  CostModel(
      PlanInputs inputs,
      Measurements measurements,
      Deadline deadline,
      IdentityHashMap<Pattern.Quad, QuadEstimate> estimates,
      boolean stopsEarly) {
    this.hashTableRowLimit = inputs.heapByteLimit() / HASH_TABLE_BYTES_PER_ROW;
    this.stopsEarly = stopsEarly;
    this.inputs = inputs;
    this.measurements = measurements;
    this.deadline = deadline;
    this.estimates = estimates;
  }

  PlanInputs getInputs() {
    return inputs;
  }

  QuadEstimate getEstimate(Pattern.Quad quad) {
    return requireNonNull(estimates.get(quad));
  }

  /** See {@link Measurements#isLargeSearch}. */
  boolean isLargeSearch(int sourceSlot) {
    return measurements.isLargeSearch(sourceSlot);
  }

  double estimateGraphCount() {
    return measurements.getGraphCount();
  }

  /** Estimates the matches of {@code quad} for one row of {@code input}. */
  double estimateFanout(Pattern.Quad quad, PartialPlan input) {
    QuadEstimate estimate = getEstimate(quad);
    double rowCount = Math.max(1, estimate.rowCount());
    double independentFanout = rowCount;
    double minFanout = rowCount;
    for (int position = 0; position < IndexOrder.COLUMN_COUNT; position++) {
      int slot = quad.operands()[position];
      if (input.possible().contains(slot)) {
        double selectivity = getSelectivity(input.origins()[slot], estimate, position);
        if (position == Pattern.Quad.PREDICATE) {
          // One predicate that the sample lacks, such as the start of a path, can have most rows.
          selectivity = Math.max(selectivity, getSelectivity(null, estimate, position));
        }
        independentFanout *= selectivity;
        minFanout = Math.min(minFanout, rowCount * selectivity);
      }
    }
    return Math.max(independentFanout, Math.min(1, minFanout) * MIN_CYCLE_SELECTIVITY);
  }

  PartialPlan addLookup(Pattern.Quad quad, PartialPlan input) {
    deadline.checkActive();
    QuadEstimate estimate = getEstimate(quad);
    double fanout = estimateFanout(quad, input);
    double rowCount = input.rowCount() * fanout;
    SlotSet boundSlots = input.possible();
    boolean isBySubject =
        boundSlots.contains(quad.operands()[Pattern.Quad.SUBJECT])
            && Operands.isVariable(quad.operands()[Pattern.Quad.OBJECT])
            && !boundSlots.contains(quad.operands()[Pattern.Quad.OBJECT]);
    double seekCost =
        !inputs.isLocal()
            ? Costs.REMOTE_SEEK / REMOTE_LOOKUP_CORE_COUNT
            : isBySubject ? Costs.SUBJECT_SEEK : Costs.SEEK;
    double readCost = inputs.isLocal() ? Costs.SCAN_ROW : Costs.REMOTE_SCAN_ROW;
    boolean hasKeys = quad.scope().certain().intersects(boundSlots);
    double matchCost =
        hasKeys && !inputs.isLocal() ? Costs.REMOTE_MATCH / REMOTE_LOOKUP_CORE_COUNT : readCost;
    double buildCost = estimate.rowCount() * (readCost + Costs.HASH_BUILD);
    double breakEvenRowCount =
        hasKeys && estimate.rowCount() <= hashTableRowLimit
            ? Math.max(MIN_SWITCH_ROW_COUNT, buildCost / seekCost)
            : Double.POSITIVE_INFINITY;
    boolean expectsSwitch = input.rowCount() > breakEvenRowCount * 1.2 && !stopsEarly;
    double switchRowCount = breakEvenRowCount * (expectsSwitch ? EXPECTED_SWITCH_SHARE : 1);
    double cost =
        rowCount * Costs.OUTPUT_ROW
            + (expectsSwitch
                ? switchRowCount * seekCost + buildCost + input.rowCount() * Costs.HASH_PROBE
                : rowCount * matchCost + (hasKeys ? input.rowCount() * seekCost : 0));
    // Only a scan reads key ranges. A predicate or graph as the key leaves all its rows to filter.
    if (hasKeys
        && estimate.isRestricted()
        && !boundSlots.contains(quad.operands()[Pattern.Quad.SUBJECT])
        && !boundSlots.contains(quad.operands()[Pattern.Quad.OBJECT])) {
      double allRowCount =
          measurements.getValue((statistics, source) ->
              (double) statistics.getRowCount(source, estimate.sampledPattern()));
      cost += rowCount * matchCost * allRowCount / (double) Math.max(1, estimate.rowCount());
    }
    double countingCost =
        (switchRowCount * seekCost + buildCost + input.rowCount() * Costs.HASH_PROBE)
            * Costs.KEY_COUNT_SHARE;
    if (countingCost < cost && !stopsEarly && readsOnlyCounts(quad, boundSlots)) {
      cost = countingCost;
      rowCount = Math.min(input.rowCount(), rowCount / estimateRowsPerKey(quad, boundSlots));
    }
    if (hasKeys
        && !boundSlots.contains(quad.operands()[Pattern.Quad.SUBJECT])
        && !inputs.isLocal()
        && !stopsEarly) {
      cost += ExchangeCost.estimateObjectLookup(rowCount, inputs.heapByteLimit());
    }
    // The counts include each graph's copy of a triple, of which a merge of graphs returns one.
    if (hasKeys && boundSlots.containsAll(quad.scope().certain())) {
      rowCount = Math.min(rowCount, input.rowCount());
    }
    @Nullable Origin[] origins = new Origin[input.origins().length];
    for (int position = 0; position < IndexOrder.COLUMN_COUNT; position++) {
      if (Operands.isVariable(quad.operands()[position])) {
        origins[quad.operands()[position]] = new Origin(estimate, position);
      }
    }
    // A pattern much larger than the input is not moved, but looked up where it is.
    PartialPlan routed =
        addExchange(
            input,
            quad.scope().certain().intersect(boundSlots),
            expectsSwitch
                ? (double) estimate.rowCount()
                : Math.min((double) estimate.rowCount(), input.rowCount()),
            quad.operands()[Pattern.Quad.SUBJECT]);
    PartialPlan plan =
        routed
            .addStep(
                () ->
                    new LookupStep(
                            quad,
                            boundSlots,
                            fanout >= LARGE_SCAN_ROW_COUNT,
                            Double.isFinite(switchRowCount)
                                ? new LookupStep.HashSwitch(
                                    buildHashJoin(quad, boundSlots),
                                    (long) switchRowCount,
                                    expectsSwitch)
                                : null)
                        .setIgnoresGraphOrder(estimate.isInLargeGraph() && !inputs.isLocal()),
                rowCount,
                cost + seekCost)
            .bindSlots(quad.scope());
    return addOrigins(plan, origins);
  }

  /**
   * The values of a joined variable are in all its patterns, so the one with the fewest values
   * describes them best. Counting those takes messages, which only a large join repays.
   */
  private PartialPlan addOrigins(PartialPlan plan, @Nullable Origin[] candidates) {
    return plan.rowCount() < MIN_VALUE_COUNTING_ROW_COUNT
        ? plan.addOrigins(candidates)
        : plan.addOrigins(
            candidates,
            (candidate, current) ->
                VALUE_COUNT_ERROR_FACTOR * estimateValueCount(candidate)
                    < estimateValueCount(current));
  }

  private boolean readsOnlyCounts(Pattern.Quad quad, SlotSet boundSlots) {
    SlotSet newSlots = quad.scope().certain().subtract(boundSlots);
    return !newSlots.isEmpty() && unreadSlots.containsAll(newSlots);
  }

  /** Estimates the matches of {@code quad} for a subject or object that has any. */
  private double estimateRowsPerKey(Pattern.Quad quad, SlotSet boundSlots) {
    QuadEstimate estimate = getEstimate(quad);
    int position =
        boundSlots.contains(quad.operands()[Pattern.Quad.SUBJECT])
            ? Pattern.Quad.SUBJECT
            : Pattern.Quad.OBJECT;
    return Math.max(1, (double) estimate.rowCount() * getSelectivity(null, estimate, position));
  }

  private double estimateValueCount(Origin origin) {
    return Math.min(
        (double) origin.estimate().rowCount(),
        1 / getSelectivity(null, origin.estimate(), origin.position()));
  }

  private Pipeline buildHashJoin(Pattern.Quad quad, SlotSet boundSlots) {
    long rowCount = getEstimate(quad).rowCount();
    return new Pipeline(
        List.of(
            LookupStep.createHashJoin(
                quad, boundSlots, rowCount, rowCount >= LARGE_SCAN_ROW_COUNT)));
  }

  /**
   * Returns whether {@code quad} binds one of {@code slots}, to terms that equal only themselves.
   */
  boolean bindsOnlyIdentities(Pattern.Quad quad, SlotSet slots) {
    if (!slots.contains(quad.operands()[Pattern.Quad.OBJECT])) {
      return quad.scope().certain().intersects(slots);
    }
    TriplePattern pattern = getEstimate(quad).sampledPattern();
    return measurements.getValue((statistics, source) ->
        Arrays.stream(statistics.getSample(source, pattern, Pattern.Quad.OBJECT))
            .filter(object -> !EqualityStep.equalsOnlyItself(object))
            .count())
        == 0;
  }

  /** Returns the result of {@code planning}, for a pattern that is or is not read to its end. */
  PartialPlan planWithEarlyStop(boolean newStopsEarly, Supplier<PartialPlan> planning) {
    boolean previous = stopsEarly;
    stopsEarly = newStopsEarly;
    PartialPlan plan = planning.get();
    stopsEarly = previous;
    return plan;
  }

  /** Returns the result of {@code planning}, for a pattern whose {@code slots} are only counted. */
  PartialPlan planWithUnreadSlots(SlotSet slots, Supplier<PartialPlan> planning) {
    SlotSet previous = unreadSlots;
    unreadSlots = inputs.isLocal() ? slots : SlotSet.EMPTY;
    PartialPlan plan = planning.get();
    unreadSlots = previous;
    return plan;
  }

  /** Estimates the share of a grouping's cost that remains if its only scan returns runs. */
  double estimateRunShare(UnreadVariables unread) {
    Pattern.Quad quad = unread.findOnlyQuad();
    if (quad == null
        || !inputs.isLocal()
        || getEstimate(quad).rowCount() < MIN_VALUE_COUNTING_ROW_COUNT
        || !unread.getSlots().contains(quad.operands()[Pattern.Quad.SUBJECT])) {
      return 1;
    }
    int object = quad.operands()[Pattern.Quad.OBJECT];
    QuadEstimate estimate = getEstimate(quad);
    double runCount =
        Operands.isConstant(object) || unread.getSlots().contains(object)
            ? 1
            : estimateValueCount(new Origin(estimate, Pattern.Quad.OBJECT));
    return Math.max(MIN_RUN_COST_SHARE, runCount / (double) estimate.rowCount());
  }

  /** Returns whether the query ends after a few rows, so that hash tables rarely pay. */
  boolean stopsEarly() {
    return stopsEarly;
  }

  /** Joins {@code input} with {@code build}, which starts from the unit row, in a hash table. */
  PartialPlan addHashJoin(
      PartialPlan input, PartialPlan build, SlotSet outputSlots, @Nullable SlotSet overlapSlots) {
    SlotSet sharedSlots = outputSlots.intersect(input.possible());
    double rowCount = estimateJoinRowCount(input, build, sharedSlots);
    double cost =
        build.cost()
            + build.rowCount() * Costs.HASH_BUILD
            + input.rowCount() * Costs.HASH_PROBE
            + rowCount * Costs.OUTPUT_ROW;
    PartialPlan plan =
        addExchange(input, sharedSlots, build.rowCount(), build.partitionSlot())
            .addStep(
                () ->
                    new HashJoinStep(build.buildPipeline(), outputSlots, sharedSlots, overlapSlots),
                rowCount,
                cost)
            .bindSlots(build.certain().intersect(outputSlots), outputSlots);
    return addOrigins(plan, build.origins());
  }

  /** Joins as {@link #addHashJoin} does, but skips the pairs that are outside {@code interval}. */
  PartialPlan addIntervalJoin(PartialPlan input, PartialPlan build, IntervalCondition interval) {
    SlotSet outputSlots = build.possible();
    SlotSet sharedSlots = outputSlots.intersect(input.possible());
    double rowCount = estimateJoinRowCount(input, build, sharedSlots) * INTERVAL_SELECTIVITY;
    double cost =
        build.cost()
            + build.rowCount() * (Costs.INTERVAL_SORT + interval.point().rowCost())
            + input.rowCount()
                * (Costs.INTERVAL_SEARCH + interval.low().rowCost() + interval.high().rowCost())
            + rowCount * Costs.OUTPUT_ROW;
    return addExchange(input, sharedSlots, build.rowCount(), build.partitionSlot())
        .addStep(
            () -> new HashJoinStep(build.buildPipeline(), outputSlots, sharedSlots, null, interval),
            rowCount,
            cost)
        .bindSlots(build.certain(), outputSlots)
        .addOrigins(build);
  }

  private double estimateJoinRowCount(PartialPlan input, PartialPlan build, SlotSet sharedSlots) {
    double selectivity = 1;
    for (int slot : sharedSlots.toArray()) {
      selectivity =
          Math.min(
              selectivity,
              getKeySelectivity(input.origins()[slot], build.origins()[slot], build.rowCount()));
    }
    return input.rowCount() * build.rowCount() * selectivity;
  }

  private double getKeySelectivity(
      @Nullable Origin input, @Nullable Origin build, double buildRowCount) {
    if (build == null) {
      // Computed values, such as counts, may all be among a few values of the input.
      return Math.max(
          1 / buildRowCount,
          input == null ? 0 : getSelectivity(null, input.estimate(), input.position()));
    }
    double selectivity = getSelectivity(input, build.estimate(), build.position());
    return build.isDistinct() ? Math.min(selectivity, 1 / buildRowCount) : selectivity;
  }

  private PartialPlan addExchange(
      PartialPlan input, SlotSet keySlots, double tableRowCount, int tableSlot) {
    return inputs.isLocal() || stopsEarly
        ? input
        : input.addExchange(
            ExchangeCost.estimateCost(
                input, keySlots, tableRowCount, tableSlot, inputs.heapByteLimit()));
  }

  /** Estimates the work of aggregating {@code rowCount} rows into {@code groupCount} groups. */
  static double estimateGroupCost(Pattern.Group group, double rowCount, double groupCount) {
    double aggregateCost = Costs.AGGREGATE_ROW * group.calls().size();
    double keyCost =
        group.keySlots().length == 0
            ? 0
            : groupCount > CACHED_GROUP_COUNT ? 2 * Costs.HASH_PROBE : Costs.HASH_PROBE;
    return rowCount * (keyCost + aggregateCost)
        + groupCount * (2 * Costs.HASH_BUILD + aggregateCost);
  }

  /** Estimates the distinct combinations of {@code slots} in the output of {@code plan}. */
  double estimateDistinctCount(PartialPlan plan, int[] slots) {
    double count = 1;
    for (int slot : slots) {
      Origin origin = plan.origins()[slot];
      count *= origin == null ? plan.rowCount() : estimateValueCount(origin);
    }
    return Math.min(count, plan.rowCount());
  }

  /** Returns the share of the rows of {@code target} that match one value from {@code origin}. */
  private double getSelectivity(@Nullable Origin origin, QuadEstimate target, int position) {
    double selectivity = measureSelectivity(origin, target, position);
    // The sample has frequent values more often than a grouping has.
    return origin != null && origin.isDistinct()
        ? Math.min(selectivity, measureSelectivity(null, target, position))
        : selectivity;
  }

  private double measureSelectivity(@Nullable Origin origin, QuadEstimate target, int position) {
    JoinKey key =
        origin == null || origin.position() == Pattern.Quad.GRAPH || position == Pattern.Quad.GRAPH
            ? new JoinKey(null, 0, target.sampledPattern(), position)
            : new JoinKey(
                origin.estimate().sampledPattern(),
                origin.position(),
                target.sampledPattern(),
                position);
    return selectivities.computeIfAbsent(
        key,
        _ -> measurements.getSelectivity(key.origin, key.originPosition, key.target, position));
  }
}
