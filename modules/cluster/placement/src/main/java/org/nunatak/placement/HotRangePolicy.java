package org.nunatak.placement;

import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.nunatak.storage.key.Key;

/**
 * Cools a range whose replicas each do a large part of a node's mean read work: by splitting it, so
 * that the parts can move apart, or by adding read replicas if one key causes the work. Thresholds
 * are fractions of that mean.
 */
final class HotRangePolicy {
  /** Nothing is split or added while no node exceeds this. */
  private static final double OVERLOADED_NODE_WORK = 1.2;

  static final double HOT_REPLICA_WORK = 0.4;
  private static final double COLD_REPLICA_WORK = HOT_REPLICA_WORK / 2;

  /** How long the work of a new range is observed before it is split again. */
  private static final long OBSERVATION_NANOS = Duration.ofSeconds(2).toNanos();

  private HotRangePolicy() {}

  static void planHotRanges(ClusterPlan plan) {
    for (RangePlan range : plan.ranges) {
      if (plan.nowNanos - range.estimate.creationNanos < OBSERVATION_NANOS
          || !range.estimate.isMeasured) {
        continue;
      }
      if (isHot(plan, range) && range.isStable()) {
        List<Key> keys = SplitKeys.chooseByReadWork(range);
        if (!keys.isEmpty()) {
          plan.splitRange(range, keys);
        } else if (!range.estimate.readSamples.isEmpty()) {
          addReadReplicas(plan, range);
        }
      } else if (!range.nonVoters.isEmpty()
          && range.estimate.readWork.isMeasured()
          && range.isStable()) {
        removeReadReplicas(plan, range);
      }
    }
  }

  private static boolean isHot(ClusterPlan plan, RangePlan range) {
    return plan.meanWork > 0
        && range.getWorkPerReplica() > HOT_REPLICA_WORK * plan.meanWork
        && Stream.concat(range.voters.stream(), range.nonVoters.stream())
            .anyMatch(node -> node.readWork > OVERLOADED_NODE_WORK * plan.meanWork);
  }

  private static void addReadReplicas(ClusterPlan plan, RangePlan range) {
    long missingCount =
        (long) Math.ceil(range.readWork / (HOT_REPLICA_WORK * plan.meanWork))
            - range.getReplicaCount();
    List<NodePlan> added =
        plan.eligibleNodes.stream()
            .filter(node -> !range.isAssignedTo(node) && node.canReceive(range))
            .sorted(Comparator.comparingDouble(node -> node.readWork))
            .limit(Math.max(0, missingCount))
            .toList();
    range.changeReplicas(() -> range.nonVoters.addAll(added));
  }

  private static void removeReadReplicas(ClusterPlan plan, RangePlan range) {
    double usefulCount =
        plan.meanWork == 0 ? 0 : Math.ceil(range.readWork / (COLD_REPLICA_WORK * plan.meanWork));
    while (!range.nonVoters.isEmpty() && range.getReplicaCount() > usefulCount) {
      NodePlan busiest =
          Collections.max(range.nonVoters, Comparator.comparingDouble(node -> node.readWork));
      range.changeReplicas(() -> range.nonVoters.remove(busiest));
    }
  }
}
