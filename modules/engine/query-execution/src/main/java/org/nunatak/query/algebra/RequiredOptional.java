package org.nunatak.query.algebra;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Makes an OPTIONAL a join if a filter drops every row without a match.
 *
 * <pre>
 * Filter(LeftJoin(A, B, c), ?b = 1)  =>  Filter(Join(A, B), c, ?b = 1)
 * </pre>
 */
final class RequiredOptional {
  private RequiredOptional() {}

  static @Nullable Pattern rewriteFilter(Pattern input, Condition.Computed condition) {
    if (!(input instanceof Pattern.LeftJoin join)
        || !condition
            .requiredSlots()
            .subtract(join.left().scope().possible())
            .intersects(join.right().scope().possible())
        || !Repeatability.isMovable(join)) {
      return null;
    }
    List<Condition> conditions = new ArrayList<>(join.conditions());
    conditions.add(condition);
    return FilterPushdown.filterPattern(
        JoinFlattening.joinPatterns(join.left(), join.right()), conditions);
  }
}
