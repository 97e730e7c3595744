package org.nunatak.sparql.syntax;

import org.apache.jena.sparql.algebra.Op;
import org.apache.jena.sparql.algebra.TransformCopy;
import org.apache.jena.sparql.algebra.op.OpExtend;
import org.apache.jena.sparql.algebra.op.OpFilter;
import org.apache.jena.sparql.core.Var;
import org.apache.jena.sparql.core.VarExprList;
import org.apache.jena.sparql.expr.E_Bound;
import org.apache.jena.sparql.expr.Expr;
import org.apache.jena.sparql.expr.ExprFunctionOp;
import org.apache.jena.sparql.expr.ExprList;
import org.apache.jena.sparql.expr.ExprTransformSubstitute;
import org.apache.jena.sparql.expr.ExprTransformer;
import org.nunatak.expression.Expression;
import org.nunatak.query.algebra.CompilationDeadline;

/**
 * Moves a filter on a BIND below that BIND. The query then keeps computed terms only for the rows
 * that pass, instead of for all.
 *
 * <pre>
 * (filter g(?x) (extend (?x f(?v)) P))  becomes  (extend (?x f(?v)) (filter g(f(?v)) P))
 * </pre>
 */
final class AssignmentInliner extends TransformCopy {
  /** Bounds the growth of a condition that reads its variable several times. */
  private static final int NODE_LIMIT = 64;

  private AssignmentInliner() {}

  static Op inlineAssignments(Op pattern) {
    return LocalTransformer.transformPattern(new AssignmentInliner(), pattern);
  }

  @Override
  public Op transform(OpFilter filter, Op child) {
    return child instanceof OpExtend
        ? lowerConditions(filter.getExprs(), child)
        : super.transform(filter, child);
  }

  private static Op lowerConditions(ExprList conditions, Op pattern) {
    if (conditions.isEmpty()) {
      return pattern;
    }
    if (!(pattern instanceof OpExtend extend) || extend.getVarExprList().size() != 1) {
      return OpFilter.filterDirect(conditions, pattern);
    }
    VarExprList assignment = extend.getVarExprList();
    Var variable = assignment.getVars().getFirst();
    Expr value = assignment.getExpr(variable);
    // Inlining a constant would save no computation.
    boolean isInlinable = !value.isConstant() && Expression.isDeterministic(value);
    ExprList lowered = new ExprList();
    ExprList kept = new ExprList();
    for (Expr condition : conditions) {
      CompilationDeadline.countStep();
      if (isInlinable
          && countNodes(condition) + countNodes(value) <= NODE_LIMIT
          && Expression.isDeterministic(condition)) {
        lowered.add(
            ExprTransformer.transform(new ExprTransformSubstitute(variable, value), condition));
      } else {
        kept.add(condition);
      }
    }
    Op result = OpExtend.create(lowerConditions(lowered, extend.getSubOp()), assignment);
    return kept.isEmpty() ? result : OpFilter.filterDirect(kept, result);
  }

  /** BOUND and EXISTS need a variable rather than its value, so they count as too large. */
  private static int countNodes(Expr expr) {
    if (expr instanceof E_Bound || expr instanceof ExprFunctionOp) {
      return NODE_LIMIT + 1;
    }
    return expr.isFunction()
        ? 1 + expr.getFunction().getArgs().stream().mapToInt(AssignmentInliner::countNodes).sum()
        : 1;
  }
}
