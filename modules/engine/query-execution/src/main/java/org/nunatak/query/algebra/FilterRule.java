package org.nunatak.query.algebra;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A rewrite of a filter and the operator below it that is never slower. */
@FunctionalInterface
interface FilterRule {
  List<FilterRule> RULES =
      List.of(
          NegationByFailure::rewriteFilter,
          RequiredOptional::rewriteFilter,
          RenamedFilter::rewriteFilter);

  /**
   * Returns a pattern with the solutions of {@code input} that pass the deterministic {@code
   * condition}, or null if the rule does not apply.
   */
  @Nullable Pattern rewriteFilter(Pattern input, Condition.Computed condition);
}
