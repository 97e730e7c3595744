package org.nunatak.query.algebra;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.jena.sparql.expr.E_Coalesce;
import org.apache.jena.sparql.expr.E_LogicalNot;
import org.apache.jena.sparql.expr.Expr;
import org.apache.jena.sparql.expr.ExprList;
import org.apache.jena.sparql.expr.NodeValue;

/** Finds the parts that an index can evaluate in a disjunction that is no single restriction. */
final class Disjunction {
  private static final int MAX_BRANCH_COUNT = 4;

  private final List<Expr> disjuncts;

  /** For each disjunct, by slot, a conjunct that few values of that slot pass. */
  private final List<Map<Integer, Expr>> selectiveConjuncts = new ArrayList<>();

  Disjunction(Expr expression, RestrictionFinder restrictions) {
    disjuncts = Connectives.listDisjuncts(expression);
    for (Expr disjunct : disjuncts) {
      Map<Integer, Expr> conjunctsBySlot = new LinkedHashMap<>();
      for (Expr conjunct : Connectives.listConjuncts(disjunct)) {
        Restriction restriction = restrictions.findRestriction(conjunct);
        if (restriction != null && (restriction.listsValues() || restriction.text() != null)) {
          conjunctsBySlot.putIfAbsent(restriction.slot(), conjunct);
        }
      }
      selectiveConjuncts.add(conjunctsBySlot);
    }
  }

  /**
   * Returns a necessary condition for each variable that all disjuncts restrict.
   *
   * <pre>
   * (?s = :a && ?o = 1) || (?s = :b && ?o > 2)  implies  ?s = :a || ?s = :b
   * </pre>
   */
  List<Expr> listImpliedConditions() {
    return selectiveConjuncts.getFirst().keySet().stream()
        .filter(slot -> selectiveConjuncts.stream().allMatch(map -> map.containsKey(slot)))
        .map(slot ->
            Connectives.createDisjunction(
                selectiveConjuncts.stream().map(map -> map.get(slot)).toList()))
        .toList();
  }

  /**
   * Returns the conditions of each branch of a {@link DisjunctionExpansion}, or no branch unless
   * each would restrict a variable.
   */
  List<List<Expr>> listBranches() {
    Map<Integer, List<Expr>> disjunctsBySlot = new LinkedHashMap<>();
    for (int index = 0; index < disjuncts.size(); index++) {
      if (selectiveConjuncts.get(index).isEmpty()) {
        return List.of();
      }
      disjunctsBySlot
          .computeIfAbsent(
              selectiveConjuncts.get(index).keySet().iterator().next(), _ -> new ArrayList<>())
          .add(disjuncts.get(index));
    }
    if (disjunctsBySlot.size() == 1 || disjunctsBySlot.size() > MAX_BRANCH_COUNT) {
      return List.of();
    }
    List<List<Expr>> branches = new ArrayList<>();
    List<Expr> exclusions = new ArrayList<>();
    for (List<Expr> group : disjunctsBySlot.values()) {
      Expr condition = Connectives.createDisjunction(group);
      branches.add(new ArrayList<>(exclusions));
      branches.getLast().addFirst(condition);
      exclusions.add(
          new E_Coalesce(new ExprList(List.of(new E_LogicalNot(condition), NodeValue.TRUE))));
    }
    return List.copyOf(branches);
  }
}
