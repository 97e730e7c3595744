package org.nunatak.placement;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nunatak.cluster.ClusterSettings;
import org.nunatak.cluster.ClusterState;
import org.nunatak.cluster.KeySample;
import org.nunatak.cluster.NodeInfo;
import org.nunatak.cluster.OpenLoad;

/**
 * The placement policies in their order of priority: repair, preparation for loads, splits, hot
 * ranges, merges and moves. Deterministic, and without state that a new leader could not rebuild.
 */
public final class Balancer implements Placement {
  private static final long IDLE_ROUND_INTERVAL_NANOS = Duration.ofMillis(500).toNanos();

  /** A node that stores nothing is removed after this many repair delays of silence. */
  private static final int REMOVAL_DELAY_FACTOR = 5;

  private static final Comparator<KeySample> SAMPLE_ORDER =
      Comparator.comparing(KeySample::keyspace).thenComparing(KeySample::key);

  private final ClusterSettings settings;
  private final RangeEstimator estimator = new RangeEstimator();
  private final Map<Long, List<KeySample>> samplesByLoad = new TreeMap<>();
  private final Set<Long> preparedLoadIds = new HashSet<>();
  private List<KeySample> loadSamples = List.of();
  private @Nullable ClusterState lastState;
  private long lastRoundNanos;

  public Balancer(ClusterSettings settings) {
    this.settings = settings;
  }

  @Override
  public List<PlacementAction> planActions(ClusterObservation observation) {
    ClusterState state = observation.getState();
    if (samplesByLoad.keySet().removeIf(loadId -> !state.isLoadOpen(loadId))) {
      preparedLoadIds.retainAll(samplesByLoad.keySet());
      sortLoadSamples();
    }
    boolean isPreparing = preparedLoadIds.size() < samplesByLoad.size();
    if (!isPreparing
        && state.equals(lastState)
        && observation.getNanoTime() - lastRoundNanos < IDLE_ROUND_INTERVAL_NANOS) {
      return List.of();
    }
    lastState = state;
    lastRoundNanos = observation.getNanoTime();

    ClusterPlan plan =
        new ClusterPlan(observation, settings, estimator.updateEstimates(observation), loadSamples);
    RepairPolicy repairPolicy = new RepairPolicy(plan);
    repairPolicy.planRepairs();
    boolean mayMoveVoters = state.getLoads().stream().noneMatch(OpenLoad::isStaging);
    if (mayMoveVoters) {
      repairPolicy.planZoneMoves();
    }
    if (isPreparing) {
      prepareLoads(plan, mayMoveVoters);
    } else if (settings.isBalancingEnabled() && hasEstimates(plan)) {
      planBalancing(plan, mayMoveVoters);
    }
    List<PlacementAction> actions = plan.collectActions();
    actions.addAll(planRemovals(plan, state));
    return actions;
  }

  @Override
  public List<Long> chooseLogVoters(ClusterObservation observation) {
    return LogVoterPolicy.chooseVoters(observation, settings);
  }

  @Override
  public void addLoadSamples(long loadId, List<KeySample> samples) {
    // A retried request repeats its samples.
    samplesByLoad.merge(
        loadId,
        samples,
        (known, added) -> Stream.concat(known.stream(), added.stream()).distinct().toList());
    sortLoadSamples();
  }

  @Override
  public boolean isLoadPrepared(long loadId, ClusterObservation observation) {
    return preparedLoadIds.contains(loadId) || !samplesByLoad.containsKey(loadId);
  }

  /** Splits the ranges that loads will fill, and scatters them while they are cheap to move. */
  private void prepareLoads(ClusterPlan plan, boolean mayMoveVoters) {
    Predicate<RangePlan> isScattered =
        range -> range.loadBytes > Math.max(RangePlan.BASE_BYTES, 2 * range.estimate.byteCount);
    if (settings.isBalancingEnabled() && mayMoveVoters) {
      SplitPolicy.planLoadSplits(plan);
      if (plan.hasReshaping()) {
        return;
      }
      new MovePolicy(plan, isScattered).planMoves();
      boolean isScattering =
          plan.ranges.stream()
              .filter(isScattered)
              .anyMatch(range ->
                  !range.isStable() && range.voters.stream().allMatch(NodePlan::isEligible));
      if (isScattering) {
        return;
      }
    }
    preparedLoadIds.addAll(samplesByLoad.keySet());
  }

  private static void planBalancing(ClusterPlan plan, boolean mayMoveVoters) {
    SplitPolicy.planSizeSplits(plan);
    HotRangePolicy.planHotRanges(plan);
    // Splits and read replicas keep the voters that hold a load's staged segments; moves do not.
    if (mayMoveVoters) {
      MergePolicy.planMerges(plan);
      new MovePolicy(plan, range -> range.estimate.isMeasured).planMoves();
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

  private void sortLoadSamples() {
    loadSamples =
        samplesByLoad.values().stream().flatMap(List::stream).sorted(SAMPLE_ORDER).toList();
  }
}
