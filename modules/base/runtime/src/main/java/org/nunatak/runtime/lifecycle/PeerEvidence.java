package org.nunatak.runtime.lifecycle;

/**
 * What the other nodes have answered a log member in its current phase.
 *
 * @param isLogVerified whether neither the files nor a peer suggest that the log has lost writes
 * @param answers which voters have answered, this member included
 * @param isVoter whether the longest reported log names this member as a voter
 * @param hasGraceExpired whether the time for all voters to answer has passed
 * @param isPartialCopy whether the log names only this member, but ends before its vote floor, or
 *     is a copy that may precede other members
 * @param hasUnknownVoters whether the vote floor of a removed voter is after all reported logs
 * @param isSuspended whether the member awaits a write of its own, or yields to another process
 * @param isHistoryConfirmed whether a reachable voter has each committed entry that a node reports
 * @param hasUndecidedEntries whether the log has all reported entries that may be committed
 */
public record PeerEvidence(
    boolean isLogVerified,
    Answers answers,
    boolean isVoter,
    boolean hasGraceExpired,
    boolean isPartialCopy,
    boolean hasUnknownVoters,
    boolean isSuspended,
    boolean isHistoryConfirmed,
    boolean hasUndecidedEntries) {
  /** The last constant that applies describes the answers. */
  public enum Answers {
    MINORITY,
    MAJORITY,
    /** A majority whose logs are all verified. */
    VERIFIED_MAJORITY,
    ALL
  }
}
