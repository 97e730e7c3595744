package org.nunatak.query.algebra;

import java.util.IdentityHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A rewrite of a join that can also be slower, so the planner compares both forms. */
@FunctionalInterface
interface JoinAlternative {
  /**
   * Returns a pattern with the solutions that {@code join} has if it is evaluated alone, or null if
   * the rule does not apply.
   */
  @Nullable Pattern rewriteJoin(Pattern.Join join, Symbols symbols);

  /** Returns the result of the first rule that applies to each join of {@code pattern}. */
  static IdentityHashMap<Pattern.Join, Pattern> findAlternatives(Pattern pattern, Symbols symbols) {
    List<JoinAlternative> rules =
        List.of(PathSeeding::rewriteJoin, DisjunctionExpansion::rewriteJoin);
    IdentityHashMap<Pattern.Join, Pattern> alternatives = new IdentityHashMap<>(0);
    Patterns.visitPatterns(
        pattern,
        visited -> {
          if (visited instanceof Pattern.Join join && !join.conditions().isEmpty()) {
            for (JoinAlternative rule : rules) {
              alternatives.computeIfAbsent(join, _ -> rule.rewriteJoin(join, symbols));
            }
          }
        });
    return alternatives;
  }
}
