package org.nunatak.query.planner;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.jena.sparql.expr.E_Equals;
import org.apache.jena.sparql.expr.E_SameTerm;
import org.apache.jena.sparql.expr.ExprFunction2;
import org.jspecify.annotations.Nullable;
import org.nunatak.expression.Comparison;
import org.nunatak.query.algebra.Condition;
import org.nunatak.query.algebra.Costs;
import org.nunatak.query.algebra.Formula;
import org.nunatak.query.algebra.IntervalCondition;
import org.nunatak.query.algebra.Operands;
import org.nunatak.query.algebra.Pattern;
import org.nunatak.query.algebra.Restriction;
import org.nunatak.query.execution.Step;
import org.nunatak.query.operator.EqualityStep;
import org.nunatak.query.operator.IntersectStep;
import org.nunatak.query.table.SlotSet;

/**
 * Orders the items and conditions of a join by dynamic programming over sets of items. A greedy
 * pass gives an upper bound; then each set size keeps its cheapest plans, which for small joins are
 * all of them. Expensive conditions are items too, so that they can follow selective joins.
 */
final class JoinEnumerator {
  /** The estimated work of the greedy plan that justifies trying one more extension of a plan. */
  private static final double NANOS_PER_TRANSITION = 16;

  private static final double MIN_BUSHY_NANOS = 800_000;
  private static final int TRANSITION_BUDGET = 8000;
  private static final int MAX_BEAM_WIDTH = 128;
  private static final int MAX_BUSHY_ITEM_COUNT = 32;

  /** In a join with more patterns, a plan is extended only by this many of the smallest ones. */
  private static final int MAX_EXTENSION_COUNT = 32;

  private static final int MAX_INTERSECTED_PATTERN_COUNT = 8;

  /** A pattern with this few rows may be combined with unrelated rows before related patterns. */
  private static final int SMALL_PATTERN_ROW_COUNT = 100;

  private static final double MIN_INTERSECTION_FANOUT = 16;

  /** The work that each output row is assumed to cause later, when plans are compared. */
  private static final double PENDING_ROW_NANOS = 40;

  /** A plan of the items and cheap conditions whose indexes are in {@code done}. */
  private record Candidate(PartialPlan plan, SlotSet done, int itemCount) {
    double getScore() {
      return plan.cost() + plan.rowCount() * PENDING_ROW_NANOS;
    }
  }

  private final Planner planner;
  private final List<Pattern> patterns;

  /** The expensive conditions, then the cheap ones. Their indexes follow those of the patterns. */
  private final List<Condition> conditions = new ArrayList<>();

  /** The pairs of operands that a condition requires to be equal, in both orders. */
  private final List<int[]> equalities = new ArrayList<>();

  private final List<IntervalCondition> intervals;

  /** The indexes of the patterns that may bind a slot. */
  private final Map<Integer, SlotSet> bindersBySlot = new HashMap<>();

  /** See {@link EndpointOrder#findPredecessors}. */
  private Map<Integer, SlotSet> predecessors = Map.of();

  /** The slots that a VALUES binds in all its rows. */
  private final SlotSet listedSlots;

  private final int itemCount;

  /** The indexes of the items, in the order in which they are tried. */
  private final int[] itemOrder;

  JoinEnumerator(Planner planner, Pattern.Join join) {
    this.planner = planner;
    this.patterns = join.items();
    this.intervals = IntervalCondition.findIntervals(join.conditions());
    join.conditions().forEach(this::collectEquality);
    join.conditions().stream().filter(c -> !isCheap(c)).forEach(conditions::add);
    this.itemCount = patterns.size() + conditions.size();
    join.conditions().stream().filter(JoinEnumerator::isCheap).forEach(conditions::add);
    this.listedSlots =
        patterns.stream()
            .filter(Pattern.Values.class::isInstance)
            .map(values -> values.scope().certain())
            .reduce(SlotSet.EMPTY, SlotSet::union);
    this.itemOrder = IntStream.range(0, itemCount).toArray();
    if (itemCount > MAX_EXTENSION_COUNT) {
      IntArrays.stableSort(
          itemOrder, (a, b) -> Long.compare(getItemRowCount(a), getItemRowCount(b)));
    }
  }

  /** Returns the rows of a triple pattern or VALUES, 0 for a condition, and else the maximum. */
  private long getItemRowCount(int index) {
    return index >= patterns.size()
        ? 0
        : switch (patterns.get(index)) {
          case Pattern.Quad quad -> planner.getCosts().getEstimate(quad).rowCount();
          case Pattern.Values values -> values.rows().size();
          default -> Long.MAX_VALUE;
        };
  }

