package org.nunatak.query.algebra;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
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
  private final Namespace names;
  private final Function<Expr, Formula> formulaTranslator;

  RestrictionFinder(Namespace names, Function<Expr, Formula> formulaTranslator) {
    this.names = names;
    this.formulaTranslator = formulaTranslator;
  }

  @Nullable Restriction findRestriction(Expr condition) {
    return addTextRestriction(condition, findComparisons(condition));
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
                  .map(argument -> formulaTranslator.apply(new E_Str(argument)))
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

  private @Nullable Restriction findComparisons(Expr expression) {
    if (expression instanceof E_LogicalOr or) {
      return uniteRestrictions(
          Arrays.asList(findComparisons(or.getArg1()), findComparisons(or.getArg2())));
    }
    if (expression instanceof E_OneOf in && !in.getRHS().isEmpty()) {
      List<@Nullable Restriction> alternatives = new ArrayList<>();
      for (Expr member : in.getRHS()) {
        alternatives.add(createRestriction(in.getLHS(), Comparison.EQUAL, member));
      }
      return uniteRestrictions(alternatives);
    }
    // The candidates of "=" include the constant itself, also if it is NaN.
    Comparison comparison =
        expression instanceof E_SameTerm ? Comparison.EQUAL : Comparison.fromExpr(expression);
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
              new Restriction.Bound(
                  comparison, Operands.NONE, formulaTranslator.apply(right), isOnText)));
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
