package org.nunatak.query.algebra;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.apache.jena.sparql.algebra.Op;
import org.apache.jena.sparql.core.Var;
import org.apache.jena.sparql.expr.E_Bound;
import org.apache.jena.sparql.expr.E_Equals;
import org.apache.jena.sparql.expr.E_Exists;
import org.apache.jena.sparql.expr.E_Function;
import org.apache.jena.sparql.expr.E_LogicalAnd;
import org.apache.jena.sparql.expr.E_LogicalNot;
import org.apache.jena.sparql.expr.E_LogicalOr;
import org.apache.jena.sparql.expr.E_NotExists;
import org.apache.jena.sparql.expr.E_SameTerm;
import org.apache.jena.sparql.expr.Expr;
import org.apache.jena.sparql.expr.ExprFunction;
import org.apache.jena.sparql.expr.ExprFunction2;
import org.apache.jena.sparql.expr.ExprFunctionOp;
import org.apache.jena.sparql.expr.ExprList;
import org.apache.jena.sparql.expr.ExprVar;
import org.jspecify.annotations.Nullable;
import org.nunatak.expression.ArgumentGroups;
import org.nunatak.expression.Calls;
import org.nunatak.expression.Expression;
import org.nunatak.expression.WordFunction;
import org.nunatak.expression.WordQuery.Dialect;
import org.nunatak.query.table.SlotSet;

/** Translates expressions to formulas and conditions. */
final class ExpressionTranslator {
  private static final int MAX_SEPARATE_CONDITION_COUNT = 24;

  /** The functions that usually need no dictionary lookup. Operators do not either. */
  private static final Set<String> ID_FUNCTIONS =
      Set.of(
          "bound",
          "in",
          "notin",
          "sameterm",
          "isiri",
          "isuri",
          "isblank",
          "isliteral",
          "if",
          "coalesce",
          "year");

  private final Namespace names;
  private final Function<Op, Pattern> patternTranslator;
  private final RestrictionFinder restrictions;

  ExpressionTranslator(Namespace names, Function<Op, Pattern> patternTranslator) {
    this.names = names;
    this.patternTranslator = patternTranslator;
    this.restrictions = new RestrictionFinder(names, this::translateFormula);
  }

  /**
   * Returns the conjuncts of {@code expressions}, and conditions that they imply for the rows of
   * {@code input}.
   */
  List<Condition> translateConditions(@Nullable ExprList expressions, Pattern input) {
    List<Condition> conditions = new ArrayList<>();
    if (expressions != null) {
      expressions.forEach(
          expression -> addConjuncts(ArgumentGroups.flattenCalls(expression), input, conditions));
    }
    return conditions.size() > MAX_SEPARATE_CONDITION_COUNT
        ? mergeConditions(conditions)
        : conditions;
  }

  /**
   * Each condition becomes a step, and so a level of recursion. This bounds them per set of slots.
   */
  private List<Condition> mergeConditions(List<Condition> conditions) {
    List<Condition> result = new ArrayList<>();
    Map<SlotSet, List<Expr>> conjunctsBySlots = new LinkedHashMap<>();
    for (Condition condition : conditions) {
      if (result.size() >= MAX_SEPARATE_CONDITION_COUNT
          && condition instanceof Condition.Computed(Formula formula, _, _, _, _)
          && formula.tests().isEmpty()) {
        conjunctsBySlots
            .computeIfAbsent(formula.slots(), _ -> new ArrayList<>())
            .add(formula.source());
      } else {
        result.add(condition);
      }
    }
    conjunctsBySlots
        .values()
        .forEach(conjuncts ->
            result.add(
                new Condition.Computed(
                    translateFormula(Connectives.createConjunction(conjuncts)), null)));
    return result;
  }

