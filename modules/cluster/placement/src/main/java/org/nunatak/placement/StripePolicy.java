package org.nunatak.placement;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Assigns the SPO ranges of announced loads to the replica groups in turn. Subjects of one kind are
 * adjacent, so with one run per group, few nodes would scan them. See journal/subject-stripes.md.
 */
final class StripePolicy {

  /** Shorter runs stay, so that a stripe beside an earlier one of its group is final. */
  private static final int MIN_DIVIDED_STRIPE_COUNT = 3;

  private StripePolicy() {}

  /** Divides the long runs among {@code ranges}, which are sorted and whose loads are counted. */
  static void planStripes(ClusterPlan plan, List<RangePlan> ranges) {
    long stripeBytes =
        ranges.stream().mapToLong(RangePlan::getExpectedBytes).sum()
            * plan.replicationFactor
            / Math.max(1, plan.eligibleNodes.size())
            / plan.subjectStripeCount;
    List<List<RangePlan>> stripes =
        listRuns(ranges).stream()
            .map(run -> cutRun(run, stripeBytes))
            .filter(parts -> parts.size() >= MIN_DIVIDED_STRIPE_COUNT)
            .flatMap(List::stream)
            .toList();
    stripes.forEach(stripe -> stripe.forEach(range -> range.setLoadCounted(false)));
    for (List<RangePlan> stripe : stripes) {
      if (!tryAssignStripe(plan, stripe)) {
        break;
      }
    }
    ranges.forEach(range -> range.setLoadCounted(true));
  }

  private static List<List<RangePlan>> listRuns(List<RangePlan> ranges) {
    List<List<RangePlan>> runs = new ArrayList<>();
    for (RangePlan range : ranges.stream().filter(RangePlan::isMovable).toList()) {
      RangePlan last = runs.isEmpty() ? null : runs.getLast().getLast();
      if (last == null || !last.equals(range.previous) || !last.hasVoters(range.voters)) {
        runs.add(new ArrayList<>());
      }
      runs.getLast().add(range);
    }
    return runs;
  }

  /** A stripe has at least one range, and ends at the boundary closest to {@code stripeBytes}. */
  private static List<List<RangePlan>> cutRun(List<RangePlan> run, long stripeBytes) {
    List<List<RangePlan>> stripes = new ArrayList<>();
    long byteCount = 0;
    for (RangePlan range : run) {
      if (stripes.isEmpty() || byteCount + range.getExpectedBytes() / 2 > stripeBytes) {
        stripes.add(new ArrayList<>());
        byteCount = 0;
      }
      stripes.getLast().add(range);
      byteCount += range.getExpectedBytes();
    }
    return stripes;
  }

  /** Returns false if the smallest group must first finish its copies. */
  private static boolean tryAssignStripe(ClusterPlan plan, List<RangePlan> stripe) {
    RangePlan previous = stripe.getFirst().previous;
    List<NodePlan> voters =
        MoveTargets.selectTargets(plan, new StatementBalance(plan, _ -> true)).groups().stream()
            .filter(group -> previous == null || !previous.hasVoters(group))
            .filter(group -> stripe.stream().allMatch(range -> range.permitsVoters(group)))
            .min(
                Comparator.comparingDouble(
                    group -> group.stream().mapToDouble(node -> node.size).sum()))
            .orElse(List.copyOf(stripe.getFirst().voters));
    for (RangePlan range : stripe) {
      if (!voters.stream().allMatch(node -> node.canReceive(range))) {
        return false;
      }
      range.setVoters(voters);
      range.setLoadCounted(true);
    }
    return true;
  }
}
