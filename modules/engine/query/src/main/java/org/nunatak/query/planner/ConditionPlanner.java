package org.nunatak.query.planner;

import org.apache.jena.sparql.expr.E_LogicalNot;
import org.apache.jena.sparql.expr.E_NotEquals;
import org.apache.jena.sparql.expr.E_NotOneOf;
import org.nunatak.query.algebra.Condition;
import org.nunatak.query.algebra.Costs;
import org.nunatak.query.algebra.Formula;
import org.nunatak.query.algebra.Pattern;
import org.nunatak.query.algebra.PatternTest;
import org.nunatak.query.algebra.Restriction;
import org.nunatak.query.operator.FilterStep;
import org.nunatak.query.operator.NestedStep;
import org.nunatak.query.operator.NestedStep.Kind;
import org.nunatak.query.table.SlotSet;

/** Plans filters, EXISTS and MINUS. */
final class ConditionPlanner {
  private static final double DEFAULT_SELECTIVITY = 0.4;
  private static final double INEQUALITY_SELECTIVITY = 0.9;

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
        yield addTests(input, formula)
            .addStep(
                () -> new FilterStep(formula),
                input.rowCount() * estimateSelectivity(input, computed),
                input.rowCount() * formula.rowCost());
      }
    };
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
    PartialPlan start =
        input.startNested(
            passed, overlapSlots == null ? pattern.scope().sensitive() : SlotSet.EMPTY);
    PartialPlan inner =
        overlapSlots == null
                || overlapSlots.intersect(input.certain()).intersects(pattern.scope().certain())
            ? planner.joinPattern(start, pattern)
            : planner.addHashJoin(start, pattern, overlapSlots);
    double matchedShare = Math.clamp(inner.rowCount() / input.rowCount(), 0.01, 0.8);
    double selectivity =
        kind == Kind.MARK ? 1 : kind == Kind.EXISTS ? matchedShare : 1 - matchedShare;
    SlotSet result = SlotSet.of(test.resultSlot());
    return input.addStep(
        () -> new NestedStep(kind, inner.buildPipeline(), passed, result, SlotSet.EMPTY, false),
        input.rowCount() * selectivity,
        inner.cost() + input.rowCount() * Costs.SORT_KEY);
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
