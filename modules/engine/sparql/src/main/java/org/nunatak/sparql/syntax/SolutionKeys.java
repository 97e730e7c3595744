package org.nunatak.sparql.syntax;

import java.util.List;
import org.apache.jena.sparql.algebra.Op;
import org.apache.jena.sparql.algebra.TransformCopy;
import org.apache.jena.sparql.algebra.op.OpExtend;
import org.apache.jena.sparql.core.Var;
import org.apache.jena.sparql.core.VarExprList;
import org.apache.jena.sparql.expr.E_BNode;
import org.apache.jena.sparql.expr.E_Function;
import org.apache.jena.sparql.expr.Expr;
import org.apache.jena.sparql.expr.ExprFunction1;
import org.apache.jena.sparql.expr.ExprList;
import org.apache.jena.sparql.expr.ExprTransformCopy;
import org.apache.jena.sparql.expr.ExprTransformer;
import org.apache.jena.sparql.expr.ExprVar;
import org.jspecify.annotations.Nullable;
import org.nunatak.expression.Expression;

/**
 * Makes BNODE(name) return one node per name and solution across adjacent assignments.
 *
 * <pre>
 * (extend (?b BNODE(?n)) (extend (?a BNODE(?m)) P))
 * (extend (?b scoped(?n ?key)) (extend (?a scoped(?m ?key)) (extend (?key BNODE()) P)))
 * </pre>
 */
final class SolutionKeys extends TransformCopy {
  private static final String KEY_PREFIX = ".solution";

  private int keyCount;

  private SolutionKeys() {}

  static Op compilePattern(Op pattern) {
    SolutionKeys transform = new SolutionKeys();
    Op rewritten = LocalTransformer.transformPattern(transform, pattern);
    return transform.keyCount == 0 ? pattern : rewritten;
  }

  @Override
  public Op transform(OpExtend extend, Op child) {
    if (extend.getVarExprList().getExprs().values().stream()
        .allMatch(Expression::isDeterministic)) {
      return super.transform(extend, child);
    }
    Var existingKey = findKey(child);
    Var key = existingKey != null ? existingKey : Var.alloc(KEY_PREFIX + keyCount);
    VarExprList assignments = new VarExprList();
    extend
        .getVarExprList()
        .forEachVarExpr((variable, expr) -> assignments.add(variable, scopeCalls(expr, key)));
    if (assignments.equals(extend.getVarExprList())) {
      return super.transform(extend, child);
    }
    keyCount++;
    return OpExtend.create(
        existingKey != null ? child : OpExtend.create(child, key, E_BNode.create()), assignments);
  }

  private static @Nullable Var findKey(Op pattern) {
    for (Op op = pattern; op instanceof OpExtend extend; op = extend.getSubOp()) {
      Var variable = extend.getVarExprList().getVars().getFirst();
      if (variable.getName().startsWith(KEY_PREFIX)) {
        return variable;
      }
    }
    return null;
  }

  private static Expr scopeCalls(Expr expr, Var key) {
    return ExprTransformer.transform(
        new ExprTransformCopy() {
          @Override
          public Expr transform(ExprFunction1 function, Expr argument) {
            return Expression.isBlankNodeCall(function)
                ? new E_Function(
                    Expression.SCOPED_BLANK_NODE_IRI,
                    new ExprList(List.of(argument, new ExprVar(key))))
                : super.transform(function, argument);
          }
        },
        expr);
  }
}
