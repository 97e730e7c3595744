package org.nunatak.query.algebra;

import com.google.common.collect.Lists;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.jena.graph.Node;
import org.apache.jena.sparql.core.Var;
import org.apache.jena.sparql.expr.E_Equals;
import org.apache.jena.sparql.expr.E_Function;
import org.apache.jena.sparql.expr.E_Lang;
import org.apache.jena.sparql.expr.E_LangMatches;
import org.apache.jena.sparql.expr.Expr;
import org.apache.jena.sparql.expr.NodeValue;
import org.jspecify.annotations.Nullable;
import org.nunatak.expression.WordFunction;
import org.nunatak.expression.WordQuery;
import org.nunatak.expression.WordQuery.Dialect;

/**
 * A call of {@link WordFunction#SEARCH}. Before a query is planned, its weights are measured and
 * its candidates are narrowed to the best visible strings.
 *
 * @param restrictionIndex that of the {@link TextRestriction} of its filter
 * @param limit the number of best matches that the query needs, or 0 if it may need all
 * @param properties the operand of each property, or none for all properties
 * @param graph the operand of the active graph
 * @param weights for each phrase, the operand that holds its weight; none if all weights are 1
 */
public record RankedSearch(
    int restrictionIndex,
    String text,
    String language,
    long limit,
    int[] properties,
    int graph,
    int[] weights) {
  private static final int FIRST_PROPERTY_INDEX = 5;
  private static final String WEIGHT_PREFIX = ".weight";

  /** Returns the filter that {@code string} matches the search with the given number. */
  public static Expr createCondition(
      Expr string, int number, String text, String language, long limit, List<Node> properties) {
    List<Expr> arguments =
        Lists.newArrayList(
            string,
            NodeValue.makeString(text),
            NodeValue.makeString(language),
            NodeValue.makeInteger(number),
            NodeValue.makeInteger(Math.max(0, limit)));
    properties.forEach(property -> arguments.add(NodeValue.makeNode(property)));
    return WordFunction.SEARCH.createCall(arguments);
  }

  /** Returns the filter that {@code string} has the non-empty {@code language} of a search. */
  public static Expr createLanguageCondition(Expr string, String language) {
    return language.equals("none")
        ? new E_Equals(new E_Lang(string), NodeValue.makeString(""))
        : new E_LangMatches(new E_Lang(string), NodeValue.makeString(language));
  }

  /** Returns the variables that hold the weights of a search in the operators above its filter. */
  public static List<Var> listWeightVariables(int number, String text) {
    WordQuery query = WordQuery.parseQuery(text, Dialect.JENA);
    return IntStream.range(0, query.hasAlternatives() ? query.phrases().size() : 0)
        .mapToObj(index -> Var.alloc(WEIGHT_PREFIX + number + "_" + index))
        .toList();
  }

  /** Returns whether {@code variable} is a weight, whose value only the query engine knows. */
  public static boolean isWeightVariable(Var variable) {
    return variable.getName().startsWith(WEIGHT_PREFIX);
  }

  /** Returns whether {@code expression} has the form of a result of {@link #createCondition}. */
  static boolean isCondition(Expr expression, Symbols symbols) {
    if (!(expression instanceof E_Function call) || !WordFunction.SEARCH.isCalledBy(call)) {
      return false;
    }
    List<Expr> arguments = call.getArgs();
    return arguments.size() >= FIRST_PROPERTY_INDEX
        && arguments.subList(1, 3).stream()
            .allMatch(argument -> argument.isConstant() && argument.getConstant().isString())
        && arguments.subList(3, FIRST_PROPERTY_INDEX).stream()
            .allMatch(argument -> argument.isConstant() && argument.getConstant().isInteger())
        && arguments.stream()
            .skip(FIRST_PROPERTY_INDEX)
            .allMatch(argument ->
                argument.isConstant()
                    || (argument.isVariable() && symbols.isConstant(argument.asVar())));
  }

  /** Registers the search of a {@code call} that passes {@link #isCondition}. */
  static void registerSearch(E_Function call, @Nullable TextRestriction filter, Namespace names) {
    List<Expr> arguments = call.getArgs();
    String text = arguments.get(1).getConstant().getString();
    int number = arguments.get(3).getConstant().getInteger().intValue();
    // A limit may apply to each graph, or to each row of an EXISTS.
    boolean hasOneLimit =
        filter != null && names.graphSlots().isEmpty() && names.outerSlots().isEmpty();
    Symbols symbols = names.symbols();
    symbols.addRankedSearch(
        new RankedSearch(
            filter == null ? -1 : filter.index(),
            text,
            arguments.get(2).getConstant().getString(),
            hasOneLimit ? arguments.get(4).getConstant().getInteger().longValue() : 0,
            arguments.stream()
                .skip(FIRST_PROPERTY_INDEX)
                .map(argument ->
                    argument.isVariable() ? argument.asVar() : argument.getConstant().asNode())
                .mapToInt(symbols::getConstantOperand)
                .toArray(),
            names.graph(),
            listWeightVariables(number, text).stream()
                .mapToInt(symbols::getComputedOperand)
                .toArray()));
  }
}