  PartialPlan findPlan(PartialPlan input) {
    predecessors = planner.findPredecessors(patterns, conditions, input);
    Candidate start = addCheapConditions(new Candidate(input, SlotSet.EMPTY, 0));
    int emptyIndex =
        IntStream.range(0, patterns.size())
            .filter(i ->
                patterns.get(i) instanceof Pattern.Quad quad
                    && planner.getCosts().getEstimate(quad).rowCount() == 0)
            .findFirst()
            .orElse(-1);
    if (emptyIndex >= 0) {
      // No other step runs after a pattern without matches.
      start =
          new Candidate(
              planner.joinPattern(start.plan, patterns.get(emptyIndex)),
              start.done.add(emptyIndex),
              1);
    }
    Candidate best = requireNonNull(searchPlans(start, 1, Double.POSITIVE_INFINITY, false));
    double cost = best.plan.cost();
    int beamWidth =
        (int)
            Math.min(
                MAX_BEAM_WIDTH,
                Math.min(TRANSITION_BUDGET, cost / NANOS_PER_TRANSITION)
                    / Math.max(1, itemCount * itemCount));
    if (itemCount > 1 && beamWidth > 1 && emptyIndex < 0) {
      boolean isBushy =
          input.isUnit()
              && cost > MIN_BUSHY_NANOS
              && itemCount <= MAX_BUSHY_ITEM_COUNT
              && !planner.getCosts().stopsEarly();
      Candidate improved = searchPlans(start, beamWidth, cost, isBushy);
      best = improved != null && improved.getScore() < best.getScore() ? improved : best;
    }
    return best.plan;
  }

  private @Nullable Candidate searchPlans(
      Candidate start, int beamWidth, double costLimit, boolean isBushy) {
    List<Map<SlotSet, Candidate>> levels = new ArrayList<>();
    for (int level = 0; level <= itemCount; level++) {
      levels.add(new LinkedHashMap<>());
    }
    Consumer<Candidate> collector =
        candidate -> {
          if (candidate.plan.cost() <= costLimit) {
            Candidate filtered = addCheapConditions(candidate);
            levels
                .get(filtered.itemCount)
                .merge(filtered.done, filtered, (a, b) -> a.getScore() <= b.getScore() ? a : b);
          }
        };
    collector.accept(start);
    List<Candidate> expanded = new ArrayList<>();
    for (Map<SlotSet, Candidate> level : levels.subList(0, itemCount)) {
      for (Candidate candidate :
          level.values().stream()
              .sorted(Comparator.comparingDouble(Candidate::getScore))
              .limit(beamWidth)
              .toList()) {
        expandCandidate(candidate, collector);
        if (isBushy && candidate.itemCount > 0) {
          expanded.forEach(other -> combineCandidates(candidate, other, collector));
          expanded.add(candidate);
        }
      }
      level.clear();
    }
    return levels.getLast().values().stream()
        .min(Comparator.comparingDouble(Candidate::getScore))
        .orElse(null);
  }

  private void expandCandidate(Candidate candidate, Consumer<Candidate> collector) {
    PartialPlan plan = candidate.plan;
    boolean hasRelatedPattern = false;
    for (int i = 0; i < patterns.size(); i++) {
      hasRelatedPattern |= isEligible(candidate, i) && isRelated(plan, patterns.get(i));
    }
    int extensionCount = 0;
    for (int position = 0;
        position < itemCount && extensionCount < MAX_EXTENSION_COUNT;
        position++) {
      int i = itemOrder[position];
      if (!isEligible(candidate, i)) {
        continue;
      }
      if (i >= patterns.size()) {
        if (isReady(candidate, getCondition(i))) {
          extensionCount++;
          PartialPlan filtered = planner.getConditions().addCondition(plan, getCondition(i));
          collector.accept(new Candidate(filtered, candidate.done.add(i), candidate.itemCount + 1));
        }
        continue;
      }
      Pattern pattern = patterns.get(i);
      PartialPlan equated = equateVariables(plan, pattern);
      if (equated != null) {
        collector.accept(
            new Candidate(
                planner.joinPattern(equated, pattern),
                candidate.done.add(i),
                candidate.itemCount + 1));
      }
      if (!hasRelatedPattern
          || isRelated(plan, pattern)
          || (getItemRowCount(i) <= SMALL_PATTERN_ROW_COUNT && itemCount <= MAX_EXTENSION_COUNT)) {
        extensionCount++;
        Candidate intersection = findIntersection(candidate, i);
        collector.accept(
            intersection != null
                ? intersection
                : new Candidate(
                    planner.joinPattern(plan, pattern),
                    candidate.done.add(i),
                    candidate.itemCount + 1));
      }
    }
  }

