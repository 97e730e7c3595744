package org.nunatak.protocol;

import com.google.common.collect.Comparators;
import java.time.Duration;
import java.util.Collections;
import java.util.List;

/**
 * The minimum intervals between the rounds of the log, and between the requests of one node. They
 * apply only under load.
 */
public final class Pacing {
  private static final Duration BASE_INTERVAL = Duration.ofMillis(1);

  /** Bounds the snapshot requests of all relays to under 10,000 per second. */
  private static final Duration INTERVAL_PER_RELAY = Duration.ofNanos(100_000);

  /** Bounds the snapshot requests at a relay to about 4,000 per second. */
  private static final Duration INTERVAL_PER_MEMBER = Duration.ofNanos(250_000);

  /** About the duration of a round that only waits for the previous one's commit. */
  private static final Duration UNPACED_ROUND_DURATION = Duration.ofMillis(5);

  /** Bounds the batches and reports of all relays to about 5,000 per second at the leader. */
  private static final Duration MIN_ROUND_INTERVAL_PER_RELAY = Duration.ofNanos(500_000);

  /** Bounds the batches and reports at a relay to under 7,000 per second. */
  private static final Duration MIN_ROUND_INTERVAL_PER_MEMBER = Duration.ofNanos(300_000);

  /** Bounds the requests at the voters to 17,000 per second even if all relays are bypassed. */
  private static final Duration BYPASS_INTERVAL_PER_NODE = Duration.ofNanos(60_000);

  /** Up to this size, every node is a log voter and needs no fsync of its own for a round. */
  private static final int MAX_UNPACED_NODE_COUNT = 5;

  /** Bounds the batches that the leader sends, and that nodes fsync, to about 4,000 per second. */
  private static final Duration DIRECT_ROUND_INTERVAL_PER_NODE = Duration.ofNanos(250_000);

  /** About the interval of the smallest cluster with relays. */
  private static final Duration MAX_DIRECT_ROUND_INTERVAL = Duration.ofMillis(3);

  /** Bounds the batches and reports at a leader that serves each node to 10,000 per second. */
  private static final Duration MIN_DIRECT_ROUND_INTERVAL_PER_NODE = Duration.ofNanos(180_000);

  /** With more relays, the rounds alone leave the leader no time for 2,000 direct commits/s. */
  private static final int MAX_RELAY_COUNT_FOR_DIRECT_COMMITS = 18;

  private Pacing() {}

  /** Returns the interval between the leader's rounds in a cluster without relays. */
  public static Duration getDirectRoundInterval(int nodeCount) {
    return nodeCount <= MAX_UNPACED_NODE_COUNT
        ? Duration.ZERO
        : Comparators.max(
            Comparators.min(
                DIRECT_ROUND_INTERVAL_PER_NODE.multipliedBy(nodeCount), MAX_DIRECT_ROUND_INTERVAL),
            MIN_DIRECT_ROUND_INTERVAL_PER_NODE.multipliedBy(nodeCount));
  }

  /**
   * Returns the interval between the leader's rounds, each of which sends a batch to every node.
   */
  public static Duration getRoundInterval(RelayFanOut fanOut) {
    return Collections.max(
        List.of(
            getInterval(fanOut.relayCount()).multipliedBy(2),
            MIN_ROUND_INTERVAL_PER_RELAY.multipliedBy(fanOut.relayCount()),
            MIN_ROUND_INTERVAL_PER_MEMBER.multipliedBy(fanOut.memberCount())));
  }

  /**
   * Returns the entries per round above which commits travel through the relays.
   *
   * @param entryCount that limit for an unpaced round
   */
  public static double scaleRoundSize(int entryCount, RelayFanOut fanOut) {
    if (fanOut.relayCount() > MAX_RELAY_COUNT_FOR_DIRECT_COMMITS) {
      return entryCount / 2.0;
    }
    double ratio = (double) getRoundInterval(fanOut).toNanos() / UNPACED_ROUND_DURATION.toNanos();
    return entryCount * Math.max(1, ratio);
  }

  /** Returns the interval for the snapshot requests of a node that uses its relay. */
  public static Duration getMemberInterval(RelayFanOut fanOut) {
    return Comparators.max(
        getInterval(fanOut.relayCount()), INTERVAL_PER_MEMBER.multipliedBy(fanOut.memberCount()));
  }

  /** Returns the interval for the snapshot requests of a busy relay or log voter. */
  public static Duration getInterval(int relayCount) {
    return relayCount == 0
        ? Duration.ZERO
        : BASE_INTERVAL.plus(INTERVAL_PER_RELAY.multipliedBy(relayCount));
  }

  /** Returns the interval for a node that fetches the log from a voter in place of its relay. */
  public static Duration getBypassInterval(int relayCount, ClusterState state) {
    return relayCount == 0
        ? Duration.ZERO
        : BYPASS_INTERVAL_PER_NODE.multipliedBy(state.getNodes().size());
  }
}
