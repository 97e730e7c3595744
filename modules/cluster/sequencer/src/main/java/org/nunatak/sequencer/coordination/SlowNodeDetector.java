package org.nunatak.sequencer.coordination;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Compares the {@linkplain org.nunatak.protocol.PeerHealth#getOwnDelay delays} that the nodes
 * report, and selects the slow ones, which all requests then avoid (journal/node-speed.md). Only
 * differences count, so nodes that are equally busy are never slow.
 */
public final class SlowNodeDetector {
  /** A node is slow from this excess over the median delay, until it is below half of that. */
  private static final double EXCESS_RATIO = 0.5;

  private static final double EXCESS_MARGIN_NANOS = 0.5e6;

  /**
   * Unreachable, cold and slow nodes together are at most one of this many, because a cluster is
   * sized for the loss of a zone.
   */
  private static final int NODES_PER_AVOIDED_NODE = 3;

  /** One of this many can be slow in any case, since a few slow nodes suffice to set the p99. */
  private static final int NODES_PER_SLOW_NODE = 10;

  /** A delay rises at once and falls at this rate, because an avoided node looks faster. */
  private static final double DELAY_HALF_LIFE_NANOS = 3e9;

  /**
   * Scales delays to speeds. With it, a speed is about the share of CPU time that a contended host
   * still grants.
   */
  private static final double WORK_NANOS = 2e6;

  private static final double MIN_SPEED = 0.1;

  /** Nodes that start together differ by less than this part of the warm-up. */
  private static final double WARM_UP_MARGIN = 0.25;

  /** A leader has more work than a follower, and a handover stalls all requests. */
  private static final int LEADER_DELAY_RATIO = 2;

  private static final double LEADER_MARGIN_NANOS = 2e6;
  private static final Duration SLOW_LEADER_TIMEOUT = Duration.ofMillis(1500);

  /**
   * The product of excess delay and its duration that repays a handover: 4 ms for 5 s. A busy
   * leader's own bursts give it a few milliseconds more than its followers, for a second or two.
   */
  private static final double HANDOVER_COST_SQUARE_NANOS = 4e6 * 5e9;

  private Map<Long, Double> peakNanosByNode = Map.of();
  private Map<Long, Double> speedsBySlowNode;
  private Map<Long, Double> speedsByColdNode = Map.of();
  private long updateNanos;
  private long fastLeaderNanos;

  /** {@code earlierSpeeds} are those of the previous leader. They last until most nodes report. */
  public SlowNodeDetector(Map<Long, Double> earlierSpeeds, long nowNanos) {
    speedsBySlowNode = earlierSpeeds;
    updateNanos = nowNanos;
    fastLeaderNanos = nowNanos;
  }

  /**
   * Selects the slow nodes. Follows {@link #updateWarmUps}.
   *
   * @param delayNanosByNode the last delay of each reachable node that has reported one
   */
  public void updateDelays(
      Map<Long, Long> delayNanosByNode, int reachableCount, int nodeCount, long nowNanos) {
    double decay = Math.pow(0.5, (double) (nowNanos - updateNanos) / DELAY_HALF_LIFE_NANOS);
    updateNanos = nowNanos;

    Map<Long, Double> peaks = new HashMap<>();
    delayNanosByNode.forEach((nodeId, nanos) ->
        peaks.put(
            nodeId, Math.max((double) nanos, decay * peakNanosByNode.getOrDefault(nodeId, 0.0))));
    peakNanosByNode = peaks;
    if (2 * peaks.size() > reachableCount) {
      int spareCount =
          nodeCount / NODES_PER_AVOIDED_NODE
              - (nodeCount - reachableCount)
              - speedsByColdNode.size();
      speedsBySlowNode =
          selectSlowNodes(Math.max(spareCount, Math.max(1, nodeCount / NODES_PER_SLOW_NODE)));
    }
  }

  /**
   * Selects the nodes that are further from the end of their warm-up than most. Their number needs
   * no bound, because the others had their work while they were down.
   */
  public void updateWarmUps(Map<Long, Double> remainingByNode) {
    double median = remainingByNode.isEmpty() ? 0 : findLowerMedian(remainingByNode.values());
    speedsByColdNode =
        ImmutableMap.copyOf(
            Maps.transformValues(
                Maps.filterValues(
                    remainingByNode, remaining -> remaining - median > WARM_UP_MARGIN),
                remaining -> Math.max(MIN_SPEED, 1 - remaining + median)));
  }

  private Map<Long, Double> selectSlowNodes(int maxCount) {
    double medianNanos = findLowerMedian(peakNanosByNode.values());
    double limitNanos = EXCESS_RATIO * medianNanos + EXCESS_MARGIN_NANOS;
    // The doubled excess also keeps a slow node from alternating with a similar one.
    Map<Long, Double> excessNanosByNode = new HashMap<>(peakNanosByNode);
    excessNanosByNode.replaceAll(
        (nodeId, nanos) -> (nanos - medianNanos) * (speedsBySlowNode.containsKey(nodeId) ? 2 : 1));
    excessNanosByNode.keySet().removeAll(speedsByColdNode.keySet());
    return excessNanosByNode.entrySet().stream()
        .filter(entry -> entry.getValue() > limitNanos)
        .sorted(Map.Entry.<Long, Double>comparingByValue().reversed())
        .limit(maxCount)
        .map(Map.Entry::getKey)
        .collect(
            ImmutableMap.toImmutableMap(
                nodeId -> nodeId,
                nodeId ->
                    Math.max(
                        MIN_SPEED,
                        (medianNanos + WORK_NANOS)
                            / (peakNanosByNode.getOrDefault(nodeId, 0.0) + WORK_NANOS))));
  }

  /** Returns the speed of each slow or cold node, relative to the median node. */
  Map<Long, Double> getSlowNodes() {
    Map<Long, Double> speeds = new HashMap<>(speedsBySlowNode);
    speeds.putAll(speedsByColdNode);
    return ImmutableMap.copyOf(speeds);
  }

  public boolean isSlow(long nodeId) {
    return speedsBySlowNode.containsKey(nodeId) || speedsByColdNode.containsKey(nodeId);
  }

  /**
   * Returns whether the leader has long been much slower than half of {@code followerIds}. It then
   * returns false until that has lasted as long again. Follows each {@link #updateDelays}.
   */
  public boolean checkLeaderSlowness(Duration leaderDelay, List<Long> followerIds) {
    List<Double> followerNanos =
        followerIds.stream().map(peakNanosByNode::get).filter(Objects::nonNull).toList();
    double leaderNanos = (double) leaderDelay.toNanos();
    double medianNanos = followerNanos.isEmpty() ? leaderNanos : findLowerMedian(followerNanos);
    boolean isSlow = leaderNanos > LEADER_DELAY_RATIO * medianNanos + LEADER_MARGIN_NANOS;
    long slowNanos = updateNanos - fastLeaderNanos;
    if (isSlow
        && (slowNanos < SLOW_LEADER_TIMEOUT.toNanos()
            || (leaderNanos - medianNanos) * (double) slowNanos < HANDOVER_COST_SQUARE_NANOS)) {
      return false;
    }
    fastLeaderNanos = updateNanos;
    return isSlow;
  }

  private static <T extends Comparable<T>> T findLowerMedian(Collection<T> values) {
    return values.stream().sorted().toList().get((values.size() - 1) / 2);
  }
}
