package org.nunatak.query.distributed;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.nunatak.rpc.Peer;

/**
 * The relative shares of work that nodes get. A stage waits for its slowest node, so one that is
 * slower or busier than the others gets fewer rows in later queries. Thread-safe.
 */
final class NodeWeights {
  private static final double MIN_WEIGHT = 0.4;
  private static final double MAX_WEIGHT = 1.6;

  /** Small, because a frequent key also makes one node late. */
  private static final double GAIN = 0.1;

  /** Shorter tasks mostly wait for messages. */
  private static final double MIN_MEAN_NANOS = 10e6;

  private final Map<Long, Double> weightsByNode = new ConcurrentHashMap<>();

  double getWeight(Peer node) {
    return weightsByNode.getOrDefault(node.nodeId(), 1.0);
  }

  /** Records the times of the tasks of a stage whose rows were spread by these weights. */
  void recordTasks(Map<Peer, Long> elapsedNanosByNode) {
    double meanLogNanos =
        elapsedNanosByNode.values().stream()
            .mapToDouble(nanos -> Math.log(nanos + 1.0))
            .average()
            .orElse(0);
    if (meanLogNanos >= Math.log(MIN_MEAN_NANOS)) {
      elapsedNanosByNode.forEach((node, nanos) -> {
        double factor = Math.exp(GAIN * (meanLogNanos - Math.log(nanos + 1.0)));
        weightsByNode.put(
            node.nodeId(), Math.clamp(getWeight(node) * factor, MIN_WEIGHT, MAX_WEIGHT));
      });
    }
  }
}
