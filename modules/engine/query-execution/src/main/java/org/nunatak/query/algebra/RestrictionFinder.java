package org.nunatak.query.algebra;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.apache.jena.sparql.expr.E_Equals;
import org.apache.jena.sparql.expr.E_LogicalOr;
import org.apache.jena.sparql.expr.E_OneOf;
import org.apache.jena.sparql.expr.E_SameTerm;
import org.apache.jena.sparql.expr.E_Str;
import org.apache.jena.sparql.expr.Expr;
import org.apache.jena.sparql.expr.ExprFunction;
import org.apache.jena.sparql.expr.ExprFunction2;
import org.apache.jena.sparql.expr.ExprFunctionOp;
import org.jspecify.annotations.Nullable;
import org.nunatak.expression.Comparison;
import org.nunatak.expression.Expression;
import org.nunatak.expression.TextPredicate;

/** Finds what a condition requires of one variable, in a form that an index can evaluate. */
final class RestrictionFinder {
  /** A disjunction of comparisons of one variable. */
  private record Comparisons(int slot, List<Restriction.Bound> bounds) {}

  private final Namespace names;
  private final Function<Expr, Formula> formulaTranslator;

  RestrictionFinder(Namespace names, Function<Expr, Formula> formulaTranslator) {
    this.names = names;
    this.formulaTranslator = formulaTranslator;
  }

  @Nullable Restriction findRestriction(Expr condition) {
    Comparisons values = findComparisons(condition);
    TextRestriction text = findTextRestriction(condition);
    if (values != null) {
      return new Restriction(
          values.slot, values.bounds, text, Set.of(), names.symbols().createComparisonIndex());
    }
    return text == null
        ? null
        : new Restriction(
            names.getSlot(text.alternatives().getFirst().predicate().variable()),
            List.of(),
            text,
            Set.of(),
            Integer.MAX_VALUE);
  }

  private @Nullable TextRestriction findTextRestriction(Expr expression) {
    List<TextPredicate> predicates = new ArrayList<>();
    if (!collectTextPredicates(expression, predicates)
        || predicates.stream().map(TextPredicate::variable).distinct().count() != 1) {
      return null;
    }
    List<TextRestriction.Alternative> alternatives = new ArrayList<>();
    for (TextPredicate predicate : predicates) {
      alternatives.add(
          new TextRestriction.Alternative(
              predicate,
              predicate.arguments().stream()
                  .map(argument -> formulaTranslator.apply(new E_Str(argument)))
                  .toList()));
    }
    return new TextRestriction(names.symbols().createTextRestrictionIndex(), alternatives);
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

  private @Nullable Comparisons findComparisons(Expr expression) {
    if (expression instanceof E_LogicalOr or) {
      return uniteComparisons(
          Arrays.asList(findComparisons(or.getArg1()), findComparisons(or.getArg2())));
    }
    if (expression instanceof E_OneOf in && !in.getRHS().isEmpty()) {
      List<@Nullable Comparisons> alternatives = new ArrayList<>();
      for (Expr member : in.getRHS()) {
        alternatives.add(findComparison(in.getLHS(), Comparison.EQUAL, member));
      }
      return uniteComparisons(alternatives);
    }
    // The candidates of "=" include the constant itself, also if it is NaN.
    Comparison comparison =
        expression instanceof E_SameTerm ? Comparison.EQUAL : Comparison.fromExpr(expression);
    if (comparison == null || !(expression instanceof ExprFunction2 function)) {
      return null;
    }
    Comparisons found = findComparison(function.getArg1(), comparison, function.getArg2());
    return found != null
        ? found
        : findComparison(function.getArg2(), comparison.swapOperands(), function.getArg1());
  }

  private @Nullable Comparisons findComparison(Expr operand, Comparison comparison, Expr right) {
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
      return new Comparisons(
          names.getSlot(left.asVar()),
          List.of(
              new Restriction.Bound(
                  comparison, Operands.NONE, formulaTranslator.apply(right), isOnText)));
    }
    int constant =
        symbols.getConstantOperand(
            right.isConstant() ? right.getConstant().asNode() : right.asVar());
    return new Comparisons(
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

  private static @Nullable Comparisons uniteComparisons(List<@Nullable Comparisons> alternatives) {
    List<Restriction.Bound> bounds = new ArrayList<>();
    int slot = -1;
    for (Comparisons found : alternatives) {
      if (found == null || (slot >= 0 && found.slot() != slot)) {
        return null;
      }
      slot = found.slot();
      bounds.addAll(found.bounds);
    }
    return new Comparisons(slot, List.copyOf(bounds));
  }
}
