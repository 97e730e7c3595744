package org.nunatak.query.algebra;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Turns a disjunction on several variables into a union, whose branches can each use an index.
 *
 * <pre>
 * Filter(A, c(?s) || d(?o))  =>  Union(Filter(A, c), Filter(A, d, COALESCE(!c, true)))
 * </pre>
 */
final class DisjunctionExpansion {
  private DisjunctionExpansion() {}

  static @Nullable Pattern rewriteJoin(Pattern.Join join, Symbols symbols) {
    for (Condition condition : join.conditions()) {
      if (condition instanceof Condition.Computed computed
          && !computed.branches().isEmpty()
          && Repeatability.isMovable(join)) {
        List<Condition> otherConditions = new ArrayList<>(join.conditions());
        otherConditions.remove(condition);
        Pattern input = Patterns.createJoin(join.items(), List.of());
        return FilterPushdown.filterPattern(
            Patterns.createUnion(
                computed.branches().stream()
                    .map(branch -> FilterPushdown.filterPattern(input, branch))
                    .toList()),
            otherConditions);
      }
    }
    return null;
  }
}
