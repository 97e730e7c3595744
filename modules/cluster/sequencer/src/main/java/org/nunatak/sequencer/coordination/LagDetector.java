package org.nunatak.sequencer.coordination;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * Finds the nodes that usually report the log later than most. A reader addresses each node of a
 * large cluster too rarely to learn that itself (journal/commit-tails.md).
 */
final class LagDetector {
  private static final int AVERAGE_LENGTH = 16;

  /** A node lags from this fraction of the samples until the fraction is below half of it. */
  private static final double LAGGING_FRACTION = 0.6;

  private final Map<Long, Double> lagFractionsByNode = new HashMap<>();
  private final Set<Long> laggingIds = new TreeSet<>();

  /** Adds a sample of the nodes' reported positions, and returns the lagging nodes. */
  List<Long> addSample(Map<Long, Long> positionsByNode) {
    lagFractionsByNode.keySet().retainAll(positionsByNode.keySet());
    laggingIds.retainAll(positionsByNode.keySet());
    long[] positions =
        positionsByNode.values().stream().mapToLong(Long::longValue).sorted().toArray();
    positionsByNode.forEach((nodeId, position) -> {
      double sample = position < positions[(positions.length - 1) / 2] ? 1 : 0;
      double fraction = lagFractionsByNode.getOrDefault(nodeId, 0.0);
      fraction += (sample - fraction) / AVERAGE_LENGTH;
      lagFractionsByNode.put(nodeId, fraction);
      if (fraction > LAGGING_FRACTION) {
        laggingIds.add(nodeId);
      } else if (fraction < LAGGING_FRACTION / 2) {
        laggingIds.remove(nodeId);
      }
    });
    return List.copyOf(laggingIds);
  }
}
