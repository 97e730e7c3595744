package org.nunatak.query.planner;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.apache.jena.sparql.expr.E_LogicalNot;
import org.apache.jena.sparql.expr.E_NotEquals;
import org.apache.jena.sparql.expr.E_NotOneOf;
import org.jspecify.annotations.Nullable;
import org.nunatak.expression.Expression;
import org.nunatak.query.algebra.Condition;
import org.nunatak.query.algebra.Costs;
import org.nunatak.query.algebra.Formula;
import org.nunatak.query.algebra.Operands;
import org.nunatak.query.algebra.Pattern;
import org.nunatak.query.algebra.PatternTest;
import org.nunatak.query.algebra.Patterns;
import org.nunatak.query.algebra.Repeatability;
import org.nunatak.query.algebra.Restriction;
import org.nunatak.query.algebra.Scope;
import org.nunatak.query.operator.BoundStep;
import org.nunatak.query.operator.DecodedColumn;
import org.nunatak.query.operator.FilterStep;
import org.nunatak.query.operator.NestedStep;
import org.nunatak.query.operator.NestedStep.Kind;
import org.nunatak.query.table.SlotSet;

/** Plans filters, EXISTS and MINUS. */
final class ConditionPlanner {
  private static final double DEFAULT_SELECTIVITY = 0.4;
  private static final double INEQUALITY_SELECTIVITY = 0.9;

  /** For fewer rows, the number of distinct terms is not worth a request for statistics. */
  private static final double MIN_MEASURED_ROW_COUNT = 10_000;

  private final Planner planner;

  ConditionPlanner(Planner planner) {
    this.planner = planner;
  }

  PartialPlan addCondition(PartialPlan input, Condition condition) {
    return switch (condition) {
      case Condition.Existence(PatternTest test, boolean isNegated) ->
          addTest(input, test, isNegated ? Kind.NOT_EXISTS : Kind.EXISTS);
      case Condition.Computed computed -> {
        Formula formula = computed.formula();
        DecodedColumn decoded = findDecodedColumn(input, formula);
        yield addTests(input, formula)
            .addStep(
                () -> new FilterStep(formula, decoded),
                input.rowCount() * estimateSelectivity(input, computed),
                input.rowCount() * formula.rowCost());
      }
    };
  }

  /** Returns the operand with the most distinct terms, if {@code formula} reads remote strings. */
  @Nullable DecodedColumn findDecodedColumn(PartialPlan input, Formula formula) {
    CostModel costs = planner.getCosts();
    if (costs.getInputs().isLocal()
        || input.rowCount() < MIN_MEASURED_ROW_COUNT
        || !Expression.readsStrings(formula.source())) {
      return null;
    }
    return Arrays.stream(formula.operands())
        .filter(Operands::isVariable)
        .mapToObj(
            slot -> new DecodedColumn(slot, costs.estimateDistinctCount(input, new int[] {slot})))
        .max(Comparator.comparingDouble(DecodedColumn::termCount))
        .orElse(null);
  }

  /** Binds the result slots of the EXISTS expressions in {@code formula}. */
  PartialPlan addTests(PartialPlan input, Formula formula) {
    PartialPlan plan = input;
    for (PatternTest test : formula.tests()) {
      plan = addTest(plan, test, Kind.MARK);
    }
    return plan;
  }

  /**
   * Only variables to which the pattern is sensitive count as substituted. If there are none, the
   * test is a semi-join, and the pattern may be evaluated alone.
   */
  PartialPlan addTest(PartialPlan input, PatternTest test, Kind kind) {
    Pattern pattern = test.pattern();
    SlotSet passed =
        input
            .possible()
            .intersect(test.correlatedSlots())
            .union(input.getSubstitutedSlots(pattern));
    SlotSet overlapSlots = test.overlapSlots();
    PartialPlan inner =
        overlapSlots == null
            ? planExists(
                input.startNested(passed, findSubstitutedSlots(test, passed)),
                pattern,
                findReboundSlots(pattern, passed.subtract(input.certain())))
            : planMinus(input.startNested(passed, SlotSet.EMPTY), test, overlapSlots);
    double matchedShare = Math.clamp(inner.rowCount() / input.rowCount(), 0.01, 0.8);
    double selectivity =
        kind == Kind.MARK ? 1 : kind == Kind.EXISTS ? matchedShare : 1 - matchedShare;
    SlotSet result = SlotSet.of(test.resultSlot());
    return input.addStep(
        () -> new NestedStep(kind, inner.buildPipeline(), passed, result, SlotSet.EMPTY, false),
        input.rowCount() * selectivity,
        inner.cost() + input.rowCount() * Costs.SORT_KEY);
  }

