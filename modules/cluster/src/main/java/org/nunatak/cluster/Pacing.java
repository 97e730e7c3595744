package org.nunatak.cluster;

import java.time.Duration;

/**
 * The minimum intervals between the starts of one node's log fetches, of its snapshot requests, and
 * of a relay's progress messages. They apply only under load, and not in a cluster without relays.
 */
public final class Pacing {
  /** Bounds each kind of message at a voter or a relay to about 6,700 per second. */
  private static final Duration INTERVAL_PER_RELAY = Duration.ofNanos(150_000);

  /** Bounds the requests at the voters to 17,000 per second even if all relays are bypassed. */
  private static final Duration BYPASS_INTERVAL_PER_NODE = Duration.ofNanos(60_000);

  private Pacing() {}

  /** Returns the interval for a relay, a log voter, or a node that uses its relay. */
  public static Duration getInterval(int relayCount) {
    return INTERVAL_PER_RELAY.multipliedBy(relayCount);
  }

  /** Returns the interval for a node that addresses the voters in place of its relay. */
  public static Duration getBypassInterval(int relayCount, ClusterState state) {
    return relayCount == 0
        ? Duration.ZERO
        : BYPASS_INTERVAL_PER_NODE.multipliedBy(state.getNodes().size());
  }
}
