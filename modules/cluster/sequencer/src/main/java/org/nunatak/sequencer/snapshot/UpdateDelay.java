package org.nunatak.sequencer.snapshot;

import java.time.Duration;

/**
 * How long the leader withholds a committed position from its delegates. A query that gets the
 * position before its node has applied it must wait, so this is the longest delay that holds back
 * only a twentieth of the acknowledgements (journal/snapshot-quorums.md).
 */
final class UpdateDelay {
  private static final long MAXIMUM_NANOS = Duration.ofMillis(16).toNanos();
  private static final long INCREMENT_NANOS = 5_000;
  private static final long DECREMENT_NANOS = 19 * INCREMENT_NANOS;

  private long delayNanos;

  Duration getDelay() {
    return Duration.ofNanos(delayNanos);
  }

  /** Records whether a commit that had become durable still had to wait for the delegates. */
  void recordCommit(boolean waitsForDelegates) {
    delayNanos =
        Math.clamp(
            delayNanos + (waitsForDelegates ? -DECREMENT_NANOS : INCREMENT_NANOS),
            0,
            MAXIMUM_NANOS);
  }
}