  Formula translateFormula(Expr expression) {
    Map<Var, PatternTest> tests = new LinkedHashMap<>();
    Expr source = extractTests(ArgumentGroups.flattenCalls(expression), tests);
    List<Var> variables = Formula.listVariables(source);
    int[] operands = new int[variables.size()];
    SlotSet slots = SlotSet.EMPTY;
    for (int i = 0; i < operands.length; i++) {
      PatternTest test = tests.get(variables.get(i));
      operands[i] = test == null ? getOperand(variables.get(i), source) : test.resultSlot();
      slots = test == null ? slots.add(operands[i]) : slots.union(test.correlatedSlots());
    }
    return new Formula(
        source,
        Expression.compile(source, CompilationDeadline.createIndexLookup(variables)),
        operands,
        List.copyOf(tests.values()),
        slots,
        readsText(source) ? Costs.TEXT_FORMULA : Costs.ID_FORMULA);
  }

  private int getOperand(Var variable, Expr source) {
    Symbols symbols = names.symbols();
    return symbols.isConstant(variable) && !usesId(source, variable)
        ? symbols.getTextOperand(variable)
        : names.getReadOperand(variable);
  }

  /**
   * Returns whether {@code variable} occurs other than in, or in a comparison with, a text
   * function.
   */
  private static boolean usesId(Expr expression, Var variable) {
    if (!(expression instanceof ExprFunction function)) {
      return expression.isVariable() && expression.asVar().equals(variable);
    }
    boolean readsArguments =
        isTextFunction(function)
            || (function instanceof ExprFunction2
                && function.getOpName() != null
                && function.getArgs().stream().anyMatch(ExpressionTranslator::isTextFunction));
    return function.getArgs().stream()
        .anyMatch(
            argument -> !(readsArguments && argument.isVariable()) && usesId(argument, variable));
  }

  private static boolean isTextFunction(Expr expression) {
    return expression instanceof ExprFunction function
        && function.getOpName() == null
        && !ID_FUNCTIONS.contains(
            function.getFunctionSymbol().getSymbol().toLowerCase(Locale.ROOT));
  }

  private static boolean readsText(Expr expression) {
    CompilationDeadline.countStep();
    return isTextFunction(expression)
        || (expression instanceof ExprFunction function
            && function.getArgs().stream().anyMatch(ExpressionTranslator::readsText));
  }

  private void addConjuncts(Expr expression, Pattern input, List<Condition> conditions) {
    switch (expression) {
      case E_LogicalAnd and -> {
        addConjuncts(and.getArg1(), input, conditions);
        addConjuncts(and.getArg2(), input, conditions);
      }
      case ExprFunctionOp test ->
          conditions.add(new Condition.Existence(translateTest(test), test instanceof E_NotExists));
      case E_LogicalNot not when not.getArg() instanceof ExprFunctionOp test ->
          conditions.add(new Condition.Existence(translateTest(test), test instanceof E_Exists));
      case E_Function call when RankedSearch.isCondition(call, names.symbols()) -> {
        Expr matches =
            WordFunction.MATCHES.createCall(
                call.getArg(1), call.getArg(2), Dialect.JENA, List.of());
        Restriction restriction = restrictions.findRestriction(matches);
        RankedSearch.registerSearch(call, restriction == null ? null : restriction.text(), names);
        conditions.add(new Condition.Computed(translateFormula(matches), restriction));
      }
      default -> addComputedCondition(expression, input, conditions);
    }
  }

  private void addComputedCondition(Expr expression, Pattern input, List<Condition> conditions) {
    Formula formula = translateFormula(expression);
    Restriction kinds = KindTests.findRestriction(formula);
    Restriction restriction = kinds != null ? kinds : restrictions.findRestriction(expression);
    List<List<Condition>> branches = List.of();
    if (restriction == null && mayRepeat(formula)) {
      List<Expr> implied = List.of();
      Expr listed = ListedValues.deriveCondition(formula, input, names);
      if (listed != null) {
        implied = List.of(listed);
      } else if (expression instanceof E_LogicalOr) {
        Disjunction disjunction = new Disjunction(expression, restrictions);
        implied = disjunction.listImpliedConditions();
        branches = implied.isEmpty() ? translateBranches(disjunction) : branches;
      }
      implied.forEach(condition -> addImpliedCondition(condition, conditions));
    }
    conditions.add(
        new Condition.Computed(
            formula, restriction, findEqualityJoin(formula), findRequiredSlots(formula), branches));
  }

