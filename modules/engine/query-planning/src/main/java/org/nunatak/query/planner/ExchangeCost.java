package org.nunatak.query.planner;

import org.nunatak.query.algebra.Costs;
import org.nunatak.query.table.SlotSet;

/**
 * The work of bringing the sides of a large join together on a cluster. It makes the join order
 * keep the patterns of one variable adjacent; the division into stages then chooses the methods.
 *
 * @param partitionSlot the variable by which the output is divided among the nodes
 */
record ExchangeCost(double cost, int partitionSlot) {
  /** Sending and receiving a row of one or two values. */
  private static final double ROW_COST = 3 * Costs.TRANSFER_VALUE;

  private static final double BROADCAST_FACTOR = 8;

  /** A join of fewer rows runs on one node. */
  private static final double MIN_ROW_COUNT = 20_000;

  static ExchangeCost estimateCost(
      PartialPlan input, SlotSet keySlots, double tableRowCount, int tableSlot) {
    if (input.rowCount() < MIN_ROW_COUNT) {
      return new ExchangeCost(0, input.isUnit() ? tableSlot : input.partitionSlot());
    }
    ExchangeCost best =
        new ExchangeCost(tableRowCount * ROW_COST * BROADCAST_FACTOR, input.partitionSlot());
    for (int slot : keySlots.toArray()) {
      double rowCount =
          (slot == input.partitionSlot() ? 0 : input.rowCount())
              + (slot == tableSlot ? 0 : tableRowCount);
      if (rowCount * ROW_COST < best.cost) {
        best = new ExchangeCost(rowCount * ROW_COST, slot);
      }
    }
    return best;
  }
}
