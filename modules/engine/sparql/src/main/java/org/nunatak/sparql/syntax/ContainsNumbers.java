package org.nunatak.sparql.syntax;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.apache.jena.sparql.algebra.Op;
import org.apache.jena.sparql.algebra.op.OpExtend;
import org.apache.jena.sparql.algebra.op.OpGroup;
import org.apache.jena.sparql.algebra.op.OpProject;
import org.apache.jena.sparql.core.Var;
import org.apache.jena.sparql.core.VarExprList;
import org.apache.jena.sparql.expr.E_Add;
import org.apache.jena.sparql.expr.E_Coalesce;
import org.apache.jena.sparql.expr.E_Datatype;
import org.apache.jena.sparql.expr.E_Divide;
import org.apache.jena.sparql.expr.E_Equals;
import org.apache.jena.sparql.expr.E_Function;
import org.apache.jena.sparql.expr.E_GreaterThan;
import org.apache.jena.sparql.expr.E_GreaterThanOrEqual;
import org.apache.jena.sparql.expr.E_If;
import org.apache.jena.sparql.expr.E_IsLiteral;
import org.apache.jena.sparql.expr.E_LessThan;
import org.apache.jena.sparql.expr.E_LessThanOrEqual;
import org.apache.jena.sparql.expr.E_LogicalAnd;
import org.apache.jena.sparql.expr.E_LogicalNot;
import org.apache.jena.sparql.expr.E_LogicalOr;
import org.apache.jena.sparql.expr.E_Multiply;
import org.apache.jena.sparql.expr.E_NotEquals;
import org.apache.jena.sparql.expr.E_NumAbs;
import org.apache.jena.sparql.expr.E_NumCeiling;
import org.apache.jena.sparql.expr.E_NumFloor;
import org.apache.jena.sparql.expr.E_NumRound;
import org.apache.jena.sparql.expr.E_OneOfBase;
import org.apache.jena.sparql.expr.E_SameTerm;
import org.apache.jena.sparql.expr.E_Subtract;
import org.apache.jena.sparql.expr.E_UnaryMinus;
import org.apache.jena.sparql.expr.E_UnaryPlus;
import org.apache.jena.sparql.expr.Expr;
import org.apache.jena.sparql.expr.ExprAggregator;
import org.apache.jena.sparql.expr.ExprFunction;
import org.apache.jena.sparql.expr.ExprVar;
import org.apache.jena.sparql.expr.NodeValue;
import org.apache.jena.vocabulary.XSD;
import org.nunatak.expression.Calls;
import org.nunatak.expression.WordFunction;
import org.nunatak.query.algebra.CompilationDeadline;

/**
 * Makes a result of the function {@code bif:contains} count as 1 or 0 in comparisons and
 * arithmetic, also after an assignment. It is a boolean, but Virtuoso has one type for both.
 *
 * <pre>
 * bif:contains(?t, "a") IN (1)  becomes  IF(bif:contains(?t, "a"), 1, 0) IN (1)
 * </pre>
 */
final class ContainsNumbers {
  private static final Set<String> NUMERIC_AGGREGATES = Set.of("SUM", "AVG");
  private static final Set<String> SELECTING_AGGREGATES = Set.of("MIN", "MAX", "SAMPLE");

  /** The variables of one scope to which a result can be assigned. */
  private final Set<Var> resultVariables;

  private ContainsNumbers(Set<Var> resultVariables) {
    this.resultVariables = new HashSet<>(resultVariables);
  }

  static Op convertResults(Op pattern) {
    return convertPattern(pattern, Set.of(), new HashSet<>());
  }

  static boolean isContainsCall(Expr expression) {
    return expression instanceof E_Function call
        && WordFunction.VIRTUOSO_IRIS.contains(call.getFunctionIRI());
  }

  /**
   * Converts {@code pattern}, into which an EXISTS substitutes the result variables {@code
   * outerVariables}, and adds the result variables of its solutions to {@code outputVariables}.
   */
  private static Op convertPattern(Op pattern, Set<Var> outerVariables, Set<Var> outputVariables) {
    Set<Var> substitutedVariables =
        pattern instanceof OpProject project
            ? Set.copyOf(project.getVars().stream().filter(outerVariables::contains).toList())
            : outerVariables;
    ContainsNumbers scope = new ContainsNumbers(substitutedVariables);
    Op result =
        Operators.mapInputs(
            pattern,
            input -> {
              Set<Var> inputVariables = new HashSet<>();
              Op convertedInput = convertPattern(input, substitutedVariables, inputVariables);
              scope.resultVariables.addAll(inputVariables);
              inputVariables.stream()
                  .filter(variable -> Operators.listSources(pattern, variable).contains(input))
                  .forEach(outputVariables::add);
              return convertedInput;
            });
    listAssignments(pattern)
        .forEachExpr((variable, expression) -> {
          if (scope.mayBeResult(expression)) {
            scope.resultVariables.add(variable);
            outputVariables.add(variable);
          }
        });
    return scope.convertAggregates(
        Operators.mapExpressions(
            result,
            expression ->
                scope.convertExpression(
                    Operators.mapExistsPatterns(
                        expression,
                        test -> convertPattern(test, scope.resultVariables, new HashSet<>())))));
  }

