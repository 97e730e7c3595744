package org.nunatak.query.distributed;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.nunatak.query.stage.StagePlanner;

/**
 * Chooses the nodes of one stage. Each node costs calls and may be the one that is late, so a stage
 * gets only as many as its last run had work for. See journal/stage-placement.md.
 */
final class NodeSelector {
  /** The processed rows, about a millisecond on all cores, that justify one more replica. */
  private static final double ROWS_PER_REPLICA = 100_000;

  /** A slow node's calls are slow too, so it helps only if the others have this many rows each. */
  private static final double MIN_ROW_COUNT_FOR_SLOW_NODE = 10_000_000;

  private static final double MAX_SLOW_WEIGHT = 0.55;
  static final int BUCKETS_PER_NODE = 10;

  private final double[] weights;
  private final long @Nullable [] lastRowCounts;

  /**
   * Creates a selector among nodes that are numbered from 0. A node of weight 0 is chosen only if
   * there is no other.
   *
   * @param lastRowCounts the rows that each node processed in the stage's last run, if there was
   *     one
   */
  NodeSelector(double[] weights, long @Nullable [] lastRowCounts) {
    this.weights = weights;
    this.lastRowCounts = lastRowCounts;
  }

  double getWeight(int node) {
    return weights[node];
  }

  /**
   * Returns the node of each hash bucket, with buckets in proportion to the weights.
   *
   * @param plannedNodeCount the number of nodes if the stage has not run before
   * @param firstNode the node from which they are taken in turn
   */
  int[] selectHashBuckets(int plannedNodeCount, int firstNode) {
    int nodeCount =
        lastRowCounts == null
            ? plannedNodeCount
            : StagePlanner.countHashNodes((double) Arrays.stream(lastRowCounts).sum());
    int[] nodes =
        IntStream.range(0, weights.length)
            .map(offset -> (firstNode + offset) % weights.length)
            .toArray();
    return Arrays.stream(removeSlowNodes(nodes))
        .limit(nodeCount)
        .flatMap(node ->
            IntStream.generate(() -> node)
                .limit(Math.max(1, Math.round(weights[node] * BUCKETS_PER_NODE))))
        .toArray();
  }

  /** Returns those of {@code replicas} that share the keys of their range. */
  int[] selectReplicas(int[] replicas) {
    int[] fastReplicas = removeSlowNodes(replicas);
    long[] rowCounts = lastRowCounts;
    if (rowCounts == null) {
      return fastReplicas;
    }
    long rowCount = Arrays.stream(replicas).mapToLong(node -> rowCounts[node]).sum();
    if (rowCount >= MIN_ROW_COUNT_FOR_SLOW_NODE * fastReplicas.length) {
      return removeNodes(replicas, 0);
    }
    IntArrays.stableSort(fastReplicas, (a, b) -> Double.compare(weights[b], weights[a]));
    return Arrays.copyOf(
        fastReplicas,
        Math.clamp((long) Math.ceil(rowCount / ROWS_PER_REPLICA), 1, fastReplicas.length));
  }

  /** Returns a copy of {@code nodes} without the slow ones, unless all are slow. */
  private int[] removeSlowNodes(int[] nodes) {
    return removeNodes(removeNodes(nodes, 0), MAX_SLOW_WEIGHT);
  }

  private int[] removeNodes(int[] nodes, double maxWeight) {
    int[] keptNodes = Arrays.stream(nodes).filter(node -> weights[node] > maxWeight).toArray();
    return keptNodes.length > 0 ? keptNodes : nodes.clone();
  }
}
