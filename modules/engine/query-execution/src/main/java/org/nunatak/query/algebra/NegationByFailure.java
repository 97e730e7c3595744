package org.nunatak.query.algebra;

import java.util.List;
import org.apache.jena.sparql.expr.E_Bound;
import org.apache.jena.sparql.expr.E_LogicalNot;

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

  /**
   * Returns whether {@code condition} keeps exactly the left rows of {@code join} without a match.
   */
  static boolean selectsUnmatchedRows(Condition condition, Pattern.LeftJoin join) {
    Scope right = join.right().scope();
    return condition instanceof Condition.Computed(Formula formula, _, _)
        && formula.source() instanceof E_LogicalNot not
        && not.getArg() instanceof E_Bound
        && formula.slots().intersects(right.certain().subtract(join.left().scope().possible()))
        && right.sensitive().isEmpty()
        && isBasicPattern(join.right())
        && join.conditions().stream().allMatch(Condition::isDeterministic);
  }

  static Pattern rewriteJoin(Pattern.LeftJoin join, Condition condition) {
    Pattern matches = FilterPushdown.filterPattern(join.right(), join.conditions());
    PatternTest test = new PatternTest(matches, matches.scope().mentioned(), null, Operands.NONE);
    return FilterPushdown.filterPattern(
        join.left(), List.of(new Condition.Existence(test, true), condition));
  }

  private static boolean isBasicPattern(Pattern pattern) {
    return pattern instanceof Pattern.Quad
        || (pattern instanceof Pattern.Join join
            && join.items().stream().allMatch(NegationByFailure::isBasicPattern)
            && join.conditions().stream().allMatch(Condition::isDeterministic));
  }
}
