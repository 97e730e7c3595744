package org.nunatak.query.planner;

import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.List;
import org.nunatak.query.algebra.Condition;
import org.nunatak.query.algebra.Pattern;
import org.nunatak.query.algebra.PatternTest;
import org.nunatak.query.algebra.Patterns;
import org.nunatak.query.algebra.Repeatability;
import org.nunatak.query.table.SlotSet;

/**
 * Starts a join at the values for which one of its EXISTS conditions can hold, if that costs less.
 * The condition stays, since it may depend on other variables too.
 *
 * <pre>
 * Filter(A, EXISTS B)  =>  Filter(Join(Distinct(B, shared variables), A), EXISTS B)
 * </pre>
 */
final class SemiJoinPlanner {
  /** The estimated work that justifies planning the join again. */
  private static final double MIN_JOIN_NANOS = 1e6;

  private static final double MAX_COST_SHARE = 0.5;
  private static final int MAX_TEST_COUNT = 4;

  /** The values come from one thread, while the plain plan may use all. */
  private static final double MAX_KEY_COST_SHARE = 0.05;

  private SemiJoinPlanner() {}

  /** Returns {@code plain}, which plans {@code join} on the unit row, or a cheaper plan. */
  static PartialPlan improvePlan(Planner planner, Pattern.Join join, PartialPlan plain) {
    if (plain.cost() < MIN_JOIN_NANOS || !Repeatability.isRepeatable(join)) {
      return plain;
    }
    PartialPlan best = plain;
    for (PatternTest test : Iterables.limit(listTests(join), MAX_TEST_COUNT)) {
      SlotSet keySlots =
          test.pattern()
              .scope()
              .certain()
              .intersect(test.correlatedSlots())
              .intersect(join.scope().certain());
      if (keySlots.isEmpty()) {
        continue;
      }
      PartialPlan keys = planner.planProjection(Patterns.createDistinct(test.pattern(), keySlots));
      // Under a LIMIT the plain plan may end early, so only a cheap start can be sure to pay.
      if (keys.cost()
          < (planner.getCosts().stopsEarly() ? MIN_JOIN_NANOS : best.cost()) * MAX_KEY_COST_SHARE) {
        PartialPlan plan = new JoinEnumerator(planner, join).findPlan(keys);
        best = plan.cost() < best.cost() * MAX_COST_SHARE ? plan : best;
      }
    }
    return best;
  }

  /** Returns the EXISTS conditions for which substituting a row is the same as joining with it. */
  private static List<PatternTest> listTests(Pattern.Join join) {
    List<PatternTest> tests = new ArrayList<>();
    for (Condition condition : join.conditions()) {
      if (condition instanceof Condition.Existence(PatternTest test, boolean isNegated)
          && !isNegated
          && test.overlapSlots() == null
          && test.pattern().scope().sensitive().isEmpty()) {
        tests.add(test);
      }
    }
    return tests;
  }
}