  /** Returns whether item {@code index} may be the next one of {@code candidate}. */
  private boolean isEligible(Candidate candidate, int index) {
    if (candidate.done.contains(index) || awaitsPredicates(candidate, index)) {
      return false;
    }
    SlotSet requiredIndexes = predecessors.isEmpty() ? null : predecessors.get(index);
    // A condition can exclude an endpoint too.
    return requiredIndexes == null
        || (candidate.done.containsAll(requiredIndexes)
            && IntStream.range(patterns.size(), itemCount)
                .allMatch(i ->
                    candidate.done.contains(i)
                        || predecessors.containsKey(i)
                        || !isReady(candidate, getCondition(i))));
  }

  /**
   * Returns whether item {@code index} would scan all statements although a VALUES lists its
   * predicates. Estimates give each listed predicate the size of a frequent one, so a long list
   * would seem to match more than the scan does.
   */
  private boolean awaitsPredicates(Candidate candidate, int index) {
    return index < patterns.size()
        && patterns.get(index) instanceof Pattern.Quad quad
        && listedSlots.contains(quad.operands()[Pattern.Quad.PREDICATE])
        && Operands.isVariable(quad.operands()[Pattern.Quad.SUBJECT])
        && Operands.isVariable(quad.operands()[Pattern.Quad.OBJECT])
        && quad.restrictions().isEmpty()
        && !isRelated(candidate.plan, quad);
  }

  /** Binds a variable of a triple pattern or path that a condition equates with a known term. */
  private @Nullable PartialPlan equateVariables(PartialPlan input, Pattern pattern) {
    for (int[] pair : equalities) {
      boolean isKnown =
          Operands.isConstant(pair[0])
              ? pattern instanceof Pattern.Closure
              : input.certain().contains(pair[0])
                  && (pattern instanceof Pattern.Quad || pattern instanceof Pattern.Closure);
      if (isKnown && !isRelated(input, pattern) && pattern.scope().certain().contains(pair[1])) {
        return input
            .addStep(
                () -> new EqualityStep(pair[0], pair[1], false),
                input.rowCount(),
                input.rowCount() * Costs.SCAN_ROW)
            .bindSlots(SlotSet.EMPTY, SlotSet.of(pair[1]));
      }
    }
    return null;
  }

  private void collectEquality(Condition condition) {
    if (condition instanceof Condition.Computed(_, Restriction restriction, _, _, _)
        && restriction != null
        && restriction.alternatives().size() == 1
        && restriction.alternatives().getFirst()
            instanceof
            Restriction.Bound(Comparison comparison, int operand, Formula formula, boolean isOnText)
        && comparison == Comparison.EQUAL
        && formula == null
        && !isOnText) {
      equalities.add(new int[] {operand, restriction.slot()});
    }
    if (condition instanceof Condition.Computed(Formula formula, _, _, _, _)
        && formula.source() instanceof ExprFunction2 function
        && (function instanceof E_Equals || function instanceof E_SameTerm)
        && function.getArg1().isVariable()
        && function.getArg2().isVariable()
        && formula.operands().length == 2) {
      equalities.add(formula.operands());
      equalities.add(new int[] {formula.operands()[1], formula.operands()[0]});
    }
  }

  /** Offers the hash join of two plans of disjoint items, with the smaller as the build side. */
  private void combineCandidates(Candidate first, Candidate second, Consumer<Candidate> collector) {
    if (first.done.intersects(second.done)) {
      return;
    }
    for (IntervalCondition interval : intervals) {
      combineOnInterval(first, second, interval, collector);
      combineOnInterval(second, first, interval, collector);
    }
    if (!first.plan.possible().intersects(second.plan.possible())) {
      return;
    }
    boolean buildsFirst = first.plan.rowCount() <= second.plan.rowCount();
    PartialPlan build = buildsFirst ? first.plan : second.plan;
    PartialPlan probe = buildsFirst ? second.plan : first.plan;
    collector.accept(
        new Candidate(
            planner.getCosts().addHashJoin(probe, build, build.possible(), null),
            first.done.union(second.done),
            first.itemCount + second.itemCount));
  }

  /**
   * Offers the join of the bounds of {@code interval} in {@code probe} with its points in {@code
   * build}.
   */
  private void combineOnInterval(
      Candidate probe, Candidate build, IntervalCondition interval, Consumer<Candidate> collector) {
    SlotSet sharedSlots = probe.plan.possible().intersect(build.plan.possible());
    if (hasFinalValues(probe, interval.getBoundSlots())
        && hasFinalValues(build, interval.point().slots())
        && probe.plan.certain().intersect(build.plan.certain()).containsAll(sharedSlots)) {
      collector.accept(
          new Candidate(
              planner.getCosts().addIntervalJoin(probe.plan, build.plan, interval),
              probe.done.union(build.done),
              probe.itemCount + build.itemCount));
    }
  }

