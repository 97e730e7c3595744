package org.nunatak.query.algebra;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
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
import org.apache.jena.sparql.expr.E_OneOf;
import org.apache.jena.sparql.expr.E_SameTerm;
import org.apache.jena.sparql.expr.E_Str;
import org.apache.jena.sparql.expr.Expr;
import org.apache.jena.sparql.expr.ExprFunction;
import org.apache.jena.sparql.expr.ExprFunction2;
import org.apache.jena.sparql.expr.ExprFunctionOp;
import org.apache.jena.sparql.expr.ExprList;
import org.apache.jena.sparql.expr.ExprVar;
import org.jspecify.annotations.Nullable;
import org.nunatak.expression.ArgumentGroups;
import org.nunatak.expression.Calls;
import org.nunatak.expression.Comparison;
import org.nunatak.expression.Expression;
import org.nunatak.expression.TextPredicate;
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

  ExpressionTranslator(Namespace names, Function<Op, Pattern> patternTranslator) {
    this.names = names;
    this.patternTranslator = patternTranslator;
  }

  List<Condition> translateConditions(@Nullable ExprList expressions) {
    List<Condition> conditions = new ArrayList<>();
    if (expressions != null) {
      expressions.forEach(
          expression -> addConjuncts(ArgumentGroups.flattenCalls(expression), conditions));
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
          && condition instanceof Condition.Computed(Formula formula, _, _)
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
                    translateFormula(createConjunction(conjuncts)), null, null)));
    return result;
  }

  private static Expr createConjunction(List<Expr> conjuncts) {
    int half = conjuncts.size() / 2;
    return half == 0
        ? conjuncts.getFirst()
        : new E_LogicalAnd(
            createConjunction(conjuncts.subList(0, half)),
            createConjunction(conjuncts.subList(half, conjuncts.size())));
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

  private void addConjuncts(Expr expression, List<Condition> conditions) {
    switch (expression) {
      case E_LogicalAnd and -> {
        addConjuncts(and.getArg1(), conditions);
        addConjuncts(and.getArg2(), conditions);
      }
      case ExprFunctionOp test ->
          conditions.add(new Condition.Existence(translateTest(test), test instanceof E_NotExists));
      case E_LogicalNot not when not.getArg() instanceof ExprFunctionOp test ->
          conditions.add(new Condition.Existence(translateTest(test), test instanceof E_Exists));
      case E_Function call when RankedSearch.isCondition(call, names.symbols()) -> {
        Expr matches =
            WordFunction.MATCHES.createCall(
                call.getArg(1), call.getArg(2), Dialect.JENA, List.of());
        Restriction restriction = addTextRestriction(matches, null);
        RankedSearch.registerSearch(call, restriction == null ? null : restriction.text(), names);
        conditions.add(new Condition.Computed(translateFormula(matches), restriction, null));
      }
      default -> {
        Formula formula = translateFormula(expression);
        Restriction kinds = KindTests.findRestriction(formula);
        conditions.add(
            new Condition.Computed(
                formula,
                kinds != null ? kinds : addTextRestriction(expression, findRestriction(expression)),
                findEqualityJoin(formula)));
      }
    }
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
        new Condition.Computed(translateFormula(new E_Bound(new ExprVar(variable))), null, null);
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

  /** Returns {@code values} with the tests of text that {@code expression} is, if it is any. */
  private @Nullable Restriction addTextRestriction(Expr expression, @Nullable Restriction values) {
    List<TextPredicate> predicates = new ArrayList<>();
    if (!collectTextPredicates(expression, predicates)
        || predicates.stream().map(TextPredicate::variable).distinct().count() != 1) {
      return values;
    }
    List<TextRestriction.Alternative> alternatives = new ArrayList<>();
    for (TextPredicate predicate : predicates) {
      alternatives.add(
          new TextRestriction.Alternative(
              predicate,
              predicate.arguments().stream()
                  .map(argument -> translateFormula(new E_Str(argument)))
                  .toList()));
    }
    return new Restriction(
        names.getSlot(predicates.getFirst().variable()),
        values == null ? List.of() : values.alternatives(),
        new TextRestriction(names.symbols().createTextRestrictionIndex(), alternatives));
  }

  /** Returns whether {@code expression} is a disjunction of tests of text against constants. */
  private boolean collectTextPredicates(Expr expression, List<TextPredicate> predicates) {
    if (expression instanceof E_LogicalOr or) {
      return or.getArgs().stream().allMatch(side -> collectTextPredicates(side, predicates));
    }
    if (expression instanceof E_OneOf in) {
      return in.getRHS().getList().stream()
          .allMatch(member -> collectTextPredicates(new E_Equals(in.getLHS(), member), predicates));
    }
    TextPredicate predicate =
        TextPredicate.fromExpr(
            expression instanceof E_Equals equality && isConstant(equality.getArg1())
                ? new E_Equals(equality.getArg2(), equality.getArg1())
                : expression);
    return predicate != null
        && predicates.size() < TextRestriction.MAX_ALTERNATIVE_COUNT
        && !names.symbols().isConstant(predicate.variable())
        && predicate.arguments().stream()
            .allMatch(argument -> isConstant(argument) && Expression.isDeterministic(argument))
        && predicates.add(predicate);
  }

  private @Nullable Restriction findRestriction(Expr expression) {
    if (expression instanceof E_LogicalOr or) {
      return uniteRestrictions(
          Arrays.asList(findRestriction(or.getArg1()), findRestriction(or.getArg2())));
    }
    if (expression instanceof E_OneOf in && !in.getRHS().isEmpty()) {
      List<@Nullable Restriction> alternatives = new ArrayList<>();
      for (Expr member : in.getRHS()) {
        alternatives.add(createRestriction(in.getLHS(), Comparison.EQUAL, member));
      }
      return uniteRestrictions(alternatives);
    }
    Comparison comparison = Comparison.fromExpr(expression);
    if (comparison == null || !(expression instanceof ExprFunction2 function)) {
      return null;
    }
    Restriction restriction = createRestriction(function.getArg1(), comparison, function.getArg2());
    return restriction != null
        ? restriction
        : createRestriction(function.getArg2(), comparison.swapOperands(), function.getArg1());
  }

  private @Nullable Restriction createRestriction(Expr operand, Comparison comparison, Expr right) {
    CompilationDeadline.countStep();
    Symbols symbols = names.symbols();
    boolean isOnText = operand instanceof E_Str && comparison == Comparison.EQUAL;
    Expr left = isOnText ? operand.getFunction().getArg(1) : operand;
    if (!left.isVariable() || symbols.isConstant(left.asVar())) {
      return null;
    }
    if (!Expression.isDeterministic(right) || !isConstant(right)) {
      return null;
    }
    if (right.isFunction()) {
      return new Restriction(
          names.getSlot(left.asVar()),
          List.of(
              new Restriction.Bound(comparison, Operands.NONE, translateFormula(right), isOnText)));
    }
    int constant =
        symbols.getConstantOperand(
            right.isConstant() ? right.getConstant().asNode() : right.asVar());
    return new Restriction(
        names.getSlot(left.asVar()),
        List.of(new Restriction.Bound(comparison, constant, null, isOnText)));
  }

  private boolean isConstant(Expr expression) {
    return switch (expression) {
      case ExprFunctionOp _ -> false;
      case ExprFunction function -> function.getArgs().stream().allMatch(this::isConstant);
      default ->
          expression.isConstant()
              || (expression.isVariable() && names.symbols().isConstant(expression.asVar()));
    };
  }

  private static @Nullable Restriction uniteRestrictions(List<@Nullable Restriction> restrictions) {
    List<Restriction.Bound> bounds = new ArrayList<>();
    int slot = -1;
    for (Restriction restriction : restrictions) {
      if (restriction == null || (slot >= 0 && restriction.slot() != slot)) {
        return null;
      }
      slot = restriction.slot();
      bounds.addAll(restriction.alternatives());
    }
    return new Restriction(slot, List.copyOf(bounds));
  }
}
