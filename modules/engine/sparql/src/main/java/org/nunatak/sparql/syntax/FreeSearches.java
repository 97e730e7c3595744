package org.nunatak.sparql.syntax;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.apache.jena.graph.Triple;
import org.apache.jena.sparql.algebra.Op;
import org.apache.jena.sparql.algebra.OpVars;
import org.apache.jena.sparql.algebra.op.OpBGP;
import org.apache.jena.sparql.algebra.op.OpExtend;
import org.apache.jena.sparql.algebra.op.OpGraph;
import org.apache.jena.sparql.algebra.op.OpGroup;
import org.apache.jena.sparql.algebra.op.OpJoin;
import org.apache.jena.sparql.algebra.op.OpLeftJoin;
import org.apache.jena.sparql.algebra.op.OpService;
import org.apache.jena.sparql.algebra.op.OpSlice;
import org.apache.jena.sparql.algebra.op.OpTable;
import org.apache.jena.sparql.algebra.op.OpUnion;
import org.apache.jena.sparql.core.BasicPattern;
import org.apache.jena.sparql.core.Var;
import org.apache.jena.sparql.expr.ExprVar;

/**
 * Finds and replaces free searches, and finds the patterns that compute their subjects. A free
 * search is a {@code bif:contains} whose subject is the object of no adjacent triple.
 */
final class FreeSearches {
  private FreeSearches() {}

  /** Returns whether a value from outside {@code pattern} applies to one of its free searches. */
  static boolean hasFreeSearch(Op pattern, Var variable) {
    return pattern instanceof OpBGP bgp
        ? !listFreeSearches(bgp, variable).isEmpty()
        : acceptsOuterValues(pattern)
            && Operators.listSources(pattern, variable).stream()
                .anyMatch(source -> hasFreeSearch(source, variable))
            && !isAlwaysStored(pattern, variable);
  }

  /** GRAPH asks which strings a graph has, and LIMIT and OFFSET count solutions before a join. */
  static boolean acceptsOuterValues(Op pattern) {
    return !(pattern instanceof OpGraph || pattern instanceof OpSlice);
  }

  /** Returns whether {@code pattern} can bind {@code variable} to a term that is not stored. */
  static boolean isComputed(Op pattern, Var variable) {
    return (assignsVariable(pattern, variable)
            || Operators.listSources(pattern, variable).stream()
                .anyMatch(source -> isComputed(source, variable)))
        && !isAlwaysStored(pattern, variable);
  }

  /** Returns whether the root of {@code pattern} gives {@code variable} its value. */
  static boolean assignsVariable(Op pattern, Var variable) {
    return switch (pattern) {
      case OpExtend extend -> extend.getVarExprList().contains(variable);
      case OpGroup group -> group.getGroupVars().hasExpr(variable);
      case OpTable _, OpService _ -> OpVars.visibleVars(pattern).contains(variable);
      default -> false;
    };
  }

  /** Returns whether {@code variable} is the object of a statement in every solution. */
  private static boolean isAlwaysStored(Op pattern, Var variable) {
    List<Op> sources = Operators.listSources(pattern, variable);
    return switch (pattern) {
      case OpBGP bgp ->
          bgp.getPattern().getList().stream()
              .anyMatch(triple -> triple.getObject().equals(variable));
      case OpExtend extend when extend.getVarExprList().getExpr(variable) instanceof ExprVar from ->
          isAlwaysStored(extend.getSubOp(), from.asVar());
      case OpUnion _ -> sources.stream().allMatch(source -> isAlwaysStored(source, variable));
      case OpLeftJoin join -> isAlwaysStored(join.getLeft(), variable);
      default -> sources.stream().anyMatch(source -> isAlwaysStored(source, variable));
    };
  }

  static List<Triple> listFreeSearches(OpBGP bgp, Var variable) {
    return isAlwaysStored(bgp, variable)
        ? List.of()
        : bgp.getPattern().getList().stream()
            .filter(TextSearchRewriter::isContainsSearch)
            .filter(search -> search.getSubject().equals(variable))
            .toList();
  }

  static Op replaceSearches(OpBGP bgp, Var variable, Function<Triple, Op> replacement) {
    List<Triple> searches = listFreeSearches(bgp, variable);
    return searches.stream()
        .map(replacement)
        .reduce(removeTriples(bgp, searches), OpJoin::createReduce);
  }

  static Op removeTriples(OpBGP bgp, List<Triple> removedTriples) {
    if (removedTriples.isEmpty()) {
      return bgp;
    }
    List<Triple> triples = new ArrayList<>(bgp.getPattern().getList());
    triples.removeAll(removedTriples);
    return triples.isEmpty() ? OpTable.unit() : new OpBGP(BasicPattern.wrap(triples));
  }

  static Op createPattern(Triple search) {
    return new OpBGP(BasicPattern.wrap(List.of(search)));
  }
}
