package org.nunatak.query.distributed;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Chooses the nodes of stages. Each node costs calls and may be the one that is late, so a stage
 * gets only as many as it has work for. See journal/stage-placement.md.
 */
final class NodeSelector {
  /** The processed rows, about a millisecond on all cores, that justify one more node. */
  static final long ROWS_PER_NODE = 100_000;

  /** The weight of a node that should get a task only if too few other replicas can. */
  static final double RESERVED_WEIGHT = 0.5;

  /** A slow node's calls are slow too, so it helps only if the others have this many rows each. */
  private static final double MIN_ROW_COUNT_FOR_SLOW_NODE = 10_000_000;

  private static final double MAX_SLOW_WEIGHT = 0.55;

  private final double[] weights;
  private final BitSet workers;
  private final int firstNode;

  /**
   * Creates a selector among nodes that are numbered from 0. A node of weight 0 is chosen only if
   * there is no other.
   *
   * @param workers the nodes that may get any task; the others get only their own keys
   * @param firstNode the worker from which they are taken in turn
   */
  NodeSelector(double[] weights, BitSet workers, int firstNode) {
    this.weights = weights;
    this.workers = workers;
    this.firstNode = firstNode;
  }

  int getNodeCount() {
    return weights.length;
  }

  BitSet getWorkers() {
    return workers;
  }

  /** Returns up to {@code nodeCount} workers. */
  BitSet selectWorkers(int nodeCount) {
    return BitSets.collect(Arrays.stream(removeSlowNodes(listInTurn(workers))).limit(nodeCount));
  }

  /** Returns those of {@code replicas} that share {@code rowCount} processed rows of their keys. */
  int[] selectReplicas(BitSet replicas, double rowCount) {
    int[] usableReplicas = retainIfAny(listInTurn(replicas), node -> weights[node] > 0);
    int[] fastReplicas = removeSlowNodes(usableReplicas);
    if (rowCount >= MIN_ROW_COUNT_FOR_SLOW_NODE * fastReplicas.length) {
      // Among many replica groups, some would else have one node for the work of three.
      return fastReplicas.length == 1 ? usableReplicas : retainIfAny(usableReplicas, workers::get);
    }
    IntArrays.stableSort(fastReplicas, (a, b) -> Double.compare(weights[b], weights[a]));
    return Arrays.copyOf(
        fastReplicas,
        Math.clamp((long) Math.ceil(rowCount / ROWS_PER_NODE), 1, fastReplicas.length));
  }

  /**
   * Returns those of {@code replicas} that may take over work. A slow or reserved one only helps a
   * lone worker, because the next stage would also wait for its rows.
   */
  BitSet selectHelpers(BitSet replicas) {
    BitSet helpers =
        BitSets.collect(
            replicas.stream().filter(node -> workers.get(node) && weights[node] > MAX_SLOW_WEIGHT));
    return helpers.cardinality() > 1
        ? helpers
        : BitSets.collect(replicas.stream().filter(node -> weights[node] > 0));
  }

  private int[] listInTurn(BitSet nodes) {
    return IntStream.concat(
            nodes.stream().filter(node -> node >= firstNode),
            nodes.stream().filter(node -> node < firstNode))
        .toArray();
  }

  private int[] removeSlowNodes(int[] nodes) {
    return retainIfAny(nodes, node -> weights[node] > MAX_SLOW_WEIGHT);
  }

  private static int[] retainIfAny(int[] nodes, IntPredicate isKept) {
    int[] keptNodes = Arrays.stream(nodes).filter(isKept).toArray();
    return keptNodes.length > 0 ? keptNodes : nodes.clone();
  }
}
