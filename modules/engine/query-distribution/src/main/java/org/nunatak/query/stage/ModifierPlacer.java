package org.nunatak.query.stage;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.nunatak.query.algebra.Pattern;
import org.nunatak.query.exchange.Exchange;
import org.nunatak.query.execution.Step;
import org.nunatak.query.operator.DistinctStep;
import org.nunatak.query.operator.group.GroupPhase;
import org.nunatak.query.operator.group.GroupStep;
import org.nunatak.query.operator.sort.SliceStep;
import org.nunatak.query.table.Batch;
import org.nunatak.query.table.SlotSet;

/** Divides groupings, DISTINCT and top-k among the nodes. */
final class ModifierPlacer {
  private static final double MIN_HASHED_KEY_COUNT = 2000;

  /** Fewer arguments of a DISTINCT count are merged on one node. */
  private static final double MIN_HASHED_ROW_COUNT = 30_000;

  private static final double MIN_HASHED_PARTIAL_ROW_COUNT = 200_000;

  /** A new group costs about three times as much as exchanging a row. */
  private static final double MIN_REDUCTION_FACTOR = 3;

  private final ClusterShape shape;
  private final JoinCosts costs;
  private final Choices choices;
  private final StageBuilder builder;
  private boolean hasPartialGroups;

  /** The estimated output rows of the current modifier. */
  private double keyCount;

  ModifierPlacer(JoinCosts costs, Choices choices, StageBuilder builder) {
    this.shape = costs.shape();
    this.costs = costs;
    this.choices = choices;
    this.builder = builder;
  }

  /**
   * Adds what the nodes can do of {@code modifier}, and returns whether that is all of it.
   * Otherwise the caller gathers the rows for {@link #finishModifier}.
   */
  boolean startModifier(Step modifier) {
    hasPartialGroups = false;
    keyCount = estimateKeyCount(modifier);
    return switch (modifier) {
      case GroupStep group -> startGroup(group);
      case DistinctStep distinct -> startDistinct(distinct);
      default -> startSlice((SliceStep) modifier);
    };
  }

  /** More input adds no keys if the plan expects each key to occur several times already. */
  private double estimateKeyCount(Step modifier) {
    double correctedCount = builder.estimateRowCount(modifier);
    return 2 * correctedCount > builder.getRowCount() && !(modifier instanceof SliceStep)
        ? correctedCount
        : Math.min(modifier.getEstimatedRowCount(), builder.getRowCount());
  }

  /** Returns whether the rows are partial groups, which the plan's own step cannot consume. */
  boolean hasPartialGroups() {
    return hasPartialGroups;
  }

  /** Adds the rest of {@code modifier}, once the rows that belong together are on one node. */
  void finishModifier(Step modifier) {
    GroupPhase phase = hasPartialGroups ? GroupPhase.MERGE : GroupPhase.COMPLETE;
    builder.requireWholeKeys();
    builder.addModifier(
        modifier,
        phase,
        input ->
            switch (modifier) {
              case GroupStep group -> group.copyStep(input, phase);
              case DistinctStep distinct -> new DistinctStep(input, distinct.getKeySlots());
              default -> new SliceStep(input, ((SliceStep) modifier).getSlice());
            },
        modifier.getLiveSlots(),
        keyCount);
    builder.setRowCount(modifier, keyCount);
    if (modifier instanceof SliceStep slice && slice.preservesOrder()) {
      builder.preserveOrder();
    }
  }

  private boolean startGroup(GroupStep group) {
    if (!builder.choosesPartitioning(group.getKeySlots())) {
      boolean isRoutedByKey = hasManyKeys() && builder.canRouteByAny(group.getKeySlots());
      GroupStep partial =
          !isRoutedByKey
              ? routeDistinctArguments(group)
              : allowsPartialGroups(group) ? group : null;
      // Without partial groups, even a few keys spread the rows better than gathering does.
      boolean isDivided =
          hasManyKeys()
              || (partial == null
                  && hasAtLeast(builder.getRowCount(), MIN_HASHED_PARTIAL_ROW_COUNT));
      if (partial != null && (!isRoutedByKey || reducesRows(group.getKeySlots()))) {
        hasPartialGroups = true;
        if (group.hasDistinctCalls()) {
          builder.requireWholeKeys();
        }
        builder.addModifier(
            group,
            GroupPhase.PARTIAL,
            input -> partial.copyStep(input, GroupPhase.PARTIAL),
            group.getPartialSlots(),
            estimatePartialRowCount());
      }
      if (!isDivided || !tryRouteByKeys(group.getKeySlots())) {
        return false;
      }
    }
    finishModifier(group);
    return true;
  }

  /**
   * Brings equal arguments of DISTINCT counts together, so that partial counts can be added.
   * Returns the grouping whose partial phase does that, or null.
   */
  private @Nullable GroupStep routeDistinctArguments(GroupStep group) {
    if (allowsPartialGroups(group)) {
      return group;
    }
    if (!hasPartialResults(group) || !hasAtLeast(builder.getRowCount(), MIN_HASHED_ROW_COUNT)) {
      return null;
    }
    int slot =
        builder.chooseRoutingSlot(
            group.getCalls().stream()
                .filter(Pattern.AggregateCall::isDistinct)
                .map(call ->
                    call.function() == null ? SlotSet.of(call.argumentSlots()) : SlotSet.EMPTY)
                .reduce(SlotSet::intersect)
                .orElseThrow()
                .toArray());
    if (slot < 0) {
      return routeSeveralArguments(group);
    }
    builder.addExchange(new Exchange.ByHash(slot), Long.MAX_VALUE);
    return group;
  }

