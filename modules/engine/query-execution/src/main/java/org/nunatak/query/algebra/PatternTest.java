package org.nunatak.query.algebra;

import org.jspecify.annotations.Nullable;
import org.nunatak.query.table.SlotSet;

/**
 * A test of whether a pattern has a solution for the current row: EXISTS, or the right of a MINUS.
 *
 * @param correlatedSlots the slots of the row that the pattern sees
 * @param overlapSlots null for EXISTS, which substitutes the row into the pattern. For MINUS, the
 *     slots of which a compatible solution must share at least one with the row
 * @param overlapCondition if not null, decides instead whether a solution shares one of those slots
 * @param resultSlot receives the boolean result if an expression reads it
 * @param isDeterministic whether equal rows get equal results
 */
public record PatternTest(
    Pattern pattern,
    SlotSet correlatedSlots,
    @Nullable SlotSet overlapSlots,
    @Nullable Condition overlapCondition,
    int resultSlot,
    boolean isDeterministic) {
  /** MINUS substitutes nothing itself, so its pattern has one result for all its rows. */
  public PatternTest(
      Pattern pattern, SlotSet correlatedSlots, @Nullable SlotSet overlapSlots, int resultSlot) {
    this(
        pattern,
        correlatedSlots,
        overlapSlots,
        null,
        resultSlot,
        overlapSlots != null || Repeatability.hasRepeatableExistence(pattern));
  }

  /** Returns the slots of a MINUS whose substitution by an enclosing EXISTS is more than a join. */
  public SlotSet findSensitiveSlots() {
    return pattern.scope().mentioned().subtract(correlatedSlots).union(pattern.scope().sensitive());
  }
}
