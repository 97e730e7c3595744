package org.nunatak.placement;

import java.time.Duration;
import java.util.EnumMap;
import java.util.Map;
import org.nunatak.protocol.Keyspace;

/**
 * Merges small, cold neighbours of an index order. The thresholds are far below those of splits, so
 * a merged range does not split again.
 */
final class RangeMergePolicy {
  private static final long MIN_AGE_NANOS = Duration.ofMinutes(1).toNanos();
  private static final int MIN_RANGE_COUNT = 4;

  private static final double COLD_REPLICA_WORK = HotRangePolicy.HOT_REPLICA_WORK / 4;

  /** A range below this fraction of the size limit is moved to a neighbour in order to merge. */
  private static final double FRAGMENT_SIZE_FRACTION = 0.05;

  private RangeMergePolicy() {}

  static void planMerges(ClusterPlan plan) {
    Map<Keyspace, Integer> rangeCounts = new EnumMap<>(Keyspace.class);
    plan.ranges.forEach(range -> rangeCounts.merge(range.getSpan().keyspace(), 1, Integer::sum));
    for (RangePlan left : plan.ranges) {
      RangePlan right = left.next;
      Keyspace keyspace = left.getSpan().keyspace();

      if (right == null
          || keyspace == Keyspace.LEXICON
          || rangeCounts.getOrDefault(keyspace, 0) <= MIN_RANGE_COUNT
          || !isMergeable(plan, left, right)) {
        continue;
      }
      if (left.range.voters().equals(right.range.voters())) {
        plan.mergeRanges(left, right);
        rangeCounts.merge(keyspace, -1, Integer::sum);
      } else if (left.getSize() < right.getSize()
          ? colocateFragment(plan, left, right)
          : colocateFragment(plan, right, left)) {
        rangeCounts.merge(keyspace, -1, Integer::sum);
      }
    }
  }

  private static boolean isMergeable(ClusterPlan plan, RangePlan left, RangePlan right) {
    return left.getExpectedBytes() + right.getExpectedBytes() < plan.rangeByteLimit / 2
        && (plan.meanWork == 0
            || left.getWorkPerReplica() + right.getWorkPerReplica()
                < COLD_REPLICA_WORK * plan.meanWork)
        && isMature(plan, left)
        && isMature(plan, right);
  }

  private static boolean isMature(ClusterPlan plan, RangePlan range) {
    return plan.nowNanos - range.estimate.creationNanos > MIN_AGE_NANOS
        && range.estimate.isMeasured
        && range.nonVoters.isEmpty()
        && range.isStable();
  }

  private static boolean colocateFragment(
      ClusterPlan plan, RangePlan fragment, RangePlan neighbour) {
    if (fragment.getExpectedBytes() > FRAGMENT_SIZE_FRACTION * plan.rangeByteLimit
        || !neighbour.voters.stream().allMatch(node -> node.canReceive(fragment))) {
      return false;
    }
    fragment.setVoters(neighbour.voters);
    // Neither takes part in another action until the next round, and both stay until they merge.
    fragment.isReshaped = true;
    neighbour.isReshaped = true;
    fragment.startCooldown(plan.nowNanos);
    neighbour.startCooldown(plan.nowNanos);
    return true;
  }
}
