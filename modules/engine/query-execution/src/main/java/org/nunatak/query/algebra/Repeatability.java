package org.nunatak.query.algebra;

import java.util.List;
import org.apache.jena.sparql.algebra.Op;
import org.apache.jena.sparql.algebra.OpVisitorBase;
import org.apache.jena.sparql.algebra.op.OpGroup;
import org.apache.jena.sparql.algebra.op.OpOrder;
import org.apache.jena.sparql.algebra.op.OpService;
import org.apache.jena.sparql.algebra.op.OpSlice;
import org.apache.jena.sparql.algebra.walker.Walker;
import org.apache.jena.sparql.expr.Expr;
import org.apache.jena.sparql.expr.ExprAggregator;
import org.apache.jena.sparql.expr.ExprFunction0;
import org.apache.jena.sparql.expr.ExprFunction1;
import org.apache.jena.sparql.expr.ExprList;
import org.apache.jena.sparql.expr.ExprVisitor;
import org.apache.jena.sparql.expr.ExprVisitorBase;
import org.apache.jena.sparql.expr.aggregate.AggCustom;
import org.apache.jena.sparql.expr.aggregate.Aggregator;
import org.jspecify.annotations.Nullable;
import org.nunatak.expression.Aggregate;
import org.nunatak.expression.Expression;

/**
 * Decides which operators give the same solutions each time that they run on the same input.
 *
 * <p>Every other operator must contribute one result to a query, however many rows, batches or
 * nodes it is joined with. The planner therefore evaluates it alone into a hash table, or once per
 * endpoint, graph or outer row of an EXISTS if it depends on those. For a grouping, it keeps the
 * first aggregates of each group. The stage planner lets only one node produce each of its
 * solutions.
 */
public final class Repeatability {
  private Repeatability() {}

  /** Returns whether the root of {@code pattern} is repeatable, given repeatable inputs. */
  public static boolean hasRepeatableRoot(Pattern pattern) {
    // The input of this operator runs once per graph, and so cannot have a hash table of its own.
    return pattern instanceof Pattern.PerGraph
        ? isRepeatable(pattern)
        : isOperatorRepeatable(pattern);
  }

  /** Returns whether every operator in {@code pattern} is repeatable. */
  public static boolean isRepeatable(Pattern pattern) {
    return !Patterns.containsPattern(pattern, inner -> !isOperatorRepeatable(inner));
  }

  /**
   * Returns whether a rewrite may reorder or omit {@code pattern}: it is repeatable, and sorts
   * nothing, calls no endpoint and fills or reads no spool.
   */
  static boolean isMovable(Pattern pattern) {
    return !Patterns.containsPattern(
        pattern,
        inner ->
            !isOperatorRepeatable(inner)
                || inner instanceof Pattern.Slice
                || inner instanceof Pattern.Service
                || inner instanceof Pattern.SpoolScan);
  }

  /**
   * Returns whether {@code pattern} has a solution either in all evaluations or in none. That does
   * not depend on which rows a final LIMIT keeps. Sums do not depend on the order of their rows.
   */
  static boolean hasRepeatableExistence(Pattern pattern) {
    if (pattern instanceof Pattern.Slice slice && slice.offset() == 0) {
      return hasRepeatableExistence(slice.input());
    }
    return !Patterns.containsPattern(
        pattern,
        inner ->
            inner instanceof Pattern.Group group
                ? group.calls().stream().anyMatch(Pattern.AggregateCall::readsRowOrder)
                : !isOperatorRepeatable(inner));
  }

  /** Returns whether the results of {@code calls} are independent of the order of the rows. */
  public static boolean isRepeatable(List<Pattern.AggregateCall> calls) {
    return calls.stream()
        .map(Pattern.AggregateCall::function)
        .allMatch(Repeatability::isOrderIndependent);
  }

  /** Returns whether every operator in {@code op} is repeatable, also inside a SERVICE. */
  public static boolean isRepeatable(Op op) {
    AlgebraVisitor visitor = visitAlgebra(op);
    return !visitor.hasRandomFunction && !visitor.dependsOnOrder;
  }

  /** Returns whether {@code op} has RAND, UUID, STRUUID or BNODE at any depth. */
  static boolean hasRandomFunction(Op op) {
    return visitAlgebra(op).hasRandomFunction;
  }

  /**
   * Returns whether the pattern of {@code service} has a SERVICE, and so new labels in each
   * evaluation.
   */
  public static boolean hasNestedService(OpService service) {
    return visitAlgebra(service.getSubOp()).hasService;
  }

  private static AlgebraVisitor visitAlgebra(Op op) {
    AlgebraVisitor visitor = new AlgebraVisitor();
    Walker.walk(op, visitor, visitor.expressionVisitor);
    return visitor;
  }

  private static boolean isOperatorRepeatable(Pattern pattern) {
    return switch (pattern) {
      case Pattern.Join join -> join.conditions().stream().allMatch(Condition::isDeterministic);
      case Pattern.LeftJoin join -> join.conditions().stream().allMatch(Condition::isDeterministic);
      case Pattern.Extend extend -> extend.formula().isDeterministic();
      case Pattern.Slice slice -> slice.offset() == 0 && slice.limit() == Long.MAX_VALUE;
      case Pattern.Group group -> isRepeatable(group.calls());
      case Pattern.Service service -> isRepeatable(service.op());
      case Pattern.Quad _,
          Pattern.Union _,
          Pattern.Values _,
          Pattern.GraphName _,
          Pattern.Closure _,
          Pattern.PerGraph _,
          Pattern.SpoolScan _,
          Pattern.Distinct _ ->
          true;
    };
  }

  /**
   * Null is COUNT. Another endpoint may round a floating-point sum by the order of its operands.
   * Local sums are exact, but are planned by the same rule.
   */
  private static boolean isOrderIndependent(@Nullable Aggregate function) {
    return function == null
        || switch (function.kind()) {
          case MIN, MAX -> true;
          case SUM, AVG, SAMPLE, GROUP_CONCAT -> false;
        };
  }

  /** Applies the same rules to Jena's algebra, such as that of a SERVICE. */
  private static final class AlgebraVisitor extends OpVisitorBase {
    private boolean hasRandomFunction;
    private boolean dependsOnOrder;
    private boolean hasService;

    private final ExprVisitor expressionVisitor =
        new ExprVisitorBase() {
          @Override
          public void visit(ExprFunction0 function) {
            hasRandomFunction |= !Expression.isDeterministic(function);
          }

          @Override
          public void visit(ExprFunction1 function) {
            hasRandomFunction |= Expression.isBlankNodeCall(function);
          }
        };

    @Override
    public void visit(OpSlice slice) {
      dependsOnOrder = true;
    }

    @Override
    public void visit(OpService service) {
      hasService = true;
    }

    @Override
    public void visit(OpOrder order) {
      order.getConditions().forEach(condition -> visitExpression(condition.getExpression()));
    }

    @Override
    public void visit(OpGroup group) {
      for (ExprAggregator call : group.getAggregators()) {
        Aggregator aggregator = call.getAggregator();
        ExprList arguments = aggregator.getExprList();
        dependsOnOrder |=
            !aggregator.getName().equals("COUNT")
                && (aggregator instanceof AggCustom
                    || !isOrderIndependent(Aggregate.compile(aggregator)));
        if (arguments != null) {
          arguments.forEach(this::visitExpression);
        }
      }
    }

    /** {@link Walker} skips sort conditions and the arguments of aggregates. */
    private void visitExpression(Expr expression) {
      Walker.walk(expression, this, expressionVisitor);
    }
  }
}
