package org.nunatak.protocol;

import com.google.common.collect.Comparators;
import java.time.Duration;

/**
 * The minimum intervals between the rounds of the log, and between the requests of one node. They
 * apply only under load, and not in a cluster without relays.
 */
public final class Pacing {
  private static final Duration BASE_INTERVAL = Duration.ofMillis(1);

  /** Bounds each kind of message at the leader or a relay to under 10,000 per second. */
  private static final Duration INTERVAL_PER_RELAY = Duration.ofNanos(100_000);

  /** Bounds the batches and reports of all relays to about 5,000 per second at the leader. */
  private static final Duration MIN_ROUND_INTERVAL_PER_RELAY = Duration.ofNanos(500_000);

  /** Bounds the requests at the voters to 17,000 per second even if all relays are bypassed. */
  private static final Duration BYPASS_INTERVAL_PER_NODE = Duration.ofNanos(60_000);

  private Pacing() {}

  /**
   * Returns the interval between the leader's rounds, each of which sends a batch to every node.
   */
  public static Duration getRoundInterval(int relayCount) {
    return Comparators.max(
        getInterval(relayCount).multipliedBy(2),
        MIN_ROUND_INTERVAL_PER_RELAY.multipliedBy(relayCount));
  }

  /** Returns the interval for the snapshot requests of a node that uses its relay. */
  public static Duration getInterval(int relayCount) {
    return relayCount == 0
        ? Duration.ZERO
        : BASE_INTERVAL.plus(INTERVAL_PER_RELAY.multipliedBy(relayCount));
  }

  /** Returns the interval for a node that addresses the voters in place of its relay. */
  public static Duration getBypassInterval(int relayCount, ClusterState state) {
    return relayCount == 0
        ? Duration.ZERO
        : BYPASS_INTERVAL_PER_NODE.multipliedBy(state.getNodes().size());
  }
}
