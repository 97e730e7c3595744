package org.nunatak.sparql.syntax;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.jena.sparql.algebra.Op;
import org.apache.jena.sparql.algebra.TransformCopy;
import org.apache.jena.sparql.algebra.op.OpExtend;
import org.apache.jena.sparql.algebra.op.OpGroup;
import org.apache.jena.sparql.core.Var;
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
import org.apache.jena.sparql.expr.ExprFunction1;
import org.apache.jena.sparql.expr.ExprFunction2;
import org.apache.jena.sparql.expr.ExprFunctionN;
import org.apache.jena.sparql.expr.ExprList;
import org.apache.jena.sparql.expr.ExprTransformCopy;
import org.apache.jena.sparql.expr.ExprVar;
import org.apache.jena.sparql.expr.NodeValue;
import org.apache.jena.sparql.expr.aggregate.Aggregator;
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
final class ContainsNumbers extends ExprTransformCopy {
  private static final Set<String> NUMERIC_AGGREGATES = Set.of("SUM", "AVG");
  private static final Set<String> SELECTING_AGGREGATES = Set.of("MIN", "MAX", "SAMPLE");

  /** The variables to which a result can be assigned. */
  private final Set<Var> resultVariables = new HashSet<>();

  private ContainsNumbers() {}

  static Op convertResults(Op pattern) {
    ContainsNumbers converter = new ContainsNumbers();
    converter.collectResultVariables(pattern);
    return LocalTransformer.transformPattern(
        converter.new AggregateConverter(), converter, pattern);
  }

  static boolean isContainsCall(Expr expression) {
    return expression instanceof E_Function call
        && WordFunction.VIRTUOSO_IRIS.contains(call.getFunctionIRI());
  }

  private void collectResultVariables(Op pattern) {
    ListMultimap<Var, Expr> assignments = ArrayListMultimap.create();
    LocalTransformer.transformPattern(
        new TransformCopy() {
          @Override
          public Op transform(OpExtend extend, Op input) {
            extend.getVarExprList().getExprs().forEach(assignments::put);
            return extend;
          }

          @Override
          public Op transform(OpGroup group, Op input) {
            group.getGroupVars().getExprs().forEach(assignments::put);
            for (ExprAggregator call : group.getAggregators()) {
              if (SELECTING_AGGREGATES.contains(call.getAggregator().getName())) {
                assignments.putAll(call.getVar(), call.getAggregator().getExprList());
              }
            }
            return group;
          }
        },
        pattern);
    for (int previousCount = -1; previousCount < resultVariables.size(); ) {
      previousCount = resultVariables.size();
      for (Map.Entry<Var, Expr> assignment : assignments.entries()) {
        if (mayBeResult(assignment.getValue())) {
          resultVariables.add(assignment.getKey());
        }
      }
    }
  }

  @Override
  public Expr transform(ExprFunction1 function, Expr argument) {
    return convertArguments(function, List.of(argument));
  }

  @Override
  public Expr transform(ExprFunction2 function, Expr left, Expr right) {
    return convertArguments(function, List.of(left, right));
  }

  @Override
  public Expr transform(ExprFunctionN function, ExprList arguments) {
    return convertArguments(function, arguments.getList());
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
      case ExprVar _, NodeValue _ -> convertIfBoolean(operand);
      case E_If choice ->
          new E_If(
              choice.getArg(1),
              convertComparedOperand(choice.getArg(2)),
              convertComparedOperand(choice.getArg(3)));
      case E_Coalesce choice ->
          Calls.replaceArguments(
              choice, choice.getArgs().stream().map(this::convertComparedOperand).toList());
      default ->
          mayBeResult(operand)
              ? convertBoolean(operand)
              // Unlike convertIfBoolean, a cast evaluates its operand once.
              : new E_Function(XSD.xdouble.getURI(), new ExprList(operand));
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

  private final class AggregateConverter extends TransformCopy {
    @Override
    public Op transform(OpGroup group, Op input) {
      List<ExprAggregator> calls = new ArrayList<>();
      for (ExprAggregator call : group.getAggregators()) {
        Aggregator aggregator = call.getAggregator();
        calls.add(
            NUMERIC_AGGREGATES.contains(aggregator.getName())
                ? new ExprAggregator(
                    call.getVar(),
                    aggregator.copy(new ExprList(convertResult(aggregator.getExprList().get(0)))))
                : call);
      }
      return OpGroup.create(input, group.getGroupVars(), calls);
    }
  }
}
