package org.nunatak.placement;

import java.time.Duration;
import java.util.OptionalLong;

/**
 * Postpones balancing after a node joins or returns, so that nodes added together form groups. A
 * node that fails again within each delay postpones it only for {@code repairDelay}.
 */
final class MembershipDelay {
  private static final long DELAY_NANOS = Duration.ofSeconds(2).toNanos();

  private final Duration repairDelay;
  private long lastJoinNanos;
  private long lastUnreachableNanos;
  private boolean isSteady;

  /** When all nodes were first reachable again, since a whole delay last passed. */
  private OptionalLong firstReturnNanos = OptionalLong.empty();

  MembershipDelay(Duration repairDelay) {
    this.repairDelay = repairDelay;
  }

  void addObservation(long nowNanos, boolean hasUnreachableNode, boolean hasNewNode) {
    if (hasNewNode) {
      lastJoinNanos = nowNanos;
    }
    if (hasUnreachableNode) {
      lastUnreachableNanos = nowNanos;
      isSteady = false;
      return;
    }
    boolean hasDelayPassed = nowNanos - lastUnreachableNanos >= DELAY_NANOS;
    firstReturnNanos =
        hasDelayPassed ? OptionalLong.empty() : OptionalLong.of(firstReturnNanos.orElse(nowNanos));
    isSteady =
        nowNanos - lastJoinNanos >= DELAY_NANOS
            && (hasDelayPassed || nowNanos - firstReturnNanos.getAsLong() > repairDelay.toNanos());
  }

  boolean isSteady() {
    return isSteady;
  }
}
