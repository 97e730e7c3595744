package org.nunatak.query.algebra;

import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.jena.query.SortCondition;
import org.apache.jena.sparql.algebra.Op;
import org.apache.jena.sparql.algebra.OpVars;
import org.apache.jena.sparql.algebra.op.Op1;
import org.apache.jena.sparql.algebra.op.Op2;
import org.apache.jena.sparql.algebra.op.OpBGP;
import org.apache.jena.sparql.algebra.op.OpDistinct;
import org.apache.jena.sparql.algebra.op.OpExtend;
import org.apache.jena.sparql.algebra.op.OpFilter;
import org.apache.jena.sparql.algebra.op.OpGraph;
import org.apache.jena.sparql.algebra.op.OpGroup;
import org.apache.jena.sparql.algebra.op.OpJoin;
import org.apache.jena.sparql.algebra.op.OpLeftJoin;
import org.apache.jena.sparql.algebra.op.OpMinus;
import org.apache.jena.sparql.algebra.op.OpModifier;
import org.apache.jena.sparql.algebra.op.OpN;
import org.apache.jena.sparql.algebra.op.OpOrder;
import org.apache.jena.sparql.algebra.op.OpPath;
import org.apache.jena.sparql.algebra.op.OpProject;
import org.apache.jena.sparql.algebra.op.OpSlice;
import org.apache.jena.sparql.algebra.op.OpUnion;
import org.apache.jena.sparql.core.Var;
import org.apache.jena.sparql.expr.Expr;
import org.apache.jena.sparql.expr.ExprAggregator;
import org.apache.jena.sparql.expr.ExprList;

/** Finds parts of the {@link Scope} of a SERVICE in its algebra, which is not translated. */
final class RemoteVariables {
  private RemoteVariables() {}

  /** Returns the variables of {@code op} whose substitution by EXISTS is more than a join. */
  static Set<Var> findSensitiveVariables(Op op) {
    List<Op> children =
        switch (op) {
          case Op1 unary -> List.of(unary.getSubOp());
          case Op2 binary -> List.of(binary.getLeft(), binary.getRight());
          case OpN operator -> operator.getElements();
          default -> List.of();
        };
    Set<Var> variables = findReadVariables(op);
    if (!variables.isEmpty()) {
      variables.removeAll(op instanceof OpSlice ? Set.<Var>of() : findCertainVariables(op));
    }
    children.forEach(child -> variables.addAll(findSensitiveVariables(child)));
    if (op instanceof OpProject project) {
      variables.retainAll(Set.copyOf(project.getVars()));
    }
    return variables;
  }

  /** Returns the named variables that the root of {@code op} reads, tests or compares. */
  private static Set<Var> findReadVariables(Op op) {
    Iterable<? extends Expr> expressions =
        switch (op) {
          case OpFilter filter -> filter.getExprs();
          case OpExtend extend -> extend.getVarExprList().getExprs().values();
          case OpLeftJoin join when join.getExprs() != null -> join.getExprs();
          case OpOrder order ->
              order.getConditions().stream().map(SortCondition::getExpression).toList();
          case OpGroup group -> listExpressions(group);
          default -> List.<Expr>of();
        };
    Set<Var> variables = new LinkedHashSet<>();
    expressions.forEach(expression -> MentionedVariables.collectVariables(expression, variables));
    switch (op) {
      case OpLeftJoin _, OpMinus _ -> variables.addAll(OpVars.visibleVars(((Op2) op).getRight()));
      case OpGroup _, OpDistinct _, OpSlice _ ->
          variables.addAll(OpVars.visibleVars(((Op1) op).getSubOp()));
      default -> {}
    }
    variables.removeIf(variable -> !Var.isNamedVar(variable));
    return variables;
  }

  private static List<Expr> listExpressions(OpGroup group) {
    List<Expr> expressions = new ArrayList<>(group.getGroupVars().getExprs().values());
    for (ExprAggregator call : group.getAggregators()) {
      ExprList arguments = call.getAggregator().getExprList();
      if (arguments != null) {
        expressions.addAll(arguments.getList());
      }
    }
    return expressions;
  }

  /** Returns some variables that every solution of {@code op} binds. */
  static Set<Var> findCertainVariables(Op op) {
    return switch (op) {
      case OpBGP _, OpPath _ -> OpVars.visibleVars(op);
      case OpJoin join ->
          Set.copyOf(
              Sets.union(
                  findCertainVariables(join.getLeft()), findCertainVariables(join.getRight())));
      case OpUnion union ->
          selectCertainVariables(union.getLeft(), findCertainVariables(union.getRight()));
      case OpProject project -> selectCertainVariables(project.getSubOp(), project.getVars());
      case OpGroup group ->
          selectCertainVariables(group.getSubOp(), group.getGroupVars().getVars());
      case OpLeftJoin _, OpMinus _ -> findCertainVariables(((Op2) op).getLeft());
      case OpFilter _, OpGraph _, OpExtend _, OpModifier _ ->
          findCertainVariables(((Op1) op).getSubOp());
      default -> Set.of();
    };
  }

  private static Set<Var> selectCertainVariables(Op op, Collection<Var> candidates) {
    return candidates.stream()
        .filter(findCertainVariables(op)::contains)
        .collect(Collectors.toSet());
  }
}
