package org.nunatak.placement;

import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;

/**
 * Evens out the nodes' sizes and read work by moving statement ranges.
 *
 * <p>Both are taken relative to their means. A move must lower their weighted sum of squares by a
 * margin, so no sequence of moves returns to an earlier layout and noise causes none.
 */
final class StatementBalance implements Balance {
  private static final double SIZE_MARGIN = 0.05;
  private static final double WORK_MARGIN = 0.15;
  private static final double WORK_WEIGHT = 0.25;

  /** Read work is ignored between two nodes that both do less than this. */
  private static final double TOLERATED_WORK = 1.25;

  /** A range with less work than this, and less than this fraction of the size limit, stays. */
  private static final double MIN_MOVED_SHARE = 0.05;

  private final ClusterPlan plan;
  private final Predicate<RangePlan> filter;
  private final double meanSize;

  /** Only ranges that satisfy {@code filter} are moved. */
  StatementBalance(ClusterPlan plan, Predicate<RangePlan> filter) {
    this.plan = plan;
    this.filter = filter;
    meanSize = plan.eligibleNodes.stream().mapToDouble(node -> node.size).average().orElse(1);
  }

  @Override
  public boolean isCandidate(RangePlan range) {
    double share =
        Math.max(
            (double) range.getExpectedBytes() / plan.rangeByteLimit,
            getRelativeWork(range.getWorkPerReplica()));
    return range.shardCount == 0 && share >= MIN_MOVED_SHARE && filter.test(range);
  }

  @Override
  public double getExcess(NodePlan node) {
    return Math.max(node.size / meanSize - 1, WORK_WEIGHT * (getRelativeWork(node.readWork) - 1));
  }

  @Override
  public List<Comparator<NodePlan>> getTargetOrders() {
    Comparator<NodePlan> bySize = Comparator.comparingDouble(node -> node.size);
    return plan.meanWork == 0
        ? List.of(bySize)
        : List.of(bySize, Comparator.comparingDouble(node -> node.readWork));
  }

  /** Returns half the decrease of the sum of squares, less the margins. */
  @Override
  public double computeGain(RangePlan range, NodePlan source, NodePlan target) {
    double size = range.getSize() / meanSize;
    double sizeGain = size * ((source.size - target.size) / meanSize - size - SIZE_MARGIN);
    double work = getRelativeWork(range.getWorkPerReplica());
    double workGain =
        work * (getRelativeWork(source.readWork - target.readWork) - work - WORK_MARGIN);
    return sizeGain
        + WORK_WEIGHT
            * (getRelativeWork(source.readWork) > TOLERATED_WORK
                ? workGain
                : Math.min(0, workGain));
  }

  @Override
  public boolean hasCapacityFor(NodePlan node, RangePlan range) {
    return node.size + range.getSize() / 2.0 <= meanSize
        && getRelativeWork(node.readWork + range.getWorkPerReplica()) <= TOLERATED_WORK;
  }

  private double getRelativeWork(double work) {
    return plan.meanWork == 0 ? 0 : work / plan.meanWork;
  }
}
