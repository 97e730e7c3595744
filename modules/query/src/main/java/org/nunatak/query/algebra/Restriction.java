package org.nunatak.query.algebra;

import java.util.List;
import org.nunatak.expression.Comparison;

/** A disjunction of comparisons of one variable with constants. */
public record Restriction(int slot, List<Bound> alternatives) {
  /** The comparison {@code variable comparison operand}, or {@code STR(variable) = operand}. */
  public record Bound(Comparison comparison, int operand, boolean isOnText) {}
}