  private @Nullable GroupStep routeSeveralArguments(GroupStep group) {
    SlotSet keySlots = SlotSet.of(group.getKeySlots());
    SlotSet arguments = SlotSet.EMPTY;
    for (Pattern.AggregateCall call : group.getCalls()) {
      if (call.function() != null
          || (call.countsRows()
              ? call.isDistinct()
              : !builder.canRouteBy(call.argumentSlots()[0]))) {
        return null;
      }
      arguments = call.isDistinct() ? arguments.add(call.argumentSlots()) : arguments;
    }
    if (arguments.intersects(keySlots)) {
      return null;
    }
    int[] slots = arguments.toArray();
    SlotSet keptSlots =
        SlotSet.of(builder.getOutputSlots()).intersect(keySlots.add(Batch.WEIGHT_SLOT));
    double rowCount = builder.getRowCount() * slots.length;
    builder.addDerivedStep(
        group,
        Steps.finishStep(new PivotStep(slots, true), keptSlots.add(slots[0], slots[1])),
        rowCount);
    builder.addExchange(new Exchange.ByHash(slots[0]), Long.MAX_VALUE);
    builder.addDerivedStep(
        group, Steps.finishStep(new PivotStep(slots, false), keptSlots.union(arguments)), rowCount);
    return group.restrictCounts(slots[0]);
  }

  private static boolean hasPartialResults(GroupStep group) {
    return group.getCalls().stream()
        .allMatch(call -> call.function() == null || call.function().hasPartialResults());
  }

  private boolean allowsPartialGroups(GroupStep group) {
    return hasPartialResults(group)
        && group.getCalls().stream()
            .allMatch(call ->
                !call.isDistinct()
                    || (call.function() == null && builder.isPartitionedBy(call.argumentSlots())));
  }

  private boolean startDistinct(DistinctStep distinct) {
    if (!builder.choosesPartitioning(distinct.getKeySlots())) {
      boolean isDivided = hasManyKeys();
      if (!isDivided
          || !builder.canRouteByAny(distinct.getKeySlots())
          || reducesRows(distinct.getKeySlots())) {
        builder.addModifier(
            distinct,
            GroupPhase.PARTIAL,
            input -> new DistinctStep(input, distinct.getKeySlots()),
            builder.getOutputSlots(),
            estimatePartialRowCount());
      }
      if (!isDivided || !tryRouteByKeys(distinct.getKeySlots())) {
        return false;
      }
    }
    finishModifier(distinct);
    return true;
  }

  private boolean tryRouteByKeys(int[] keySlots) {
    Exchange exchange = builder.findKeyExchange(keySlots);
    if (exchange != null) {
      builder.addExchange(exchange, Long.MAX_VALUE);
    }
    return exchange != null;
  }

  private boolean startSlice(SliceStep step) {
    Pattern.Slice slice = step.getSlice();
    if (step.getEndIndex() < Long.MAX_VALUE && !builder.isUndivided()) {
      Pattern.Slice partial =
          new Pattern.Slice(slice.input(), slice.keys(), 0, step.getEndIndex(), slice.scope());
      builder.addModifier(
          step,
          GroupPhase.PARTIAL,
          input -> new SliceStep(input, partial),
          builder.getOutputSlots(),
          Math.min(builder.getRowCount(), (double) step.getEndIndex() * shape.nodeCount()));
    }
    return false;
  }

  private double estimatePartialRowCount() {
    return Math.min(builder.getRowCount(), keyCount * costs.countNodes(builder));
  }

  /**
   * A row costs more in a large hash table than in an exchange. But estimates of keys are often far
   * too high, and a few keys or a frequent one without a partial phase would send all rows to a few
   * nodes. Only samples rule that out.
   */
  private boolean reducesRows(int[] keySlots) {
    boolean isEvenlySpread =
        Arrays.stream(keySlots)
            .anyMatch(
                slot -> builder.canRouteBy(slot) && costs.statistics().hasOnlyRareValues(slot));
    return choices.chooseByRule(
        shape.isForced()
            || (isEvenlySpread
                ? MIN_REDUCTION_FACTOR * estimatePartialRowCount() < builder.getRowCount()
                : keyCount >= builder.getRowCount()
                    || estimatePartialRowCount() < builder.getRowCount()
                    || Arrays.stream(keySlots).allMatch(costs::hasFrequentValue)));
  }

  /** Returns whether the keys should be merged on several nodes. */
  private boolean hasManyKeys() {
    return choices.chooseByRule(
        shape.isForced()
            ? keyCount > shape.nodeCount()
            : estimatePartialRowCount() >= MIN_HASHED_PARTIAL_ROW_COUNT
                && keyCount >= MIN_HASHED_KEY_COUNT);
  }

  private boolean hasAtLeast(double rowCount, double threshold) {
    return choices.chooseByRule(
        shape.basis() != ClusterShape.Basis.ESTIMATES || rowCount >= threshold);
  }
}
