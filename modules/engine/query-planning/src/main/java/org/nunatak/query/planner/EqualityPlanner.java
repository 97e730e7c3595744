package org.nunatak.query.planner;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nunatak.query.algebra.Condition;
import org.nunatak.query.algebra.EqualityJoin;
import org.nunatak.query.algebra.Formula;
import org.nunatak.query.algebra.Pattern;
import org.nunatak.query.algebra.Patterns;
import org.nunatak.query.table.SlotSet;

/**
 * Chooses how {@code ?a = ?b} joins unconnected patterns. IRIs and strings equal only themselves,
 * so one side can be looked up in an index. Numbers and dates need an {@link EqualityJoin}.
 */
final class EqualityPlanner {
  private final CostModel costs;

  EqualityPlanner(CostModel costs) {
    this.costs = costs;
  }

  /** Returns {@code join} with a computed key for each equality that cannot use an index. */
  Pattern.Join connectJoin(Pattern.Join join) {
    for (Condition condition : join.conditions()) {
      if (condition instanceof Condition.Computed(Formula formula, _, EqualityJoin equality, _, _)
          && equality != null
          && equality.connectItems(join.items(), join.conditions())
              instanceof Pattern.Join connected
          && !canUseIndex(join.items(), formula)) {
        return connectJoin(connected);
      }
    }
    return join;
  }

  /**
   * Returns {@code join} with a computed key, if only an equality of expressions connects it to the
   * rows of {@code input}, as in an EXISTS.
   */
  static Pattern.Join connectInput(Pattern.Join join, PartialPlan input) {
    if (input.possible().intersects(join.scope().possible())) {
      return join;
    }
    for (Condition condition : join.conditions()) {
      if (condition instanceof Condition.Computed(_, _, EqualityJoin equality, _, _)
          && equality != null
          && !equality.comparesVariables()
          && equality.connectOuterRows(join, input.certain()) instanceof Pattern.Join connected) {
        return connected;
      }
    }
    return join;
  }

  /** Returns {@code join} with a computed key, if an equality needs one. */
  Pattern.LeftJoin connectOptional(Pattern.LeftJoin join) {
    for (Condition condition : join.conditions()) {
      if (condition instanceof Condition.Computed(_, _, EqualityJoin equality, _, _)
          && equality != null
          && equality.connectOptional(join.left(), join.right(), join.conditions())
              instanceof Pattern.LeftJoin connected
          && findEquatedJoin(join) == null) {
        return connected;
      }
    }
    return join;
  }

  /** Returns the right side with the conditions in it if an equality can use an index, or null. */
  Pattern.@Nullable Join findEquatedJoin(Pattern.LeftJoin join) {
    Pattern right = join.right();
    if (!right.scope().hidden().isEmpty()
        || right.scope().possible().intersects(join.left().scope().possible())) {
      return null;
    }
    List<Pattern> items = right instanceof Pattern.Join inner ? inner.items() : List.of(right);
    List<Condition> conditions = new ArrayList<>(join.conditions());
    conditions.addAll(right instanceof Pattern.Join inner ? inner.conditions() : List.of());
    for (Condition condition : join.conditions()) {
      if (condition instanceof Condition.Computed(Formula formula, _, EqualityJoin equality, _, _)
          && equality != null
          && equality.comparesVariables()
          && conditions.stream().allMatch(Condition::isDeterministic)
          && canUseIndex(items, formula)) {
        return (Pattern.Join) Patterns.createJoin(items, conditions);
      }
    }
    return null;
  }

  private boolean canUseIndex(List<Pattern> items, Formula equality) {
    return items.stream()
        .anyMatch(item ->
            switch (item) {
              case Pattern.Quad quad -> costs.bindsOnlyIdentities(quad, equality.slots());
              case Pattern.Closure path ->
                  SlotSet.of(path.start(), path.end()).intersects(equality.slots());
              default -> false;
            });
  }
}
