package org.nunatak.clustersimulation;

import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import org.nunatak.placement.ClusterObservation;
import org.nunatak.placement.Placement;
import org.nunatak.placement.PlacementAction;
import org.nunatak.protocol.KeySample;
import org.nunatak.protocol.Keyspace;
import org.nunatak.protocol.NodeInfo;
import org.nunatak.protocol.NodeStatistics;
import org.nunatak.protocol.Range;
import org.nunatak.protocol.Span;
import org.nunatak.storage.key.Key;

/** Adds arbitrary splits, merges and moves to those of a real placement, also during loads. */
final class RandomPlacement implements Placement {
  private static final double ACTION_PROBABILITY = 0.5;

  private final Placement placement;
  private final RandomGenerator random;
  private final BooleanSupplier isEnabled;

  RandomPlacement(Placement placement, RandomGenerator random, BooleanSupplier isEnabled) {
    this.placement = placement;
    this.random = random;
    this.isEnabled = isEnabled;
  }

  @Override
  public List<PlacementAction> planActions(ClusterObservation observation) {
    List<PlacementAction> actions = placement.planActions(observation);
    if (!actions.isEmpty()
        || !isEnabled.getAsBoolean()
        || random.nextDouble() > ACTION_PROBABILITY) {
      return actions;
    }
    List<Range> ranges =
        observation
            .getState()
            .getRangeMap()
            .getRanges(Choices.pick(random, List.of(Keyspace.values())));
    int index = random.nextInt(ranges.size());
    Range range = ranges.get(index);
    Range next = ranges.get(Math.min(index + 1, ranges.size() - 1));
    return switch (random.nextInt(3)) {
      case 0 -> planSplit(range, observation);
      case 1 -> List.of(planMerge(range, next));
      default -> planMove(range, observation);
    };
  }

  @Override
  public List<Long> chooseLogVoters(ClusterObservation observation) {
    return placement.chooseLogVoters(observation);
  }

  @Override
  public void addLoadSamples(long loadId, List<KeySample> samples) {
    placement.addLoadSamples(loadId, samples);
  }

  @Override
  public boolean isLoadPrepared(long loadId, ClusterObservation observation) {
    return placement.isLoadPrepared(loadId, observation);
  }

  private static List<PlacementAction> planSplit(Range range, ClusterObservation observation) {
    NodeStatistics statistics = observation.getStatistics(range.voters().getFirst());
    for (NodeStatistics.RangeStatistics replica :
        statistics == null ? List.<NodeStatistics.RangeStatistics>of() : statistics.ranges()) {
      Key key = replica.middleKey();
      if (key != null && replica.span().equals(range.span())) {
        return List.of(new PlacementAction.Split(range.span(), List.of(key)));
      }
    }
    return List.of();
  }

  /** Merges the ranges, or moves the first one so that a later merge can succeed. */
  private static PlacementAction planMerge(Range range, Range next) {
    return range.voters().equals(next.voters()) || range.voters().size() > next.voters().size()
        ? new PlacementAction.Merge(
            Span.of(range.span().keyspace(), range.span().getStart(), next.span().getEnd()))
        : new PlacementAction.Relocate(range.span(), next.voters(), next.nonVoters());
  }

  private List<PlacementAction> planMove(Range range, ClusterObservation observation) {
    List<Long> nodeIds =
        observation.getState().getNodes().stream()
            .filter(node ->
                node.state() == NodeInfo.State.ACTIVE && observation.isReachable(node.getNodeId()))
            .map(NodeInfo::getNodeId)
            .toList();
    int voterCount = observation.getState().getReplicationFactor();
    List<Long> chosen = Choices.pickSeveral(random, nodeIds, voterCount + random.nextInt(2));
    return chosen.size() < voterCount
        ? List.of()
        : List.of(
            new PlacementAction.Relocate(
                range.span(),
                chosen.subList(0, voterCount),
                chosen.subList(voterCount, chosen.size())));
  }
}
