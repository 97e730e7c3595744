package org.nunatak.query.algebra;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BinaryOperator;
import org.apache.jena.sparql.expr.E_LogicalAnd;
import org.apache.jena.sparql.expr.E_LogicalOr;
import org.apache.jena.sparql.expr.Expr;

/** Converts between lists of expressions and their conjunctions and disjunctions. */
public final class Connectives {
  private Connectives() {}

  public static Expr createConjunction(List<Expr> conjuncts) {
    return createTree(conjuncts, E_LogicalAnd::new);
  }

  public static Expr createDisjunction(List<Expr> disjuncts) {
    return createTree(disjuncts, E_LogicalOr::new);
  }

  public static List<Expr> listConjuncts(Expr expression) {
    return collectOperands(expression, E_LogicalAnd.class, new ArrayList<>());
  }

  public static List<Expr> listDisjuncts(Expr expression) {
    return collectOperands(expression, E_LogicalOr.class, new ArrayList<>());
  }

  /** The tree is balanced, which bounds the recursion of its visitors. */
  private static Expr createTree(List<Expr> operands, BinaryOperator<Expr> connective) {
    int half = operands.size() / 2;
    return half == 0
        ? operands.getFirst()
        : connective.apply(
            createTree(operands.subList(0, half), connective),
            createTree(operands.subList(half, operands.size()), connective));
  }

  private static List<Expr> collectOperands(
      Expr expression, Class<? extends Expr> connective, List<Expr> operands) {
    if (connective.isInstance(expression)) {
      for (Expr operand : expression.getFunction().getArgs()) {
        collectOperands(operand, connective, operands);
      }
    } else {
      operands.add(expression);
    }
    return operands;
  }
}