  /** Returns whether parts of {@code formula} may also be evaluated elsewhere in the plan. */
  private static boolean mayRepeat(Formula formula) {
    return formula.tests().isEmpty() && formula.isDeterministic() && !hasSearch(formula.source());
  }

  /** An invalid search fails the query, if a row reaches it. */
  private static boolean hasSearch(Expr expression) {
    return expression instanceof ExprFunction function
        && ((function instanceof E_Function call
                && Arrays.stream(WordFunction.values()).anyMatch(word -> word.isCalledBy(call)))
            || function.getArgs().stream().anyMatch(ExpressionTranslator::hasSearch));
  }

  private List<List<Condition>> translateBranches(Disjunction disjunction) {
    List<List<Expr>> branches = disjunction.listBranches();
    return branches.isEmpty() || !names.symbols().reserveExpansion()
        ? List.of()
        : branches.stream()
            .map(branch -> translateConditions(new ExprList(branch), Patterns.UNIT))
            .toList();
  }

  /** An implied condition changes no result, so only one that an index can evaluate is useful. */
  private void addImpliedCondition(Expr expression, List<Condition> conditions) {
    Restriction restriction = restrictions.findRestriction(expression);
    if (restriction != null) {
      Formula formula = translateFormula(expression);
      conditions.add(
          new Condition.Computed(
              formula, restriction, null, findRequiredSlots(formula), List.of()));
    }
  }

  private SlotSet findRequiredSlots(Formula formula) {
    Set<Var> required = RequiredVariables.findVariables(formula.source());
    List<Var> variables = Formula.listVariables(formula.source());
    return SlotSet.of(
            IntStream.range(0, variables.size())
                .filter(index -> required.contains(variables.get(index)))
                .map(index -> formula.operands()[index])
                .toArray())
        .intersect(formula.slots())
        .subtract(names.outerSlots());
  }

  private @Nullable EqualityJoin findEqualityJoin(Formula formula) {
    if (!(formula.source() instanceof ExprFunction2 equality)
        || !(equality instanceof E_Equals || equality instanceof E_SameTerm)
        || formula.slots().toArray().length < 2
        || !formula.tests().isEmpty()
        || !formula.expression().isDeterministic()) {
      return null;
    }
    List<Formula> keys =
        equality.getArgs().stream()
            .map(side ->
                translateFormula(new E_Function(Expression.EQUALITY_KEY_IRI, new ExprList(side))))
            .toList();
    if (keys.stream().anyMatch(key -> key.slots().isEmpty())) {
      return null;
    }
    Var variable = Var.alloc(".key" + names.symbols().getSlotCount());
    Condition hasKey =
        new Condition.Computed(translateFormula(new E_Bound(new ExprVar(variable))), null);
    return new EqualityJoin(
        names.getSlot(variable),
        keys.getFirst(),
        keys.getLast(),
        hasKey,
        equality.getArgs().stream().allMatch(Expr::isVariable));
  }

  private PatternTest translateTest(ExprFunctionOp test) {
    Pattern pattern = patternTranslator.apply(test.getGraphPattern());
    return new PatternTest(
        pattern, pattern.scope().mentioned(), null, names.symbols().createHiddenSlot());
  }

  /** Returns {@code expression} with each EXISTS replaced by a variable that maps to its test. */
  private Expr extractTests(Expr expression, Map<Var, PatternTest> tests) {
    CompilationDeadline.countStep();
    if (expression instanceof ExprFunctionOp test) {
      Var variable = Var.alloc("exists." + tests.size());
      tests.put(variable, translateTest(test));
      Expr result = new ExprVar(variable);
      return test instanceof E_NotExists ? new E_LogicalNot(result) : result;
    }
    if (!expression.isFunction()) {
      return expression;
    }

    List<Expr> arguments = new ArrayList<>();
    for (Expr argument : expression.getFunction().getArgs()) {
      arguments.add(extractTests(argument, tests));
    }
    Expr result = Calls.replaceArguments(expression.getFunction(), arguments);
    // Whether a row with an invalid search is reached, and which one first, depends on term IDs.
    return names.symbols().isDeterministic() && result instanceof E_Function call
        ? WordFunction.makeLenient(call)
        : result;
  }
}
