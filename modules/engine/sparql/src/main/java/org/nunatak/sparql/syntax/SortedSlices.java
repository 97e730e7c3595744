package org.nunatak.sparql.syntax;

import java.util.List;
import org.apache.jena.query.SortCondition;
import org.apache.jena.sparql.algebra.Op;
import org.apache.jena.sparql.algebra.TransformCopy;
import org.apache.jena.sparql.algebra.op.OpDistinct;
import org.apache.jena.sparql.algebra.op.OpOrder;
import org.apache.jena.sparql.algebra.op.OpProject;
import org.apache.jena.sparql.algebra.op.OpSlice;
import org.apache.jena.sparql.core.Var;
import org.apache.jena.sparql.expr.Expr;

/**
 * Removes the LIMIT and OFFSET of each subquery that sorts on all its variables. Only equal rows
 * tie in that order, so such a subquery is repeatable if its input is.
 */
final class SortedSlices extends TransformCopy {
  private SortedSlices() {}

  static Op removeSlices(Op pattern) {
    return LocalTransformer.transformPattern(new SortedSlices(), pattern);
  }

  @Override
  public Op transform(OpSlice slice, Op input) {
    // The labels of the blank nodes from a SERVICE, and so their order, can differ between calls.
    return hasTotalOrder(input) && PatternPruner.listServices(input).isEmpty()
        ? input
        : super.transform(slice, input);
  }

  private static boolean hasTotalOrder(Op pattern) {
    return switch (pattern) {
      case OpDistinct distinct -> hasTotalOrder(distinct.getSubOp());
      case OpProject project when project.getSubOp() instanceof OpOrder order ->
          listKeyVariables(order).containsAll(project.getVars());
      default -> false;
    };
  }

  private static List<Var> listKeyVariables(OpOrder order) {
    return order.getConditions().stream()
        .map(SortCondition::getExpression)
        .filter(Expr::isVariable)
        .map(Expr::asVar)
        .toList();
  }
}