  /** Returns the variables that {@code op} binds to a value of an expression. */
  private static VarExprList listAssignments(Op op) {
    VarExprList assignments = new VarExprList();
    if (op instanceof OpExtend extend) {
      assignments.addAll(extend.getVarExprList());
    } else if (op instanceof OpGroup group) {
      assignments.addAll(group.getGroupVars());
      for (ExprAggregator call : group.getAggregators()) {
        if (SELECTING_AGGREGATES.contains(call.getAggregator().getName())) {
          assignments.add(call.getVar(), call.getAggregator().getExprList().get(0));
        }
      }
    }
    return assignments;
  }

  private Expr convertExpression(Expr expression) {
    return expression instanceof ExprFunction function
        ? convertArguments(
            function, function.getArgs().stream().map(this::convertExpression).toList())
        : expression;
  }

  private Expr convertArguments(ExprFunction function, List<Expr> arguments) {
    List<Expr> convertedArguments =
        switch (function) {
          case E_Equals _,
              E_NotEquals _,
              E_LessThan _,
              E_LessThanOrEqual _,
              E_GreaterThan _,
              E_GreaterThanOrEqual _,
              E_OneOfBase _ ->
              arguments.stream().anyMatch(this::mayBeResult)
                  ? arguments.stream().map(this::convertComparedOperand).toList()
                  : arguments;
          case E_Add _,
              E_Subtract _,
              E_Multiply _,
              E_Divide _,
              E_UnaryMinus _,
              E_UnaryPlus _,
              E_NumAbs _,
              E_NumCeiling _,
              E_NumFloor _,
              E_NumRound _ ->
              arguments.stream().map(this::convertResult).toList();
          default -> arguments;
        };
    return Calls.replaceArguments(function, convertedArguments);
  }

  private boolean mayBeResult(Expr expression) {
    CompilationDeadline.countStep();
    return switch (expression) {
      case ExprVar variable -> resultVariables.contains(variable.asVar());
      case E_If choice -> mayBeResult(choice.getArg(2)) || mayBeResult(choice.getArg(3));
      case E_Coalesce _, E_LogicalAnd _, E_LogicalOr _, E_LogicalNot _ ->
          expression.getFunction().getArgs().stream().anyMatch(this::mayBeResult);
      default -> isContainsCall(expression);
    };
  }

  /** Returns {@code expression} with 1 or 0 in place of each result. */
  private Expr convertResult(Expr expression) {
    if (!mayBeResult(expression)) {
      return expression;
    }
    return switch (expression) {
      case ExprVar _ -> convertIfBoolean(expression);
      case E_If choice ->
          new E_If(
              choice.getArg(1), convertResult(choice.getArg(2)), convertResult(choice.getArg(3)));
      case E_Coalesce choice ->
          Calls.replaceArguments(
              choice, choice.getArgs().stream().map(this::convertResult).toList());
      default -> convertBoolean(expression);
    };
  }

  /** Converts every boolean, since a result may be compared with one. */
  private Expr convertComparedOperand(Expr operand) {
    return switch (operand) {
      case ExprVar _ -> convertIfBoolean(operand);
      case E_If choice ->
          new E_If(
              choice.getArg(1),
              convertComparedOperand(choice.getArg(2)),
              convertComparedOperand(choice.getArg(3)));
      case E_Coalesce choice ->
          Calls.replaceArguments(
              choice, choice.getArgs().stream().map(this::convertComparedOperand).toList());
      default -> mayBeResult(operand) ? convertBoolean(operand) : convertIfBoolean(operand);
    };
  }

  /** The type of a constant is unknown too, since it may be the marker of a parameter. */
  private static Expr convertIfBoolean(Expr term) {
    Expr isBoolean =
        new E_LogicalAnd(
            new E_IsLiteral(term),
            new E_SameTerm(new E_Datatype(term), NodeValue.makeNode(XSD.xboolean.asNode())));
    return new E_If(isBoolean, convertBoolean(term), term);
  }

  private static Expr convertBoolean(Expr condition) {
    return new E_If(condition, NodeValue.nvONE, NodeValue.nvZERO);
  }

  private Op convertAggregates(Op op) {
    if (!(op instanceof OpGroup group)) {
      return op;
    }
    List<ExprAggregator> calls =
        group.getAggregators().stream()
            .map(call ->
                NUMERIC_AGGREGATES.contains(call.getAggregator().getName())
                    ? Operators.mapAggregate(call, this::convertResult)
                    : call)
            .toList();
    return OpGroup.create(group.getSubOp(), group.getGroupVars(), calls);
  }
}
