package org.nunatak.placement;

import java.util.List;
import java.util.function.Predicate;
import org.nunatak.protocol.Keyspace;

/**
 * Splits the ranges that announced loads will fill, and spreads them while they are cheap to move.
 */
final class ScatterPolicy {
  private ScatterPolicy() {}

  /** Plans the next step, and returns whether there is none left. */
  static boolean planScatter(ClusterPlan plan) {
    SplitPolicy.planLoadSplits(plan);
    if (plan.hasReshaping()) {
      return false;
    }
    List<RangePlan> scattered = plan.ranges.stream().filter(ScatterPolicy::isScattered).toList();
    if (scattered.stream().anyMatch(ScatterPolicy::isChanging)) {
      return false;
    }
    if (isUneven(plan, scattered)) {
      // Each order is spread by itself, because the orders differ widely in their read work.
      scattered.forEach(range -> range.setLoadCounted(false));
      for (Keyspace keyspace : Keyspace.values()) {
        Predicate<RangePlan> isSelected =
            range -> isScattered(range) && range.getSpan().keyspace() == keyspace;
        List<RangePlan> selected = scattered.stream().filter(isSelected).toList();
        selected.forEach(range -> range.setLoadCounted(true));
        if (keyspace == Keyspace.SPO && plan.subjectStripeCount > 1) {
          StripePolicy.planStripes(plan, selected);
        } else {
          MovePlanner.planMoves(plan, new StatementBalance(plan, isSelected));
        }
      }
    }
    return scattered.stream().noneMatch(ScatterPolicy::isChanging);
  }

  /** Returns whether some node would exceed the mean size by more than two full ranges. */
  private static boolean isUneven(ClusterPlan plan, List<RangePlan> scattered) {
    double meanSize =
        plan.eligibleNodes.stream().mapToDouble(node -> node.size).average().orElse(0);
    return scattered.stream()
        .flatMap(range -> range.voters.stream())
        .anyMatch(node -> node.size > meanSize + 2 * plan.rangeByteLimit);
  }

  private static boolean isScattered(RangePlan range) {
    return range.loadBytes > Math.max(RangePlan.BASE_BYTES, 2 * range.estimate.byteCount);
  }

  private static boolean isChanging(RangePlan range) {
    return !range.isStable() && range.voters.stream().allMatch(NodePlan::isEligible);
  }
}
