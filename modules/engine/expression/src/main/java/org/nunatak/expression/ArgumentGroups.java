package org.nunatak.expression;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.apache.jena.sparql.expr.E_Function;
import org.apache.jena.sparql.expr.Expr;
import org.apache.jena.sparql.expr.ExprList;

/**
 * Nests the arguments of a long call in groups while Jena transforms it, which takes time quadratic
 * in the arguments of one call and cannot be interrupted. Groups are flattened before compilation.
 *
 * <pre>
 * f(a0, a1, ..., a9999)  becomes  f(a0, group(a1, ..., a1024), group(a1025, ...), ...)
 * </pre>
 */
public final class ArgumentGroups {
  private static final int MAX_GROUP_SIZE = 1024;

  /** A relative IRI, which no request can contain. */
  private static final String GROUP_IRI = "argument-group";

  private ArgumentGroups() {}

  public static boolean isGroup(Expr expression) {
    return expression instanceof E_Function call && call.getFunctionIRI().equals(GROUP_IRI);
  }

  /**
   * Groups the arguments of each long call in {@code expression}, outside EXISTS and aggregates.
   */
  public static Expr groupCalls(Expr expression) {
    return Calls.rewriteArguments(expression, ArgumentGroups::groupArguments);
  }

  /** Reverses {@link #groupCalls}. */
  public static Expr flattenCalls(Expr expression) {
    return Calls.rewriteArguments(expression, ArgumentGroups::flattenArguments);
  }

  /** The first of {@code arguments} stays outside the groups, since it is the operand of IN. */
  public static List<Expr> groupArguments(List<Expr> arguments) {
    if (arguments.size() <= MAX_GROUP_SIZE) {
      return arguments;
    }
    List<Expr> groups = new ArrayList<>(List.of(arguments.getFirst()));
    for (List<Expr> group :
        Lists.partition(arguments.subList(1, arguments.size()), MAX_GROUP_SIZE)) {
      groups.add(new E_Function(GROUP_IRI, new ExprList(List.copyOf(group))));
    }
    return groups;
  }

  private static List<Expr> flattenArguments(List<Expr> arguments) {
    return arguments.stream()
        .flatMap(argument ->
            isGroup(argument) ? argument.getFunction().getArgs().stream() : Stream.of(argument))
        .toList();
  }
}
