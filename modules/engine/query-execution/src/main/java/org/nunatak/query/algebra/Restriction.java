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
 */
public record Restriction(
    int slot, List<Bound> alternatives, @Nullable TextRestriction text, Set<TermKind> kinds) {
  Restriction(int slot, List<Bound> alternatives, @Nullable TextRestriction text) {
    this(slot, alternatives, text, Set.of());
  }

  Restriction(int slot, List<Bound> alternatives) {
    this(slot, alternatives, null);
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
