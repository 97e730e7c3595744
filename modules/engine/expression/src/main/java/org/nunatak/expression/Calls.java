package org.nunatak.expression;

import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.apache.jena.sparql.expr.Expr;
import org.apache.jena.sparql.expr.ExprFunction;
import org.apache.jena.sparql.expr.ExprFunction1;
import org.apache.jena.sparql.expr.ExprFunction2;
import org.apache.jena.sparql.expr.ExprFunction3;
import org.apache.jena.sparql.expr.ExprFunctionN;
import org.apache.jena.sparql.expr.ExprList;

/** Copies Jena's function calls with other arguments, in linear time. */
public final class Calls {
  private Calls() {}

  /**
   * Returns {@code call} with {@code arguments}, or itself if those are the objects that it has.
   */
  @SuppressWarnings("ReferenceEquality") // Comparing by value at each level takes quadratic time.
  public static Expr replaceArguments(ExprFunction call, List<Expr> arguments) {
    boolean isUnchanged =
        arguments.size() == call.numArgs()
            && IntStream.range(0, arguments.size())
                .allMatch(index -> arguments.get(index) == call.getArg(index + 1));
    return switch (call) {
      case ExprFunction _ when isUnchanged -> call;
      case ExprFunction1 function -> function.copy(arguments.get(0));
      case ExprFunction2 function -> function.copy(arguments.get(0), arguments.get(1));
      case ExprFunction3 function ->
          function.copy(arguments.get(0), arguments.get(1), arguments.get(2));
      default -> ((ExprFunctionN) call).copy(new ExprList(arguments));
    };
  }

  /**
   * Applies {@code rewrite} to the arguments of each call in {@code expression}, innermost first.
   */
  static Expr rewriteArguments(Expr expression, UnaryOperator<List<Expr>> rewrite) {
    if (!(expression instanceof ExprFunction call)) {
      return expression;
    }
    List<Expr> arguments = new ArrayList<>();
    for (Expr argument : call.getArgs()) {
      arguments.add(rewriteArguments(argument, rewrite));
    }
    return replaceArguments(call, rewrite.apply(arguments));
  }
}
