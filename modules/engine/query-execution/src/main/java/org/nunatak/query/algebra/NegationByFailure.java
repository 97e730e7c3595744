package org.nunatak.query.algebra;

import java.util.List;
import org.apache.jena.sparql.expr.E_Bound;
import org.apache.jena.sparql.expr.E_LogicalNot;
import org.jspecify.annotations.Nullable;

/**
 * Recognizes the negation of SPARQL 1.0, so that the first match ends the search for each row. The
 * test of BOUND stays, because an enclosing EXISTS can substitute its variable.
 *
 * <pre>
 * Filter(LeftJoin(A, B, c), !BOUND(b))  =>  Filter(A, NOT EXISTS { Filter(B, c) }, !BOUND(b))
 * </pre>
 */
final class NegationByFailure {
  private NegationByFailure() {}

  static @Nullable Pattern rewriteFilter(Pattern input, Condition.Computed condition) {
    if (!(input instanceof Pattern.LeftJoin join)
        || !selectsUnmatchedRows(condition.formula(), join)) {
      return null;
    }
    Pattern matches = FilterPushdown.filterPattern(join.right(), join.conditions());
    PatternTest test = new PatternTest(matches, matches.scope().mentioned(), null, Operands.NONE);
    return FilterPushdown.filterPattern(
        join.left(), List.of(new Condition.Existence(test, true), condition));
  }

  private static boolean selectsUnmatchedRows(Formula formula, Pattern.LeftJoin join) {
    Scope right = join.right().scope();
    return formula.source() instanceof E_LogicalNot not
        && not.getArg() instanceof E_Bound
        && formula.slots().intersects(right.certain().subtract(join.left().scope().possible()))
        && right.sensitive().isEmpty()
        && isBasicPattern(join.right())
        && join.conditions().stream().allMatch(Condition::isDeterministic);
  }

  private static boolean isBasicPattern(Pattern pattern) {
    return pattern instanceof Pattern.Quad
        || (pattern instanceof Pattern.Join join
            && join.items().stream().allMatch(NegationByFailure::isBasicPattern)
            && join.conditions().stream().allMatch(Condition::isDeterministic));
  }
}
