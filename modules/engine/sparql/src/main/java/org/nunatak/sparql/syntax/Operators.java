package org.nunatak.sparql.syntax;

import java.util.List;
import java.util.function.UnaryOperator;
import org.apache.jena.query.SortCondition;
import org.apache.jena.sparql.algebra.Op;
import org.apache.jena.sparql.algebra.op.Op1;
import org.apache.jena.sparql.algebra.op.Op2;
import org.apache.jena.sparql.algebra.op.OpExtend;
import org.apache.jena.sparql.algebra.op.OpFilter;
import org.apache.jena.sparql.algebra.op.OpGroup;
import org.apache.jena.sparql.algebra.op.OpLeftJoin;
import org.apache.jena.sparql.algebra.op.OpMinus;
import org.apache.jena.sparql.algebra.op.OpN;
import org.apache.jena.sparql.algebra.op.OpOrder;
import org.apache.jena.sparql.algebra.op.OpProject;
import org.apache.jena.sparql.algebra.op.OpService;
import org.apache.jena.sparql.core.Var;
import org.apache.jena.sparql.core.VarExprList;
import org.apache.jena.sparql.expr.Expr;
import org.apache.jena.sparql.expr.ExprAggregator;
import org.apache.jena.sparql.expr.ExprFunction;
import org.apache.jena.sparql.expr.ExprFunctionOp;
import org.apache.jena.sparql.expr.ExprList;
import org.nunatak.expression.Calls;
import org.nunatak.query.algebra.CompilationDeadline;

/**
 * Reads and rewrites one level of the algebra, for rewrites that depend on the scope of a variable.
 * Jena's transforms work bottom-up, and do not pass a scope. A SERVICE counts as a leaf.
 */
final class Operators {
  private Operators() {}

  static List<Op> listInputs(Op op) {
    CompilationDeadline.countStep();
    return switch (op) {
      case OpService _ -> List.of();
      case Op1 unary -> List.of(unary.getSubOp());
      case Op2 binary -> List.of(binary.getLeft(), binary.getRight());
      case OpN operator -> operator.getElements();
      default -> List.of();
    };
  }

  /** Returns the inputs whose bindings of {@code variable} can reach the output of {@code op}. */
  static List<Op> listSources(Op op, Var variable) {
    return switch (op) {
      case OpProject project when !project.getVars().contains(variable) -> List.of();
      case OpGroup group when !group.getGroupVars().contains(variable) -> List.of();
      case OpMinus minus -> List.of(minus.getLeft());
      default -> listInputs(op);
    };
  }

  static Op mapInputs(Op op, UnaryOperator<Op> rewrite) {
    List<Op> inputs = listInputs(op).stream().map(rewrite).toList();
    return switch (op) {
      case OpService _ -> op;
      case Op1 unary -> unary.copy(inputs.getFirst());
      case Op2 binary -> binary.copy(inputs.getFirst(), inputs.getLast());
      case OpN operator -> operator.copy(inputs);
      default -> op;
    };
  }

  /** {@code op} must be a unary or binary operator. */
  static Op replaceFirstInput(Op op, Op input) {
    return op instanceof Op2 binary
        ? binary.copy(input, binary.getRight())
        : ((Op1) op).copy(input);
  }

  /** Rewrites the expressions of {@code op} itself, not those of its inputs. */
  static Op mapExpressions(Op op, UnaryOperator<Expr> rewrite) {
    return switch (op) {
      case OpFilter filter ->
          OpFilter.filterDirect(mapList(filter.getExprs(), rewrite), filter.getSubOp());
      case OpExtend extend ->
          OpExtend.create(extend.getSubOp(), mapAssignments(extend.getVarExprList(), rewrite));
      case OpLeftJoin join when join.getExprs() != null ->
          OpLeftJoin.createLeftJoin(
              join.getLeft(), join.getRight(), mapList(join.getExprs(), rewrite));
      case OpOrder order ->
          new OpOrder(
              order.getSubOp(),
              order.getConditions().stream()
                  .map(key -> new SortCondition(rewrite.apply(key.expression), key.direction))
                  .toList());
      case OpGroup group ->
          OpGroup.create(
              group.getSubOp(),
              mapAssignments(group.getGroupVars(), rewrite),
              group.getAggregators().stream().map(call -> mapAggregate(call, rewrite)).toList());
      default -> op;
    };
  }

  /** Rewrites the pattern of each outermost EXISTS in {@code expression}. */
  static Expr mapExistsPatterns(Expr expression, UnaryOperator<Op> rewrite) {
    CompilationDeadline.countStep();
    return switch (expression) {
      case ExprFunctionOp test -> test.copy(new ExprList(), rewrite.apply(test.getGraphPattern()));
      case ExprFunction call ->
          Calls.replaceArguments(
              call,
              call.getArgs().stream().map(operand -> mapExistsPatterns(operand, rewrite)).toList());
      default -> expression;
    };
  }

  static ExprAggregator mapAggregate(ExprAggregator call, UnaryOperator<Expr> rewrite) {
    ExprList arguments = call.getAggregator().getExprList();
    return arguments == null || arguments.isEmpty()
        ? call
        : new ExprAggregator(call.getVar(), call.getAggregator().copy(mapList(arguments, rewrite)));
  }

  private static ExprList mapList(ExprList expressions, UnaryOperator<Expr> rewrite) {
    ExprList result = new ExprList();
    expressions.forEach(expression -> result.add(rewrite.apply(expression)));
    return result;
  }

  private static VarExprList mapAssignments(VarExprList assignments, UnaryOperator<Expr> rewrite) {
    VarExprList result = new VarExprList();
    for (Var variable : assignments.getVars()) {
      if (assignments.hasExpr(variable)) {
        result.add(variable, rewrite.apply(assignments.getExpr(variable)));
      } else {
        result.add(variable);
      }
    }
    return result;
  }
}
