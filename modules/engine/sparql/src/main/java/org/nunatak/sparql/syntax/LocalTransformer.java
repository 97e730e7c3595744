package org.nunatak.sparql.syntax;

import org.apache.jena.sparql.algebra.Op;
import org.apache.jena.sparql.algebra.Transform;
import org.apache.jena.sparql.algebra.op.OpAssign;
import org.apache.jena.sparql.algebra.op.OpTable;
import org.apache.jena.sparql.algebra.walker.ApplyTransformVisitor;
import org.apache.jena.sparql.algebra.walker.Walker;
import org.apache.jena.sparql.core.Var;
import org.apache.jena.sparql.core.VarExprList;
import org.apache.jena.sparql.expr.Expr;
import org.apache.jena.sparql.expr.ExprTransform;
import org.apache.jena.sparql.expr.ExprTransformCopy;
import org.nunatak.query.algebra.CompilationDeadline;

/**
 * Transforms the operators and expressions that are outside every SERVICE.
 *
 * <p>Jena's {@code transformSkipService} enters a SERVICE in a sort key or an aggregate, and then
 * takes its pattern for the input of the ORDER BY or grouping.
 */
final class LocalTransformer extends ApplyTransformVisitor {
  private static final Var RESULT = Var.alloc("result");

  private LocalTransformer(Transform operators, ExprTransform expressions) {
    super(operators, expressions, false, null, null);
  }

  static Op transformPattern(Transform operators, Op pattern) {
    return transformPattern(operators, new ExprTransformCopy(), pattern);
  }

  static Op transformPattern(Transform operators, ExprTransform expressions, Op pattern) {
    CompilationDeadline.checkActive();
    return new LocalTransformer(operators, expressions).walkPattern(pattern);
  }

  /** Only a walk of an operator can skip services, and SPARQL 1.1 has no other assign operator. */
  @Override
  protected Expr transform(Expr expression) {
    Op assignment = OpAssign.create(OpTable.unit(), new VarExprList(RESULT, expression));
    return ((OpAssign) walkPattern(assignment)).getVarExprList().getExpr(RESULT);
  }

  private Op walkPattern(Op pattern) {
    return Walker.transformSkipService(pattern, this, null, null);
  }
}
