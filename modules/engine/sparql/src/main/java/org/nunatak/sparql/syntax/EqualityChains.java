package org.nunatak.sparql.syntax;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.jena.sparql.algebra.Op;
import org.apache.jena.sparql.algebra.TransformCopy;
import org.apache.jena.sparql.expr.E_Equals;
import org.apache.jena.sparql.expr.E_LogicalAnd;
import org.apache.jena.sparql.expr.E_LogicalOr;
import org.apache.jena.sparql.expr.E_NotEquals;
import org.apache.jena.sparql.expr.E_NotOneOf;
import org.apache.jena.sparql.expr.E_OneOf;
import org.apache.jena.sparql.expr.E_OneOfBase;
import org.apache.jena.sparql.expr.Expr;
import org.apache.jena.sparql.expr.ExprFunction2;
import org.apache.jena.sparql.expr.ExprList;
import org.apache.jena.sparql.expr.ExprTransformCopy;
import org.jspecify.annotations.Nullable;
import org.nunatak.expression.ArgumentGroups;
import org.nunatak.expression.Expression;
import org.nunatak.query.algebra.Connectives;

/**
 * Turns the comparisons of one operand with constants in a balanced chain into IN or NOT IN, which
 * SPARQL defines as such chains and which take constant time per row.
 *
 * <pre>
 * ?x = 1 || ?x = 2 || ?y || ?x = 3 || ?x = 4     becomes  ?x IN (1, 2, 3, 4) || ?y
 * ?x != 1 && ?x != 2 && ?x != 3 && ?x != 4       becomes  ?x NOT IN (1, 2, 3, 4)
 * </pre>
 */
final class EqualityChains extends ExprTransformCopy {
  private static final int MIN_MEMBER_COUNT = 4;

  private record Membership(Expr operand, List<Expr> members) {}

  private EqualityChains() {}

  static Op mergeChains(Op pattern) {
    return LocalTransformer.transformPattern(new TransformCopy(), new EqualityChains(), pattern);
  }

  @Override
  public Expr transform(ExprFunction2 function, Expr left, Expr right) {
    Expr chain = super.transform(function, left, right);
    boolean isOr = function instanceof E_LogicalOr;
    if (!isOr && !(function instanceof E_LogicalAnd)) {
      return chain;
    }
    List<Expr> links = isOr ? Connectives.listDisjuncts(chain) : Connectives.listConjuncts(chain);
    Map<Expr, List<Expr>> membersByOperand = new LinkedHashMap<>();
    for (Expr link : links) {
      Membership membership = findMembership(link, isOr);
      if (membership != null) {
        membersByOperand
            .computeIfAbsent(membership.operand, _ -> new ArrayList<>())
            .addAll(membership.members);
      }
    }
    membersByOperand.values().removeIf(members -> members.size() < MIN_MEMBER_COUNT);
    membersByOperand.replaceAll((_, members) -> ArgumentGroups.groupArguments(members));
    List<Expr> merged = new ArrayList<>();
    membersByOperand.forEach((operand, members) ->
        merged.add(
            isOr
                ? new E_OneOf(operand, new ExprList(members))
                : new E_NotOneOf(operand, new ExprList(members))));
    for (Expr link : links) {
      Membership membership = findMembership(link, isOr);
      if (membership == null || !membersByOperand.containsKey(membership.operand)) {
        merged.add(link);
      }
    }
    if (merged.size() == links.size()) {
      return chain;
    }
    return isOr ? Connectives.createDisjunction(merged) : Connectives.createConjunction(merged);
  }

  private static @Nullable Membership findMembership(Expr link, boolean isOr) {
    Membership membership = null;
    if (isOr ? link instanceof E_OneOf : link instanceof E_NotOneOf) {
      E_OneOfBase list = (E_OneOfBase) link;
      membership = new Membership(list.getLHS(), list.getRHS().getList());
    } else if (isOr ? link instanceof E_Equals : link instanceof E_NotEquals) {
      ExprFunction2 comparison = (ExprFunction2) link;
      if (comparison.getArg2().isConstant()) {
        membership = new Membership(comparison.getArg1(), List.of(comparison.getArg2()));
      } else if (comparison.getArg1().isConstant()) {
        membership = new Membership(comparison.getArg2(), List.of(comparison.getArg1()));
      }
    }
    return membership != null && Expression.isDeterministic(membership.operand) ? membership : null;
  }
}
