package org.nunatak.query.execution;

import org.nunatak.query.table.SlotSet;

/**
 * What the rest of a plan needs from a step.
 *
 * @param slots the variables that are read later
 * @param ignoresDuplicates whether the number of copies of a row has no effect on the result
 * @param sortSlot the variable by which rows are best sorted, or {@link #NO_SLOT}
 */
public record Demand(SlotSet slots, boolean ignoresDuplicates, int sortSlot) {
  public static final int NO_SLOT = -1;

  public static Demand of(SlotSet slots, boolean ignoresDuplicates) {
    return new Demand(slots, ignoresDuplicates, NO_SLOT);
  }

  public Demand addSlots(SlotSet moreSlots) {
    return new Demand(slots.union(moreSlots), ignoresDuplicates, sortSlot);
  }
}
