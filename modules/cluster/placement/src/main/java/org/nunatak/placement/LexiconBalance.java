package org.nunatak.placement;

import java.util.Comparator;
import java.util.List;
import org.nunatak.protocol.Span;
import org.nunatak.term.TermIds;

/**
 * Evens out the number of lexicon shards per node. Shards are hash partitions of equal expected
 * size, so this needs no statistics and is not disturbed by growth.
 */
final class LexiconBalance implements Balance {
  private static final int MIN_RANGE_COUNT = 16;

  private final double meanShardCount;

  LexiconBalance(ClusterPlan plan) {
    meanShardCount =
        plan.eligibleNodes.stream().mapToInt(node -> node.shardCount).average().orElse(0);
  }

  /** Halves ranges until there is one per node, and none exceeds {@code rangeByteLimit}. */
  static void planSplits(ClusterPlan plan, long rangeByteLimit) {
    for (RangePlan range : plan.ranges) {
      boolean isTooLarge =
          range.shardCount > getShardLimit(plan) || range.estimate.byteCount > rangeByteLimit;
      if (range.shardCount > 1 && isTooLarge && range.isStable()) {
        plan.splitRange(
            range,
            List.of(Span.getShardKey(range.getSpan().getFirstShard() + range.shardCount / 2)));
      }
    }
  }

  static boolean isSplitForNodeCount(ClusterPlan plan) {
    return plan.ranges.stream().allMatch(range -> range.shardCount <= getShardLimit(plan));
  }

  @Override
  public boolean isCandidate(RangePlan range) {
    return range.shardCount > 0;
  }

  @Override
  public double getExcess(NodePlan node) {
    return node.shardCount;
  }

  @Override
  public List<Comparator<NodePlan>> getTargetOrders() {
    return List.of(Comparator.comparingInt(node -> node.shardCount));
  }

  @Override
  public double computeGain(RangePlan range, NodePlan source, NodePlan target) {
    return (double) range.shardCount * (source.shardCount - target.shardCount - range.shardCount);
  }

  @Override
  public boolean hasCapacityFor(NodePlan node, RangePlan range) {
    return node.shardCount + range.shardCount / 2.0 <= meanShardCount;
  }

  private static int getShardLimit(ClusterPlan plan) {
    return Math.max(1, TermIds.SHARD_COUNT / Math.max(MIN_RANGE_COUNT, plan.eligibleNodes.size()));
  }
}
