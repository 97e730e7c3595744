package org.nunatak.query.execution;

import org.nunatak.query.algebra.Formula;
import org.nunatak.query.table.Batch;
import org.nunatak.query.table.SlotSet;

/**
 * What the rest of a plan needs from a step.
 *
 * @param slots the variables that are read later
 * @param ignoresDuplicates whether the number of copies of a row has no effect on the result
 * @param sortSlot the variable by which rows are best sorted, or {@link #NO_SLOT}
 * @param isJoinedLater whether a later step of the pipeline is a join
 */
public record Demand(
    SlotSet slots, boolean ignoresDuplicates, int sortSlot, boolean isJoinedLater) {
  public static final int NO_SLOT = -1;

  public Demand(SlotSet slots, boolean ignoresDuplicates, int sortSlot) {
    this(slots, ignoresDuplicates, sortSlot, false);
  }

  public static Demand of(SlotSet slots, boolean ignoresDuplicates) {
    return new Demand(slots, ignoresDuplicates, NO_SLOT);
  }

  public Demand addSlots(SlotSet moreSlots) {
    return new Demand(slots.union(moreSlots), ignoresDuplicates, sortSlot, isJoinedLater);
  }

  /** Returns the demand before a step that evaluates {@code formula}. */
  public Demand addFormula(Formula formula) {
    boolean isDeterministic = formula.expression().isDeterministic();
    return new Demand(
        (isDeterministic ? slots : getUnweightedSlots()).add(formula.operands()),
        ignoresDuplicates && isDeterministic,
        sortSlot,
        isJoinedLater);
  }

  /** Returns the slots, without the permission to let one row stand for several. */
  public SlotSet getUnweightedSlots() {
    return slots.subtract(SlotSet.of(Batch.WEIGHT_SLOT));
  }
}
