package org.nunatak.sparql.syntax;

import java.util.IdentityHashMap;
import java.util.function.BinaryOperator;
import org.apache.jena.sparql.algebra.Op;
import org.apache.jena.sparql.algebra.TransformCopy;
import org.apache.jena.sparql.algebra.op.OpUnion;
import org.apache.jena.sparql.expr.E_LogicalAnd;
import org.apache.jena.sparql.expr.E_LogicalOr;
import org.apache.jena.sparql.expr.Expr;
import org.apache.jena.sparql.expr.ExprFunction2;
import org.apache.jena.sparql.expr.ExprTransformCopy;

/**
 * Regroups chains of UNION, {@code ||} and {@code &&}, which are associative, so that their depth
 * is logarithmic. Generated queries have thousands of operands, and every later pass recurses.
 *
 * <pre>
 * (((a || b) || c) || d)  becomes  ((a || b) || (c || d))
 * </pre>
 */
final class ChainBalancer extends TransformCopy {
  /** An operator application that this class built, with the number of operands below it. */
  private record Link<T>(T left, T right, int operandCount) {}

  /** The applications of one operator. */
  private static final class Chain<T> {
    private final IdentityHashMap<T, Link<T>> links = new IdentityHashMap<>();
    private final BinaryOperator<T> operator;

    Chain(BinaryOperator<T> operator) {
      this.operator = operator;
    }

    /** Like a binary counter, it first merges {@code right} with trailing groups of its size. */
    T appendOperand(T left, T right) {
      Link<T> last = links.get(left);
      return last != null
              && countOperands(last.right) <= countOperands(right)
              && countOperands(last.left) > countOperands(last.right)
          ? appendOperand(last.left, createLink(last.right, right))
          : createLink(left, right);
    }

    private T createLink(T left, T right) {
      T application = operator.apply(left, right);
      links.put(application, new Link<>(left, right, countOperands(left) + countOperands(right)));
      return application;
    }

    private int countOperands(T operand) {
      Link<T> link = links.get(operand);
      return link == null ? 1 : link.operandCount;
    }
  }

  private final Chain<Op> unions = new Chain<>(OpUnion::new);
  private final Chain<Expr> disjunctions = new Chain<>(E_LogicalOr::new);
  private final Chain<Expr> conjunctions = new Chain<>(E_LogicalAnd::new);

  private ChainBalancer() {}

  static Op balanceChains(Op pattern) {
    ChainBalancer balancer = new ChainBalancer();
    return LocalTransformer.transformPattern(balancer, balancer.new ExpressionBalancer(), pattern);
  }

  @Override
  public Op transform(OpUnion union, Op left, Op right) {
    return unions.appendOperand(left, right);
  }

  private final class ExpressionBalancer extends ExprTransformCopy {
    @Override
    public Expr transform(ExprFunction2 function, Expr left, Expr right) {
      return switch (function) {
        case E_LogicalOr _ -> disjunctions.appendOperand(left, right);
        case E_LogicalAnd _ -> conjunctions.appendOperand(left, right);
        default -> super.transform(function, left, right);
      };
    }
  }
}
