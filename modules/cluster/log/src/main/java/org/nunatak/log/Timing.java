package org.nunatak.log;

import java.time.Duration;

/**
 * The timeouts of the log. They count ticks and not elapsed time, so that a member that was paused
 * or starved reads its pending messages before it suspects anyone. None affects Raft's safety.
 */
final class Timing {
  /** The period of timers and heartbeats. */
  static final Duration TICK = Duration.ofMillis(50);

  /** Ticks are up to this much shorter, so that members that started together drift apart. */
  static final Duration TICK_JITTER = Duration.ofMillis(2);

  /** The {@link SyncMark} becomes durable this long after the writes that it describes. */
  static final Duration MARK_SYNC_DELAY = Duration.ofMillis(250);

  /** A follower refuses pre-votes for this long after it has heard from its leader. */
  static final int LEASE_TICKS = 8;

  /** A follower starts an election after this much silence, plus a random part. */
  static final int ELECTION_TICKS = 10;

  /** From this much silence on, a follower tests whether the leader's process has ended. */
  static final int LEADER_PROBE_TICKS = 2;

  /** An election that has no result is repeated after this long, plus a random part. */
  static final int ELECTION_RETRY_TICKS = 2;

  static final int ELECTION_JITTER_TICKS = 4;

  /** Preferred leaders draw from this first part of the jitter, and the others from the last. */
  static final int PREFERRED_JITTER_TICKS = 1;

  static final int KEEP_ALIVE_PERIOD_TICKS = 2;

  /** A follower that acknowledges nothing for this long gets no more keep-alive messages. */
  static final int ACKNOWLEDGEMENT_TIMEOUT_TICKS = 200;

  /** A leader steps down after this long without acknowledgements from a majority. */
  static final int QUORUM_TICKS = 16;

  /**
   * Voters that lost their leader at different times agree on an election only after this much
   * silence. A leader that lacks them both has stepped down by then.
   */
  static final int CONFIRMED_SILENCE_TICKS = QUORUM_TICKS + 2;

  /** A leader repeats appends that a responsive follower has not received after this long. */
  static final int RESEND_TICKS = 3;

  /** Retry intervals double up to this one. */
  static final int MAX_RETRY_TICKS = 64;

  /** A voter advances its {@link DiskVersion}, and saves those of the others, at this interval. */
  static final int VERSION_PERIOD_TICKS = 10;

  static final int STATUS_PERIOD_TICKS = 2;

  /** A restarted member repeats the requests of its {@link WitnessPoll} at this interval. */
  static final int WITNESS_PERIOD_TICKS = 4;

  /** A restarted member waits this long for all nodes before a majority of the voters suffices. */
  static final int STATUS_GRACE_TICKS = 40;

  /** A restarted member disregards the uncommitted entries of a voter that is silent this long. */
  static final int STATUS_EXPIRY_TICKS = 100;

  /** A member with an unverified log reports at this interval which voters it waits for. */
  static final int WAIT_WARNING_TICKS = 200;

  /** A member without a leader asks at this interval whether it has been removed. */
  static final int REMOVAL_CHECK_TICKS = 20;

  /**
   * A responsive voter is removed only after the target has been the same for this long. A target
   * that shrinks because of one failure may not yet reflect a simultaneous second one.
   */
  static final int TARGET_STABILITY_TICKS = 24;

  /**
   * A member that was silent this long may have been rolled back with its memory. Members without a
   * leader exchange messages every {@link #REMOVAL_CHECK_TICKS}, and a failover is shorter too.
   */
  static final Duration ABSENCE_LIMIT = Duration.ofSeconds(2);

  static final int TRANSFER_TICKS = 40;

  private Timing() {}
}
