package org.nunatak.sparql.syntax;

import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.apache.jena.sparql.algebra.Op;
import org.apache.jena.sparql.algebra.OpVisitorBase;
import org.apache.jena.sparql.algebra.op.OpDistinctReduced;
import org.apache.jena.sparql.algebra.op.OpExtend;
import org.apache.jena.sparql.algebra.op.OpFilter;
import org.apache.jena.sparql.algebra.op.OpGraph;
import org.apache.jena.sparql.algebra.op.OpGroup;
import org.apache.jena.sparql.algebra.op.OpJoin;
import org.apache.jena.sparql.algebra.op.OpLeftJoin;
import org.apache.jena.sparql.algebra.op.OpMinus;
import org.apache.jena.sparql.algebra.op.OpOrder;
import org.apache.jena.sparql.algebra.op.OpProject;
import org.apache.jena.sparql.algebra.op.OpService;
import org.apache.jena.sparql.algebra.op.OpSlice;
import org.apache.jena.sparql.algebra.op.OpTable;
import org.apache.jena.sparql.algebra.op.OpUnion;
import org.apache.jena.sparql.algebra.walker.Walker;
import org.apache.jena.sparql.core.Var;
import org.apache.jena.sparql.expr.ExprVisitorBase;
import org.nunatak.query.algebra.MentionedVariables;
import org.nunatak.query.algebra.Repeatability;

/**
 * Removes the operators on which the values of some variables do not depend. For each solution of
 * the original pattern, the result has one that is equal in those variables. It can have more.
 */
final class PatternPruner {
  private final Predicate<Op> isRetained;

  private PatternPruner(Predicate<Op> isRetained) {
    this.isRetained = isRetained;
  }

  /**
   * Prunes {@code pattern} to the values of {@code variable}.
   *
   * @param isRetained accepts the subpatterns that need no pruning
   */
  static Op prunePattern(Op pattern, Var variable, Predicate<Op> isRetained) {
    // Additional solutions would select other endpoints, or send an endpoint what LIMIT excludes.
    List<OpService> services = listServices(pattern);
    return services.stream().anyMatch(service -> service.getService().isVariable())
            || (!services.isEmpty() && !Repeatability.isRepeatable(pattern))
        ? pattern
        : new PatternPruner(isRetained).pruneOperator(pattern, Set.of(variable));
  }

  private Op pruneOperator(Op pattern, Set<Var> liveVariables) {
    // The copies of consecutive assignments would otherwise grow with the square of their count.
    if (!(pattern instanceof OpExtend) && isRetained.test(pattern)) {
      return pattern;
    }
    return switch (pattern) {
      case OpFilter _, OpMinus _, OpSlice _, OpOrder _, OpDistinctReduced _ ->
          pruneOperator(Operators.listInputs(pattern).getFirst(), liveVariables);
      case OpExtend extend
          when Collections.disjoint(extend.getVarExprList().getVars(), liveVariables) ->
          pruneOperator(extend.getSubOp(), liveVariables);
      case OpLeftJoin join when !canBindAny(join.getRight(), liveVariables) ->
          pruneOperator(join.getLeft(), liveVariables);
      case OpExtend _, OpLeftJoin _, OpGraph _ -> pruneFirstInput(pattern, liveVariables);
      case OpProject project ->
          project.copy(
              pruneOperator(
                  project.getSubOp(),
                  Sets.intersection(liveVariables, Set.copyOf(project.getVars()))));
      case OpGroup group
          when group.getAggregators().stream()
              .noneMatch(call -> liveVariables.contains(call.getVar())) ->
          group.getGroupVars().isEmpty()
              ? OpTable.unit()
              : pruneFirstInput(
                  OpGroup.create(group.getSubOp(), group.getGroupVars(), List.of()), Set.of());
      case OpJoin join -> pruneJoin(join, liveVariables);
      case OpUnion _ -> Operators.mapInputs(pattern, input -> pruneOperator(input, liveVariables));
      default -> pattern;
    };
  }

  /** Retains the root of {@code pattern}, and so each variable that it reads from that input. */
  private Op pruneFirstInput(Op pattern, Set<Var> liveVariables) {
    Set<Var> inputVariables =
        findVisibleVariables(Operators.replaceFirstInput(pattern, OpTable.unit()));
    inputVariables.addAll(liveVariables);
    return Operators.replaceFirstInput(
        pattern, pruneOperator(Operators.listInputs(pattern).getFirst(), inputVariables));
  }

  private Op pruneJoin(OpJoin join, Set<Var> liveVariables) {
    Op left = join.getLeft();
    Op right = join.getRight();
    if (!isRetained.test(right) && !canBindAny(right, liveVariables)) {
      return pruneOperator(left, liveVariables);
    }
    Set<Var> inputVariables = new HashSet<>(liveVariables);
    inputVariables.addAll(
        Sets.intersection(findVisibleVariables(left), findVisibleVariables(right)));
    return Operators.mapInputs(join, input -> pruneOperator(input, inputVariables));
  }

  private static boolean canBindAny(Op pattern, Set<Var> variables) {
    return !Collections.disjoint(findVisibleVariables(pattern), variables);
  }

  /** Returns the variables of {@code pattern} and its expressions that no subquery hides. */
  private static Set<Var> findVisibleVariables(Op pattern) {
    if (pattern instanceof OpProject project) {
      return new HashSet<>(project.getVars());
    }
    Set<Var> variables = new HashSet<>();
    MentionedVariables.collectVariables(
        Operators.mapInputs(pattern, _ -> OpTable.unit()), variables);
    Operators.listInputs(pattern).forEach(input -> variables.addAll(findVisibleVariables(input)));
    return variables;
  }

  static List<OpService> listServices(Op pattern) {
    List<OpService> services = new ArrayList<>();
    Walker.walk(
        pattern,
        new OpVisitorBase() {
          @Override
          public void visit(OpService service) {
            services.add(service);
          }
        },
        new ExprVisitorBase());
    return services;
  }
}
