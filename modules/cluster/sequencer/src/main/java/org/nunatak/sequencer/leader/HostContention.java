package org.nunatak.sequencer.leader;

import com.google.common.math.Quantiles;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Finds the nodes whose hosts withhold much more CPU time than most. Such a node delays the whole
 * cluster if it is a relay or issues snapshots.
 */
public final class HostContention {
  /**
   * A node is contended from this excess over the median on, until the excess falls below half of
   * it.
   */
  private static final double EXCESS_FRACTION = 0.05;

  private Map<Long, Double> fractionsByNode = Map.of();
  private Set<Long> contendedIds = Set.of();

  void setStolenFractions(Map<Long, Double> newFractionsByNode) {
    fractionsByNode = Map.copyOf(newFractionsByNode);
    double median =
        fractionsByNode.isEmpty() ? 0 : Quantiles.median().compute(fractionsByNode.values());
    contendedIds =
        fractionsByNode.keySet().stream()
            .filter(nodeId ->
                getStolenFraction(nodeId) - median
                    > (contendedIds.contains(nodeId) ? EXCESS_FRACTION / 2 : EXCESS_FRACTION))
            .collect(Collectors.toUnmodifiableSet());
  }

  public double getStolenFraction(long nodeId) {
    return fractionsByNode.getOrDefault(nodeId, 0.0);
  }

  public Set<Long> getContendedIds() {
    return contendedIds;
  }
}