  /** Returns whether no pattern outside {@code candidate} can change one of {@code slots}. */
  private boolean hasFinalValues(Candidate candidate, SlotSet slots) {
    for (int slot : slots.subtract(candidate.plan.certain()).toArray()) {
      if (!candidate.done.containsAll(bindersBySlot.computeIfAbsent(slot, this::findBinders))) {
        return false;
      }
    }
    return true;
  }

  private SlotSet findBinders(int slot) {
    return SlotSet.of(
        IntStream.range(0, patterns.size())
            .filter(i -> patterns.get(i).scope().getBindableSlots().contains(slot))
            .toArray());
  }

  /**
   * If pattern {@code index} would bind one variable to many values, and other patterns link that
   * variable to bound ones too, returns the plan that intersects them all.
   */
  private @Nullable Candidate findIntersection(Candidate candidate, int index) {
    PartialPlan input = candidate.plan;
    int slot = findLinkedSlot(input, patterns.get(index));
    int linkCount = 0;
    for (int i = 0; slot >= 0 && i < patterns.size(); i++) {
      SlotSet slots = patterns.get(i).scope().certain();
      linkCount += slots.contains(slot) && slots.intersects(input.certain()) ? 1 : 0;
    }
    if (linkCount < 2) {
      return null;
    }
    int[] indexes =
        IntStream.range(0, patterns.size())
            .filter(
                i -> !candidate.done.contains(i) && findLinkedSlot(input, patterns.get(i)) == slot)
            .limit(MAX_INTERSECTED_PATTERN_COUNT)
            .toArray();
    List<Pattern.Quad> quads =
        Arrays.stream(indexes).mapToObj(i -> (Pattern.Quad) patterns.get(i)).toList();
    CostModel costs = planner.getCosts();
    if (quads.size() < 2
        || quads.stream().anyMatch(q -> costs.estimateFanout(q, input) < MIN_INTERSECTION_FANOUT)) {
      return null;
    }
    List<PartialPlan> alternatives = new ArrayList<>();
    for (int first = 0; first < quads.size(); first++) {
      PartialPlan plan = input.startBranch();
      for (int i = 0; i < quads.size(); i++) {
        plan = costs.addLookup(quads.get((first + i) % quads.size()), plan);
      }
      alternatives.add(plan);
    }
    PartialPlan best = Collections.min(alternatives, Comparator.comparingDouble(PartialPlan::cost));
    Supplier<Step> factory =
        () ->
            new IntersectStep(
                quads, alternatives.stream().map(PartialPlan::buildPipeline).toList(), slot);
    return new Candidate(
        input
            .addStep(factory, best.rowCount(), best.cost())
            .bindSlots(best.certain(), best.possible())
            .addOrigins(best),
        candidate.done.add(indexes),
        candidate.itemCount + indexes.length);
  }

  /** Returns the only unbound slot of a triple pattern that also has bound ones, or -1. */
  private static int findLinkedSlot(PartialPlan input, Pattern pattern) {
    if (!(pattern instanceof Pattern.Quad) || !isRelated(input, pattern)) {
      return -1;
    }
    int[] freeSlots = pattern.scope().certain().subtract(input.certain()).toArray();
    return freeSlots.length == 1 && !input.possible().contains(freeSlots[0]) ? freeSlots[0] : -1;
  }

  private Candidate addCheapConditions(Candidate candidate) {
    Candidate result = candidate;
    for (int i = itemCount; i < patterns.size() + conditions.size(); i++) {
      if (!result.done.contains(i) && isReady(result, getCondition(i))) {
        PartialPlan plan = planner.getConditions().addCondition(result.plan, getCondition(i));
        result = new Candidate(plan, result.done.add(i), result.itemCount);
      }
    }
    return result;
  }

  /** Returns whether no remaining pattern can change what {@code condition} reads. */
  private boolean isReady(Candidate candidate, Condition condition) {
    return condition.isDeterministic()
        ? hasFinalValues(candidate, condition.getSlots())
        : IntStream.range(0, patterns.size()).allMatch(candidate.done::contains);
  }

  private Condition getCondition(int index) {
    return conditions.get(index - patterns.size());
  }

  private static boolean isRelated(PartialPlan input, Pattern pattern) {
    return input.possible().intersects(pattern.scope().possible());
  }

  private static boolean isCheap(Condition condition) {
    return condition instanceof Condition.Computed computed
        && computed.formula().tests().isEmpty()
        && computed.formula().rowCost() <= Costs.ID_FORMULA;
  }
}
