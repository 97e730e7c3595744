package org.nunatak.log;

import java.time.Duration;

/**
 * Decides when the leader writes and sends its staged entries. A round costs each voter an fsync
 * and several thread wakeups whatever its size, so concurrent writers share rounds, while a single
 * writer never waits (journal/commit-throughput.md).
 */
final class RoundPacer {
  /** The least time between the rounds of concurrent writers. */
  private static final long MIN_INTERVAL_NANOS = 1_000_000;

  /** After this time a round starts although the previous one is not committed. */
  private static final long MAX_INTERVAL_NANOS = 2_000_000;

  /**
   * Where rounds are spaced to save messages, one waits up to this many intervals for the commit of
   * the previous one, which it then announces. A longer wait would add each stall of a follower to
   * the delivery of the next round (journal/leader-peak.md).
   */
  private static final double COMMIT_WAIT_FACTOR = 1.5;

  /**
   * After a round with this many entries, the leader's time is scarcer, so it sends fewer rounds.
   */
  private static final int LARGE_ROUND_ENTRY_COUNT = 96;

  private static final double LARGE_ROUND_WAIT_FACTOR = 4;

  /** Writers count as concurrent for this many rounds after one had to wait for another. */
  private static final int PACED_ROUND_COUNT = 4;

  private long intervalNanos = MIN_INTERVAL_NANOS;
  private long roundStartNanos;
  private int pacedRoundsLeft;
  private double commitWaitFactor = COMMIT_WAIT_FACTOR;

  void setInterval(Duration interval) {
    intervalNanos = Math.max(MIN_INTERVAL_NANOS, interval.toNanos());
  }

  /**
   * Returns whether rounds are so far apart, to save messages, that a commit waits for the next.
   */
  boolean defersCommitNotices() {
    return intervalNanos > MIN_INTERVAL_NANOS;
  }

  void recordRound(long nowNanos, long entryCount) {
    commitWaitFactor =
        entryCount < LARGE_ROUND_ENTRY_COUNT ? COMMIT_WAIT_FACTOR : LARGE_ROUND_WAIT_FACTOR;
    roundStartNanos = nowNanos;
    pacedRoundsLeft = Math.max(0, pacedRoundsLeft - 1);
  }

  /** Records that an entry was staged while an earlier round was uncommitted. */
  void recordOverlap() {
    pacedRoundsLeft = PACED_ROUND_COUNT;
  }

  /**
   * Returns the time until the next round, which is due if that is not positive.
   *
   * @param isIdle whether all earlier rounds are committed
   * @param hasNewCommit whether the round would save the messages that announce a commit
   */
  long getDelayNanos(long nowNanos, boolean isIdle, boolean hasNewCommit) {
    if (isIdle && pacedRoundsLeft == 0) {
      return 0;
    }
    long overlapNanos =
        defersCommitNotices()
            ? (long) (commitWaitFactor * (double) intervalNanos)
            : MAX_INTERVAL_NANOS;
    return roundStartNanos + (isIdle || hasNewCommit ? intervalNanos : overlapNanos) - nowNanos;
  }
}
