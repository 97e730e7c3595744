package org.nunatak.runtime;

/** Receives the durations of the phases of commits, for monitoring. Thread-safe. */
public interface CommitTimer {
  CommitTimer NONE = (_, _) -> {};

  /** A part of the path of a commit, as one node sees it. */
  enum Phase {
    /** On a gateway, per commit: waiting for admission, and finding the IDs of its terms. */
    LOOKUP,
    /** On a gateway, per commit: from then until the leader's answer. */
    SUBMISSION,
    /** On the leader, per heartbeat: how late the control loop ran its timer. */
    LEADER_QUEUE,
    /** On the leader, per commit: from its admission until the log has committed it. */
    REPLICATION,
    /** On the leader, per commit: from then until a majority of each range has reported it. */
    DELIVERY,
    /** The part of a delivery until a majority of each range has a copy, for sampled commits. */
    DELIVERY_COPIES,
    /** The part of a delivery until two nodes have the commit marker, for sampled commits. */
    DELIVERY_MARKERS,
    /** The part of a delivery until the snapshot delegates have it, for sampled commits. */
    DELIVERY_DELEGATES,
    /** On a log voter, per batch: writing and fsyncing the log. */
    LOG_SYNC,
    /** On a relay, per batch: filtering and sending it for all members. */
    RELAYING,
    /** On a relay, per batch and member: from the batch's arrival until the member's report. */
    MEMBER_REPORT,
    /** On a node, per streamed batch: waiting for the apply loop. */
    APPLY_QUEUE,
    /**
     * On a node outside the log, per batch: from its arrival until the write-ahead log has fsynced
     * it.
     */
    WAL_SYNC,
    /** On every node, per batch: applying it. */
    APPLY
  }

  void recordPhase(Phase phase, long durationNanos);
}
