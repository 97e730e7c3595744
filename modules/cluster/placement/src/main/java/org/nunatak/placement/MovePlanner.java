package org.nunatak.placement;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Plans the moves that improve a {@link Balance}, while keeping reads on few nodes. It prefers to
 * move all voters of a range to an existing replica group, takes ranges from the ends of runs of
 * adjacent ranges, and continues each move along its run.
 */
final class MovePlanner {
  private record Move(RangePlan range, List<NodePlan> voters, double score) {}

  private static final double GROUP_SCORE_FACTOR = 8;
  private static final double SCORE_FACTOR_PER_NEIGHBOUR = 3;

  /** For the end of a run that another group is still taking over. */
  private static final double CONTESTED_SCORE_FACTOR = 0.1;

  private static final int MAX_SEARCH_COUNT = 1024;

  private final ClusterPlan plan;
  private final Balance balance;
  private final Set<RangePlan> movedRanges = new LinkedHashSet<>();

  private MovePlanner(ClusterPlan plan, Balance balance) {
    this.plan = plan;
    this.balance = balance;
  }

  static void planMoves(ClusterPlan plan, Balance balance) {
    if (plan.hasSpareNodes()) {
      new MovePlanner(plan, balance).searchMoves();
    }
  }

  private void searchMoves() {
    List<NodePlan> sources = new ArrayList<>(plan.eligibleNodes);
    sources.removeIf(node -> !plan.isMovePermitted(node));
    MoveTargets targets = MoveTargets.selectTargets(plan, balance);
    for (int count = 0; count < MAX_SEARCH_COUNT && !sources.isEmpty(); count++) {
      NodePlan source = Collections.max(sources, Comparator.comparingDouble(balance::getExcess));
      Move move = findBestMove(source, targets);
      if (move == null) {
        sources.remove(source);
      } else if (canStart(move.range(), move.voters())) {
        moveRun(move);
        targets = MoveTargets.selectTargets(plan, balance);
      } else {
        // Waiting for the targets' copies to end keeps a better layout than the next best move.
        sources.removeAll(move.range().voters);
      }
    }
    movedRanges.stream()
        .filter(range -> range.estimate.byteCount > RangePlan.BASE_BYTES)
        .forEach(range -> range.startCooldown(plan.nowNanos));
  }

  private void moveRun(Move move) {
    List<NodePlan> sources = List.copyOf(move.range().voters);
    List<NodePlan> added = subtractNodes(move.voters(), sources);
    RangePlan following = move.range().next;
    boolean isForward = following != null && following.hasVoters(sources);
    RangePlan range = move.range();
    do {
      range.setVoters(move.voters());
      movedRanges.add(range);
      range = isForward ? range.next : range.previous;
    } while (range != null
        && range.hasVoters(sources)
        && isCandidate(range)
        && computeGain(range, move.voters()) > 0
        && haveCapacityFor(added, range)
        && canStart(range, move.voters()));
  }

  private @Nullable Move findBestMove(NodePlan source, MoveTargets targets) {
    Move best = null;
    for (RangePlan range : source.ranges) {
      if (!range.voters.contains(source) || !isCandidate(range)) {
        continue;
      }
      for (List<NodePlan> group : targets.groups()) {
        if (!group.contains(source)) {
          best = selectBetterMove(best, range, group, GROUP_SCORE_FACTOR);
        }
      }
      for (NodePlan target : targets.nodes()) {
        if (!range.voters.contains(target) && balance.computeGain(range, source, target) > 0) {
          List<NodePlan> voters = new ArrayList<>(range.voters);
          voters.set(voters.indexOf(source), target);
          best = selectBetterMove(best, range, voters, 1);
        }
      }
    }
    return best;
  }

  private @Nullable Move selectBetterMove(
      @Nullable Move best, RangePlan range, List<NodePlan> voters, double factor) {
    double gain = computeGain(range, voters);
    if (gain <= 0 || !range.permitsVoters(voters)) {
      return best;
    }
    double score =
        gain
            * factor
            * scoreNeighbour(range, range.previous, voters)
            * scoreNeighbour(range, range.next, voters);
    return best == null || score > best.score() ? new Move(range, voters, score) : best;
  }

  /** Returns the mean gain of the replicas that move. */
  private double computeGain(RangePlan range, List<NodePlan> voters) {
    List<NodePlan> removed = subtractNodes(range.voters, voters);
    List<NodePlan> added = subtractNodes(voters, range.voters);
    double gain = 0;
    for (int index = 0; index < removed.size(); index++) {
      gain += balance.computeGain(range, removed.get(index), added.get(index));
    }
    return removed.isEmpty() ? 0 : gain / removed.size();
  }

  private double scoreNeighbour(
      RangePlan range, @Nullable RangePlan neighbour, List<NodePlan> voters) {
    if (neighbour == null) {
      return 1;
    } else if (neighbour.hasVoters(voters)) {
      return SCORE_FACTOR_PER_NEIGHBOUR;
    } else if (neighbour.hasVoters(range.voters)) {
      return 1 / SCORE_FACTOR_PER_NEIGHBOUR;
    }
    return haveCapacityFor(neighbour.voters, range) ? CONTESTED_SCORE_FACTOR : 1;
  }

  private boolean isCandidate(RangePlan range) {
    return balance.isCandidate(range)
        && plan.nowNanos - range.estimate.nextMoveNanos >= 0
        && range.voters.size() == plan.replicationFactor
        && range.isMovable();
  }

  private boolean haveCapacityFor(List<NodePlan> nodes, RangePlan range) {
    return nodes.stream().allMatch(node -> balance.hasCapacityFor(node, range));
  }

  private static boolean canStart(RangePlan range, List<NodePlan> voters) {
    return range.permitsVoters(voters)
        && voters.stream().allMatch(node -> range.voters.contains(node) || node.canReceive(range));
  }

  private static List<NodePlan> subtractNodes(List<NodePlan> nodes, List<NodePlan> excluded) {
    List<NodePlan> remainder = new ArrayList<>(nodes);
    remainder.removeAll(excluded);
    return remainder;
  }
}
