package org.nunatak.placement;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Moves replicas to even out the nodes' sizes and read work.
 *
 * <p>Both are taken relative to their means. A move must lower their weighted sum of squares by a
 * margin, so no sequence of moves returns to an earlier layout and noise causes none. Among such
 * moves, those that keep neighbouring ranges together are preferred, because a scan or a sorted
 * batch of lookups then involves few nodes.
 */
final class MovePolicy {
  private record Move(RangePlan range, NodePlan target, double score) {}

  private static final double SIZE_MARGIN = 0.05;
  private static final double WORK_MARGIN = 0.15;
  private static final double WORK_WEIGHT = 0.25;
  private static final double SCORE_FACTOR_PER_NEIGHBOUR = 2;

  /** Bounds on the work of one round. */
  private static final int MAX_SEARCH_COUNT = 96;

  private static final int TARGETS_PER_ZONE = 4;

  /** How long a moved range stays, unless it is small enough to be copied at no noticeable cost. */
  private static final long COOLDOWN_NANOS = Duration.ofSeconds(20).toNanos();

  private final ClusterPlan plan;
  private final Predicate<RangePlan> isCandidate;
  private final double meanSize;

  /** Only ranges that satisfy {@code isCandidate} are moved. */
  MovePolicy(ClusterPlan plan, Predicate<RangePlan> isCandidate) {
    this.plan = plan;
    this.isCandidate = isCandidate;
    meanSize = plan.eligibleNodes.stream().mapToDouble(node -> node.size).average().orElse(1);
  }

  static void startCooldown(ClusterPlan plan, RangePlan range) {
    range.estimate.nextMoveNanos = plan.nowNanos + COOLDOWN_NANOS;
  }

  void planMoves() {
    if (!plan.hasSpareNodes()) {
      return;
    }
    List<NodePlan> sources = new ArrayList<>(plan.eligibleNodes);
    Set<RangePlan> movedRanges = new LinkedHashSet<>();
    List<NodePlan> targets = selectTargets();
    for (int count = 0; count < MAX_SEARCH_COUNT && !sources.isEmpty(); count++) {
      NodePlan source = Collections.max(sources, Comparator.comparingDouble(this::getExcess));
      Move move = findBestMove(source, targets);
      if (move == null) {
        sources.remove(source);
        continue;
      }
      RangePlan range = move.range();
      List<NodePlan> replicas = range.voters.contains(source) ? range.voters : range.nonVoters;
      range.changeReplicas(() -> replicas.set(replicas.indexOf(source), move.target()));
      movedRanges.add(range);
      targets = selectTargets();
    }
    movedRanges.stream()
        .filter(range -> range.estimate.byteCount > RangePlan.BASE_BYTES)
        .forEach(range -> startCooldown(plan, range));
  }

  private @Nullable Move findBestMove(NodePlan source, List<NodePlan> targets) {
    Move best = null;
    for (RangePlan range : source.ranges) {
      if (plan.nowNanos - range.estimate.nextMoveNanos < 0) {
        continue;
      }
      for (NodePlan target : targets) {
        double gain = computeGain(range, source, target);
        if (gain > 0 && isPermitted(range, source, target)) {
          double score =
              gain
                  * Math.pow(
                      SCORE_FACTOR_PER_NEIGHBOUR,
                      countNeighbours(range, target) - countNeighbours(range, source));
          if (best == null || score > best.score()) {
            best = new Move(range, target, score);
          }
        }
      }
    }
    return best;
  }

  /** Returns half the decrease of the sum of squares, less the margins. */
  private double computeGain(RangePlan range, NodePlan source, NodePlan target) {
    double size = range.getSize() / meanSize;
    double work = getRelativeWork(range.getWorkPerReplica());
    return size * ((source.size - target.size) / meanSize - size - SIZE_MARGIN)
        + WORK_WEIGHT
            * work
            * (getRelativeWork(source.readWork - target.readWork) - work - WORK_MARGIN);
  }

  private boolean isPermitted(RangePlan range, NodePlan source, NodePlan target) {
    boolean keepsZoneSpread =
        source.zone.equals(target.zone)
            || !range.voters.contains(source)
            || range.countVotersInZone(target.zone) < range.countVotersInZone(source.zone);
    return keepsZoneSpread
        && !range.isAssignedTo(target)
        && target.canReceive(range)
        && range.isMovable()
        && isCandidate.test(range);
  }

  /** Returns the smallest and the least busy nodes of each zone. */
  private List<NodePlan> selectTargets() {
    Set<NodePlan> targets = new LinkedHashSet<>();
    addLowestNodes(targets, Comparator.comparingDouble(node -> node.size));
    if (plan.meanWork > 0) {
      addLowestNodes(targets, Comparator.comparingDouble(node -> node.readWork));
    }
    return List.copyOf(targets);
  }

  private void addLowestNodes(Set<NodePlan> targets, Comparator<NodePlan> order) {
    Map<String, Integer> countsByZone = new HashMap<>();
    for (NodePlan node : plan.eligibleNodes.stream().sorted(order).toList()) {
      if (countsByZone.merge(node.zone, 1, Integer::sum) <= TARGETS_PER_ZONE) {
        targets.add(node);
      }
    }
  }

  private double getExcess(NodePlan node) {
    return Math.max(node.size / meanSize - 1, WORK_WEIGHT * (getRelativeWork(node.readWork) - 1));
  }

  private double getRelativeWork(double work) {
    return plan.meanWork == 0 ? 0 : work / plan.meanWork;
  }

  private static int countNeighbours(RangePlan range, NodePlan node) {
    return (range.previous != null && range.previous.isAssignedTo(node) ? 1 : 0)
        + (range.next != null && range.next.isAssignedTo(node) ? 1 : 0);
  }
}
