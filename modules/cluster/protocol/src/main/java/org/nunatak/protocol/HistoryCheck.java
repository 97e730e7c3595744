package org.nunatak.protocol;

import org.jspecify.annotations.Nullable;

/**
 * Asks the sender of a heartbeat whether a node has applied a prefix of its log.
 *
 * @param leadershipId the leadership of that heartbeat
 * @param headMark the node's leadership at the committed position of that heartbeat
 */
public record HistoryCheck(
    long leadershipId, Lineage.Point point, Lineage.@Nullable Mark headMark) {
  /** The leader's answer. */
  public enum Result {
    CONFIRMED,
    /** The cluster has gone on without entries that the node has applied. */
    DIVERGED,
    /** The node's last entry is released, and precedes the lineage. */
    UNVERIFIABLE,
    /** The leader lacks entries that the node has applied, and no client's change replaces them. */
    LEADER_INCOMPLETE,
    /** The leadership has ended. */
    NOT_LEADER
  }
}
