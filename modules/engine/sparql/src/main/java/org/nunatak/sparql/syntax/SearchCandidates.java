package org.nunatak.sparql.syntax;

import java.util.List;
import org.apache.jena.graph.Triple;
import org.apache.jena.sparql.algebra.Op;
import org.apache.jena.sparql.algebra.op.OpBGP;
import org.apache.jena.sparql.algebra.op.OpDistinct;
import org.apache.jena.sparql.algebra.op.OpFilter;
import org.apache.jena.sparql.algebra.op.OpProject;
import org.apache.jena.sparql.algebra.op.OpUnion;
import org.apache.jena.sparql.core.Var;
import org.apache.jena.sparql.expr.ExprList;

/**
 * Makes free searches enumerate the strings that another pattern computes, as if they were stored.
 *
 * <pre>
 * ?t bif:contains "a"  =>
 * SELECT DISTINCT ?t { { ?t bif:contains "a" } UNION { candidates FILTER(matches(?t, "a")) } }
 * </pre>
 */
final class SearchCandidates {
  private final Var variable;
  private final Op candidates;

  /** {@code candidates} binds {@code variable} to the computed strings. */
  SearchCandidates(Var variable, Op candidates) {
    this.variable = variable;
    this.candidates = candidates;
  }

  Op extendSearches(Op pattern) {
    if (pattern instanceof OpBGP bgp) {
      return FreeSearches.replaceSearches(bgp, variable, this::extendSearch);
    }
    return isExtensible(pattern)
        ? ContainsScopes.resolveExists(Operators.mapInputs(pattern, this::extendSearches), variable)
        : pattern;
  }

  /** Returns whether the searches in the inputs of {@code pattern} receive the candidates. */
  private boolean isExtensible(Op pattern) {
    return FreeSearches.acceptsOuterValues(pattern)
        && !Operators.listSources(pattern, variable).isEmpty();
  }

  private Op extendSearch(Triple search) {
    ExprList condition = new ExprList(TextSearchRewriter.createContainsCondition(search));
    Op matches =
        new OpUnion(
            FreeSearches.createPattern(search), OpFilter.filterDirect(condition, candidates));
    return OpDistinct.create(new OpProject(matches, List.of(variable)));
  }
}
