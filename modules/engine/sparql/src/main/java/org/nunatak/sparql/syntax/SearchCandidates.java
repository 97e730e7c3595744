package org.nunatak.sparql.syntax;

import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.apache.jena.graph.Triple;
import org.apache.jena.sparql.algebra.Op;
import org.apache.jena.sparql.algebra.op.OpBGP;
import org.apache.jena.sparql.algebra.op.OpDistinct;
import org.apache.jena.sparql.algebra.op.OpFilter;
import org.apache.jena.sparql.algebra.op.OpGraph;
import org.apache.jena.sparql.algebra.op.OpProject;
import org.apache.jena.sparql.algebra.op.OpUnion;
import org.apache.jena.sparql.core.Var;
import org.apache.jena.sparql.expr.ExprList;
import org.nunatak.query.algebra.MentionedVariables;
import org.nunatak.query.algebra.Repeatability;

/**
 * Makes free searches enumerate the strings that another pattern computes, as if they were stored.
 * That pattern is then evaluated once more for each search.
 *
 * <pre>
 * ?t bif:contains "a"  =>
 * SELECT DISTINCT ?t { { ?t bif:contains "a" } UNION { source FILTER(matches(?t, "a")) } }
 * </pre>
 */
final class SearchCandidates {
  private final Var variable;
  private final Set<Var> outerVariables;
  private final Op candidates;

  /**
   * Refuses a {@code source} whose values of {@code variable} no subquery can reproduce.
   *
   * @param outerVariables those that an enclosing EXISTS substitutes, except in subqueries
   */
  SearchCandidates(Op source, Var variable, Set<Var> outerVariables) {
    this.variable = variable;
    this.outerVariables = outerVariables;
    candidates = selectCandidates(source);
  }

  Op extendSearches(Op pattern) {
    if (pattern instanceof OpBGP bgp) {
      return FreeSearches.replaceSearches(bgp, variable, this::extendSearch);
    }
    return FreeSearches.acceptsOuterValues(pattern)
            && !Operators.listSources(pattern, variable).isEmpty()
        ? ContainsScopes.resolveExists(Operators.mapInputs(pattern, this::extendSearches), variable)
        : pattern;
  }

  private Op extendSearch(Triple search) {
    ExprList condition = new ExprList(TextSearchRewriter.createContainsCondition(search));
    Op matches =
        new OpUnion(
            FreeSearches.createPattern(search), OpFilter.filterDirect(condition, candidates));
    return OpDistinct.create(new OpProject(matches, List.of(variable)));
  }

  /** Returns a pattern that binds the variable to at least each value that {@code source} has. */
  private Op selectCandidates(Op source) {
    Set<Var> mentionedVariables = new HashSet<>();
    MentionedVariables.collectVariables(source, mentionedVariables);
    if (Repeatability.isRepeatable(source)
        && Collections.disjoint(mentionedVariables, outerVariables)) {
      return source;
    }
    if (FreeSearches.assignsVariable(source, variable)) {
      throw ContainsScopes.createError(
          variable,
          "its value depends on a random function, LIMIT, the order of rows or the outer solution"
              + " of an EXISTS");
    }
    Op inputCandidates =
        Operators.listSources(source, variable).stream()
            .filter(input -> FreeSearches.isComputed(input, variable))
            .map(this::selectCandidates)
            .reduce(OpUnion::new)
            .orElseThrow();
    return source instanceof OpGraph graph ? graph.copy(inputCandidates) : inputCandidates;
  }
}
