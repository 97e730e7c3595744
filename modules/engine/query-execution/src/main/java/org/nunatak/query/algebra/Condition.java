package org.nunatak.query.algebra;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nunatak.query.table.SlotSet;

/** One conjunct of a filter. */
public sealed interface Condition {
  /** Returns the slots that the condition reads. */
  SlotSet getSlots();

  /** Returns whether it may be evaluated once for several rows with equal values. */
  boolean isDeterministic();

  /** Returns a necessary condition that an index can evaluate, or null. */
  default @Nullable Restriction restriction() {
    return null;
  }

  /**
   * Keeps the rows for which an expression is true.
   *
   * @param restriction a necessary condition that an index can evaluate
   * @param join the keys by which the sides of an equality can be joined
   * @param requiredSlots slots that every passing row binds, and that no EXISTS substitutes
   * @param branches the conditions of each branch of a {@link DisjunctionExpansion}, if it has one
   */
  record Computed(
      Formula formula,
      @Nullable Restriction restriction,
      @Nullable EqualityJoin join,
      SlotSet requiredSlots,
      List<List<Condition>> branches)
      implements Condition {
    Computed(Formula formula, @Nullable Restriction restriction) {
      this(formula, restriction, null, SlotSet.EMPTY, List.of());
    }

    @Override
    public SlotSet getSlots() {
      return formula.slots();
    }

    @Override
    public boolean isDeterministic() {
      return formula.isDeterministic();
    }
  }

  /** Keeps the rows for which a test succeeds or, if it is negated, fails. */
  record Existence(PatternTest test, boolean isNegated) implements Condition {
    @Override
    public SlotSet getSlots() {
      return test.correlatedSlots();
    }

    @Override
    public boolean isDeterministic() {
      return test.isDeterministic();
    }
  }
}
