package org.nunatak.protocol;

import java.time.Duration;

/** Decides what to do about a read that a remote node has not answered yet. */
public record HedgePolicy(PeerHealth health, boolean isBulk) {
  public enum Action {
    WAIT,

    /** Also asks another replica, and uses the first answer. */
    HEDGE,
    /** Like {@link #HEDGE}, but fails if no other replica answers, so that the read starts over. */
    ABANDON
  }

  private static final Duration BULK_CHECK_INTERVAL = Duration.ofMillis(20);
  private static final Duration PROBE_DELAY = Duration.ofMillis(30);

  /** After these times a read is repeated elsewhere even if its node answers others. */
  private static final Duration STRAGGLER_TIMEOUT = Duration.ofSeconds(3);

  private static final Duration SHORT_STRAGGLER_TIMEOUT = Duration.ofMillis(150);
  private static final Duration SHORT_LOSS_TIMEOUT = Duration.ofSeconds(10);

  /** Returns the time from the request to the first decision, and between decisions. */
  public Duration getCheckInterval() {
    return isBulk ? BULK_CHECK_INTERVAL : health.getHedgeDelay();
  }

  /** Returns whether to ping the node, since a pending read does not show whether it is alive. */
  public boolean needsProbe(Duration elapsed, boolean hasAnsweredOthers) {
    return !hasAnsweredOthers && elapsed.compareTo(PROBE_DELAY) > 0;
  }

  /**
   * Returns the action for a read that has waited for {@code elapsed}.
   *
   * @param hasAnsweredOthers whether the node has answered anything since the last decision
   */
  public Action chooseAction(long nodeId, Duration elapsed, boolean hasAnsweredOthers) {
    // A restarted node answers pings, but not the requests to its previous process.
    boolean isUnresponsive =
        health.isUnresponsive(nodeId) || elapsed.compareTo(health.getPeer(nodeId).getUptime()) > 0;
    if (elapsed.compareTo(STRAGGLER_TIMEOUT) > 0) {
      boolean isLost =
          health.isSuspected(nodeId)
              || health.getPeer(nodeId).getSilenceNanos() > STRAGGLER_TIMEOUT.toNanos()
              || (!isBulk && elapsed.compareTo(SHORT_LOSS_TIMEOUT) > 0);
      return isLost ? Action.ABANDON : Action.HEDGE;
    }
    if (isBulk && !isUnresponsive) {
      return Action.WAIT;
    }
    // In an overload, a node that still answers is hedged later, because hedges add to it.
    boolean isPostponed =
        !isUnresponsive
            && hasAnsweredOthers
            && health.areReadsOverloaded()
            && elapsed.compareTo(SHORT_STRAGGLER_TIMEOUT) <= 0;
    return isPostponed ? Action.WAIT : Action.HEDGE;
  }
}