  private PartialPlan planMinus(PartialPlan start, PatternTest test, SlotSet overlapSlots) {
    Pattern pattern = test.pattern();
    Condition overlapCondition = test.overlapCondition();
    if (overlapCondition != null) {
      return addCondition(planner.joinPattern(start, pattern), overlapCondition);
    }
    return overlapSlots.intersect(start.certain()).intersects(pattern.scope().certain())
        ? planner.joinPattern(start, pattern)
        : planner.addHashJoin(start, pattern, overlapSlots);
  }

  /**
   * A variable that the outer row leaves unbound is not substituted, and obeys the scoping rules.
   * For each of {@code optionalSlots}, the rows without it therefore get a plan of their own.
   */
  private PartialPlan planExists(PartialPlan start, Pattern pattern, SlotSet optionalSlots) {
    if (optionalSlots.isEmpty()) {
      return planner.joinExistsPattern(start, pattern);
    }
    int slot = optionalSlots.toArray()[0];
    List<PartialPlan> branches = new ArrayList<>();
    for (boolean isBound : List.of(true, false)) {
      SlotSet passed = isBound ? start.possible() : start.possible().subtract(SlotSet.of(slot));
      PartialPlan rows =
          start
              .startNested(passed, SlotSet.EMPTY)
              .addStep(
                  () -> new BoundStep(slot, isBound),
                  start.rowCount() / 2,
                  start.rowCount() * Costs.ID_FORMULA);
      branches.add(planExists(rows, pattern, optionalSlots.subtract(SlotSet.of(slot))));
    }
    return Planner.addBranches(start, branches);
  }

  /**
   * Returns the {@code candidates} that a part of {@code pattern} binds and another must not see.
   */
  private static SlotSet findReboundSlots(Pattern pattern, SlotSet candidates) {
    return SlotSet.of(
        Arrays.stream(candidates.intersect(pattern.scope().sensitive()).toArray())
            .filter(slot -> Patterns.containsPattern(pattern, inner -> rebindsSlot(inner, slot)))
            .toArray());
  }

  private static boolean rebindsSlot(Pattern pattern, int slot) {
    List<Scope> scopes = new ArrayList<>();
    if (pattern instanceof Pattern.LeftJoin join) {
      return join.left().scope().possible().contains(slot)
          && join.right().scope().sensitive().contains(slot);
    }
    if (pattern instanceof Pattern.Join join && join.scope().possible().contains(slot)) {
      join.items().forEach(item -> scopes.add(item.scope()));
      for (Condition condition : join.conditions()) {
        if (condition instanceof Condition.Existence(PatternTest test, _)
            && test.overlapSlots() != null
            && test.findSensitiveSlots().contains(slot)) {
          return true;
        }
      }
    }
    long binderCount = scopes.stream().filter(scope -> scope.possible().contains(slot)).count();
    return scopes.stream()
        .anyMatch(scope ->
            scope.sensitive().contains(slot)
                && binderCount > (scope.possible().contains(slot) ? 1 : 0));
  }

  /**
   * An inner operator that is not repeatable receives only substituted variables. If it depends on
   * the outer row, all of {@code passed} are substituted, so that they restrict its evaluations.
   */
  private static SlotSet findSubstitutedSlots(PatternTest test, SlotSet passed) {
    boolean hasKeyedJoin =
        !test.isDeterministic()
            && Patterns.containsPattern(
                test.pattern(),
                inner ->
                    inner.scope().sensitive().intersects(passed)
                        && !(inner instanceof Pattern.Group)
                        && !Repeatability.hasRepeatableRoot(inner));
    return hasKeyedJoin ? passed : test.pattern().scope().sensitive();
  }

  private static double estimateSelectivity(PartialPlan input, Condition.Computed condition) {
    Restriction restriction = condition.restriction();
    Origin origin = restriction == null ? null : input.origins()[restriction.slot()];
    if (origin != null && origin.estimate().isRestricted()) {
      return 1;
    }
    return switch (condition.formula().source()) {
      case E_NotEquals _, E_NotOneOf _ -> INEQUALITY_SELECTIVITY;
      case E_LogicalNot _ when condition.formula().rowCost() >= Costs.TEXT_FORMULA ->
          INEQUALITY_SELECTIVITY;

      default -> DEFAULT_SELECTIVITY;
    };
  }
}
