package org.nunatak.query.stage;

import java.util.Map;

/**
 * What the coordinator has measured about the variables of a query. Other nodes have {@link #NONE},
 * so it may only influence {@link Choices}.
 *
 * @param ownerCountsBySlot the nodes that store the values of a variable as subjects
 * @param valueCountsBySlot for a variable with a frequent value, the inverse of that value's share
 *     of the rows. No hash of it spreads the rows over more nodes
 */
public record SlotStatistics(
    Map<Integer, Double> ownerCountsBySlot, Map<Integer, Double> valueCountsBySlot) {
  /** No value then has more than about the rows of one of 48 nodes. */
  private static final double MIN_RARE_VALUE_COUNT = 50;

  public static final SlotStatistics NONE = new SlotStatistics(Map.of(), Map.of());

  /** Returns whether {@code slot} was sampled as an object, and no value of it was frequent. */
  boolean hasOnlyRareValues(int slot) {
    return valueCountsBySlot.getOrDefault(slot, 0.0) >= MIN_RARE_VALUE_COUNT;
  }

  double getValueCount(int slot) {
    return valueCountsBySlot.getOrDefault(slot, Double.POSITIVE_INFINITY);
  }
}
