package org.nunatak.query.algebra;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.apache.jena.sparql.expr.Expr;
import org.apache.jena.sparql.expr.ExprFunction2;
import org.jspecify.annotations.Nullable;
import org.nunatak.expression.Comparison;
import org.nunatak.query.table.SlotSet;

/**
 * Two conditions of a join that confine one expression, {@code low <= point && point <= high}.
 * Either may be strict. They stay in the join, so a step that uses this may pass rows outside the
 * interval.
 */
public record IntervalCondition(Formula point, Formula low, Formula high) {
  /** Bounds the pairs of inequalities that are compared, and the plans that are tried. */
  private static final int MAX_INEQUALITY_COUNT = 16;

  private record Inequality(Formula formula, Expr smaller, Expr larger) {}

  /** Returns the intervals among {@code conditions} whose points and bounds all read variables. */
  public static List<IntervalCondition> findIntervals(List<Condition> conditions) {
    List<Inequality> inequalities = new ArrayList<>();
    for (Condition condition : conditions) {
      if (inequalities.size() < MAX_INEQUALITY_COUNT
          && condition instanceof Condition.Computed computed
          && computed.formula().source() instanceof ExprFunction2 function
          && computed.formula().slots().toArray().length > 1
          && computed.formula().tests().isEmpty()
          && computed.isDeterministic()) {
        switch (Comparison.fromExpr(function)) {
          case LESS, LESS_OR_EQUAL ->
              inequalities.add(
                  new Inequality(computed.formula(), function.getArg1(), function.getArg2()));
          case GREATER, GREATER_OR_EQUAL ->
              inequalities.add(
                  new Inequality(computed.formula(), function.getArg2(), function.getArg1()));
          case null, default -> {}
        }
      }
    }
    List<IntervalCondition> intervals = new ArrayList<>();
    for (Inequality lower : inequalities) {
      for (Inequality upper : inequalities) {
        if (lower.larger.equals(upper.smaller)) {
          intervals.add(
              new IntervalCondition(
                  lower.formula.extractOperand(lower.larger),
                  lower.formula.extractOperand(lower.smaller),
                  upper.formula.extractOperand(upper.larger)));
        }
      }
    }
    return intervals;
  }

  /**
   * Moves the BINDs between an interval and a join to the items that they read, so that the
   * interval can connect the items. Returns {@code join} if it is not of that form.
   *
   * <pre>
   * Filter(Extend(Join(A, B), low, f(a)), low <= b && ...)  =>
   *     Filter(Join(Extend(A, low, f(a)), B), low <= b && ...)
   * </pre>
   */
  public static Pattern.Join pushBindsDown(Pattern.Join join) {
    Pattern.Join flat = join.items().size() == 1 ? flattenBinds(join) : null;
    return flat != null && !findIntervals(flat.conditions()).isEmpty() ? flat : join;
  }

  /** Returns a join of several items that equals {@code pattern}, or null. */
  private static Pattern.@Nullable Join flattenBinds(Pattern pattern) {
    if (pattern instanceof Pattern.Extend extend) {
      Pattern.Join input = flattenBinds(extend.input());
      return input != null ? extendItem(input, extend) : null;
    }
    if (!(pattern instanceof Pattern.Join join)
        || !join.conditions().stream().allMatch(Condition::isDeterministic)) {
      return null;
    }
    if (join.items().size() != 1) {
      return join.items().isEmpty() ? null : join;
    }

    Pattern.Join inner = flattenBinds(join.items().getFirst());
    return inner != null
        ? (Pattern.Join)
            Patterns.createJoin(
                inner.items(),
                Stream.concat(inner.conditions().stream(), join.conditions().stream()).toList())
        : null;
  }

  private static Pattern.@Nullable Join extendItem(Pattern.Join join, Pattern.Extend extend) {
    Formula formula = extend.formula();
    if (!formula.expression().isDeterministic()
        || !formula.tests().isEmpty()
        || join.scope().mentioned().contains(extend.slot())) {
      return null;
    }
    List<Pattern> items = new ArrayList<>(join.items());
    for (int index = 0; index < items.size(); index++) {
      if (items.get(index).scope().certain().containsAll(formula.slots())) {
        items.set(index, Patterns.createExtend(items.get(index), extend.slot(), formula));
        return (Pattern.Join) Patterns.createJoin(items, join.conditions());
      }
    }
    return null;
  }

  /** Returns the slots that the bounds read. */
  public SlotSet getBoundSlots() {
    return low.slots().union(high.slots());
  }
}
