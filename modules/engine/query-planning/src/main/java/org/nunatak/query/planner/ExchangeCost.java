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

  private static final double FEW_SENDERS_FACTOR = 3;

  /** A join of fewer rows runs on one node. */
  private static final double MIN_ROW_COUNT = 20_000;

  /** The memory that a row of two values needs in a table that every node has. */
  private static final double BROADCAST_BYTES_PER_ROW = 104;

  /** A table that exceeds {@code heapByteLimit} is not broadcast, unless the join has no key. */
  static ExchangeCost estimateCost(
      PartialPlan input,
      SlotSet keySlots,
      double tableRowCount,
      int tableSlot,
      long heapByteLimit) {
    if (input.rowCount() < MIN_ROW_COUNT) {
      return new ExchangeCost(0, input.isUnit() ? tableSlot : input.partitionSlot());
    }
    boolean canBroadcast = keySlots.isEmpty() || fitsInMemory(tableRowCount, heapByteLimit);
    ExchangeCost best =
        new ExchangeCost(
            canBroadcast ? tableRowCount * ROW_COST * BROADCAST_FACTOR : Double.POSITIVE_INFINITY,
            input.partitionSlot());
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

  /**
   * Returns the further cost of a lookup by object with {@code rowCount} matches. The statements of
   * a predicate are on a few nodes in that order, which send a large result much more slowly than
   * the owners of its subjects would.
   */
  static double estimateObjectLookup(double rowCount, long heapByteLimit) {
    return fitsInMemory(rowCount, heapByteLimit) ? 0 : rowCount * ROW_COST * FEW_SENDERS_FACTOR;
  }

  private static boolean fitsInMemory(double rowCount, long heapByteLimit) {
    return rowCount * BROADCAST_BYTES_PER_ROW <= heapByteLimit;
  }
}
