package org.nunatak.query.exchange;

import org.nunatak.query.table.SlotSet;

/**
 * The columns that cross from one stage to the next.
 *
 * @param computedSlots the slots that may hold a term which no statement of the snapshot has. Nodes
 *     can disagree on the ID of such a term, because a commit may mint it during the query
 * @param constantSlots those of them in which only a constant of the query may be such a term
 * @param comparedSlots the slots whose terms later steps compare by ID
 */
public record RowFormat(
    int[] slots, SlotSet computedSlots, SlotSet constantSlots, SlotSet comparedSlots) {}
