package org.nunatak.placement;

import java.util.List;
import org.nunatak.storage.key.Key;

/** Splits ranges of statements that are, or after an announced load will be, too large. */
final class SplitPolicy {
  private SplitPolicy() {}

  static void planSizeSplits(ClusterPlan plan) {
    for (RangePlan range : plan.ranges) {
      if (range.shardCount == 0
          && range.estimate.byteCount > plan.rangeByteLimit
          && range.isStable()) {
        splitIfPossible(plan, range, SplitKeys.chooseBySize(range));
      }
    }
  }

  static void planLoadSplits(ClusterPlan plan) {
    for (RangePlan range : plan.ranges) {
      if (range.loadBytes > plan.rangeByteLimit && range.isStable()) {
        // Parts start below the limit, so that they do not split again as soon as they are filled.
        splitIfPossible(
            plan,
            range,
            SplitKeys.chooseByLoadSamples(range, Math.max(1, plan.rangeByteLimit * 2 / 3)));
      }
    }
  }

  private static void splitIfPossible(ClusterPlan plan, RangePlan range, List<Key> keys) {
    if (!keys.isEmpty()) {
      plan.splitRange(range, keys);
    }
  }
}
