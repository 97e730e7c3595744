package org.nunatak.query.algebra;

import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.nunatak.expression.Comparison;
import org.nunatak.expression.QueryTerms;
import org.nunatak.term.TermKind;

/**
 * What a condition requires of one variable.
 *
 * @param alternatives a disjunction of comparisons with constants, or empty if there is none
 * @param kinds the kinds of term that can pass, or empty if the condition is no test of the kind
 * @param comparisonIndex identifies the {@code alternatives} in their query, on every node, or is
 *     {@code Integer.MAX_VALUE} if there are none
 */
public record Restriction(
    int slot,
    List<Bound> alternatives,
    @Nullable TextRestriction text,
    Set<TermKind> kinds,
    int comparisonIndex) {
  Restriction(int slot, Set<TermKind> kinds) {
    this(slot, List.of(), null, kinds, Integer.MAX_VALUE);
  }

  Restriction withSlot(int newSlot) {
    return new Restriction(newSlot, alternatives, text, kinds, comparisonIndex);
  }

  /**
   * Estimates the values of {@code slot} that the filters of {@code pattern} allow, or infinity.
   */
  public static double countListedValues(Pattern pattern, int slot) {
    return switch (pattern) {
      case Pattern.Union union ->
          union.branches().stream()
              .mapToDouble(branch -> countListedValues(branch, slot))
              .reduce(0, Math::max);
      case Pattern.Extend extend when extend.slot() == slot ->
          countListedValues(extend.input(), extend.findRenamedSlot());
      case Pattern.Join join ->
          join.conditions().stream()
              .mapToDouble(condition -> countListedValues(condition.restriction(), slot))
              .reduce(Double.POSITIVE_INFINITY, Math::min);
      default -> Double.POSITIVE_INFINITY;
    };
  }

  private static double countListedValues(@Nullable Restriction restriction, int slot) {
    return restriction != null && restriction.slot == slot && restriction.listsValues()
        ? restriction.alternatives.size()
        : Double.POSITIVE_INFINITY;
  }

  /** Returns whether this is a disjunction of equalities. */
  boolean listsValues() {
    return !alternatives.isEmpty()
        && alternatives.stream().allMatch(bound -> bound.comparison == Comparison.EQUAL);
  }

  /**
   * The comparison {@code variable comparison value}, or {@code STR(variable) = value}.
   *
   * @param operand the value, unless there is a formula
   * @param formula computes the value from constants
   */
  public record Bound(
      Comparison comparison, int operand, @Nullable Formula formula, boolean isOnText) {
    /** Returns the canonical ID of the value, or 0 if computing it is an error. */
    public long getValue(long[] constants, QueryTerms terms) {
      if (formula == null) {
        return Operands.getValue(operand, constants);
      }
      long[] result = new long[1];
      formula
          .expression()
          .evaluate(formula.createConstantColumns(constants), 1, result, terms, true);
      terms.countComputedConstant(result[0]);
      return result[0];
    }
  }
}
