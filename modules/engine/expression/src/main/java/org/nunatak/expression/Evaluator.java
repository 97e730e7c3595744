package org.nunatak.expression;

import org.jspecify.annotations.Nullable;
import org.nunatak.term.TermIds;

/** A node of a compiled expression. It has state, so one thread uses it at a time. */
@FunctionalInterface
interface Evaluator {
  /** Returns the value for the frame's current row, valid until the next call; null on error. */
  @Nullable Value evaluate();

  /** Returns the effective boolean value as an inline ID, or 0 on error. */
  default long evaluateBoolean() {
    Value value = evaluate();
    return value == null ? TermIds.UNBOUND : value.getEffectiveBoolean();
  }
}
