package org.nunatak.placement;

import com.google.common.collect.ImmutableSortedMultiset;
import com.google.common.collect.Lists;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nunatak.protocol.ClusterSettings;
import org.nunatak.protocol.ClusterState;
import org.nunatak.protocol.KeySample;
import org.nunatak.protocol.NodeInfo;
import org.nunatak.protocol.OpenLoad;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The placement policies in their order of priority: repair, the initial layout, the lexicon,
 * preparation for loads, splits, read replicas, merges and moves. While a member is unreachable,
 * only repairs and the preparation for loads are planned. Deterministic, and without state that a
 * new leader could not rebuild.
 */
public final class Balancer implements Placement {
  private static final Logger LOGGER = LoggerFactory.getLogger(Balancer.class);
  private static final long IDLE_ROUND_INTERVAL_NANOS = Duration.ofMillis(500).toNanos();

  /** The time in which all nodes report the sizes that a publication has given their ranges. */
  private static final long SIZE_REPORT_DELAY_NANOS = Duration.ofSeconds(3).toNanos();

  /** A node that stores nothing is removed after this many repair delays of silence. */
  private static final int REMOVAL_DELAY_FACTOR = 5;

  private final ClusterSettings settings;
  private final RangeEstimator estimator = new RangeEstimator();
  private final InitialLayout initialLayout = new InitialLayout();

  private final AnnouncedLoads loads = new AnnouncedLoads();
  private final MembershipDelay membership;
  private ClusterState lastState = ClusterState.EMPTY;
  private long lastRoundNanos;
  private @Nullable Long lastStagingNanos;

  public Balancer(ClusterSettings settings) {
    this.settings = settings;
    membership = new MembershipDelay(settings.repairDelay());
  }

  @Override
  public List<PlacementAction> planActions(ClusterObservation observation) {
    ClusterState state = observation.getState();
    long nowNanos = observation.getNanoTime();
    loads.updateLoads(state);
    if (!loads.isPreparing()
        && state.equals(lastState)
        && nowNanos - lastRoundNanos < IDLE_ROUND_INTERVAL_NANOS) {
      return List.of();
    }

    ClusterPlan plan =
        new ClusterPlan(
            observation,
            settings,
            estimator.updateEstimates(observation),
            loads.getSortedSamples());
    membership.addObservation(
        nowNanos, plan.hasUnreachableNode(), state.getNodes().size() > lastState.getNodes().size());
    lastState = state;
    lastRoundNanos = nowNanos;

    RepairPolicy repairPolicy = new RepairPolicy(plan);
    repairPolicy.planRepairs();
    // A publish needs a majority of the voters that received the load's segments.
    boolean mayMoveVoters = state.getLoads().stream().noneMatch(OpenLoad::isStaging);
    if (mayMoveVoters) {
      repairPolicy.planVoterDrains();
      repairPolicy.planZoneMoves();
    } else {
      lastStagingNanos = nowNanos;
    }
    if (settings.isBalancingEnabled()) {
      planBalancing(plan, mayMoveVoters);
    } else {
      loads.markAllPrepared();
    }
    List<PlacementAction> actions = plan.collectActions();
    actions.addAll(planRemovals(plan, state));
    if (!actions.isEmpty()) {
      LOGGER.info(
          "planned {}",
          ImmutableSortedMultiset.copyOf(
              Lists.transform(actions, action -> action.getClass().getSimpleName())));
    }
    return actions;
  }

  @Override
  public List<Long> chooseLogVoters(ClusterObservation observation) {
    return LogVoterPolicy.chooseVoters(observation, settings);
  }

  @Override
  public void addLoadSamples(long loadId, List<KeySample> samples) {
    loads.addSamples(loadId, samples);
  }

  @Override
  public boolean isLoadPrepared(long loadId, ClusterObservation observation) {
    return loads.isPrepared(loadId);
  }

  private void planBalancing(ClusterPlan plan, boolean mayMoveVoters) {
    LexiconBalance.planSplits(plan, settings.rangeByteLimit());
    if (mayMoveVoters && initialLayout.planLayout(plan)) {
      return;
    }
    boolean isMembershipSteady = membership.isSteady();
    if (mayMoveVoters && isMembershipSteady && plan.groups != null && hasEstimates(plan)) {
      plan.groups.planRegrouping(plan);
    }
    // Loads stage no lexicon segments, so the lexicon can move at any time.
    if (isMembershipSteady && !plan.hasReshaping()) {
      MovePlanner.planMoves(plan, new LexiconBalance(plan));
    }
    if (loads.isPreparing()) {
      if (!mayMoveVoters || ScatterPolicy.planScatter(plan)) {
        loads.markAllPrepared();
      }
    } else if (isMembershipSteady && hasEstimates(plan)) {
      SplitPolicy.planSizeSplits(plan);
      HotRangePolicy.planHotRanges(plan);
      if (lastStagingNanos == null || plan.nowNanos - lastStagingNanos > SIZE_REPORT_DELAY_NANOS) {
        RangeMergePolicy.planMerges(plan);
        MovePlanner.planMoves(plan, new StatementBalance(plan, range -> range.estimate.isMeasured));
      }
    }
  }

  private List<PlacementAction> planRemovals(ClusterPlan plan, ClusterState state) {
    Duration removalDelay = settings.repairDelay().multipliedBy(REMOVAL_DELAY_FACTOR);
    List<PlacementAction> removals = new ArrayList<>();
    for (NodeInfo member : state.getNodes()) {
      NodePlan node = plan.getNode(member.getNodeId());
      if (node.role == NodeRole.LEAVING
          && (member.state() != NodeInfo.State.ACTIVE
              || node.silenceDuration.compareTo(removalDelay) > 0)
          && !state.getLogVoters().contains(node.nodeId)
          && plan.ranges.stream().noneMatch(range -> range.range.isStoredOn(node.nodeId))) {
        removals.add(new PlacementAction.RemoveNode(node.nodeId));
      }
    }
    return removals;
  }

  /** Returns false while a new leader still awaits the first reports of healthy ranges. */
  private static boolean hasEstimates(ClusterPlan plan) {
    return plan.ranges.stream().allMatch(range -> range.estimate.isKnown || !range.isMovable());
  }
}
