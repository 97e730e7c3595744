package org.nunatak.log;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.nunatak.rpc.Peer;
import org.nunatak.runtime.Since;

/** The one-way messages between members. Any of them may be lost, reordered or duplicated. */
sealed interface Message {
  /**
   * A message with its sender, and the sender's term and announced version.
   *
   * @param knownVersions what the sender knows of other members, if {@link #carriesVersions}
   */
  record Envelope(
      Peer sender,
      long term,
      DiskVersion version,
      Map<Long, DiskVersion> knownVersions,
      Message message,
      ForkFilter.@Nullable History history) {}

  /** Returns whether this kind of message spreads versions. Those of each commit do not. */
  default boolean carriesVersions() {
    return this instanceof Status
        || this instanceof VersionNotice
        || (this instanceof Heartbeat heartbeat && heartbeat.needsAcknowledgement());
  }

  /**
   * Entries that follow {@code previousId}.
   *
   * @param epoch counts the leader's changes of course for this follower; responses echo it
   * @param base the leader's base, if it ends at {@code previousId}
   */
  record Append(
      long epoch,
      EntryId previousId,
      @Nullable LogBase base,
      List<Entry> entries,
      long commitPosition)
      implements Message {}

  /** Asserts the leadership and announces the commit position. */
  record Heartbeat(long epoch, boolean needsAcknowledgement, long commitPosition)
      implements Message {}

  /**
   * How far the follower's log equals the leader's, in memory and durably.
   *
   * @param incarnation changes whenever the follower may have lost entries
   */
  record Acknowledgement(
      long epoch, long incarnation, long receivedPosition, long syncedPosition, boolean isReplaying)
      implements Message {}

  /**
   * Asserts the leadership on a connection on which no entries queue. Unlike a {@link Heartbeat} it
   * overtakes appends, so its answer says nothing about them.
   */
  record KeepAlive() implements Message {}

  record KeepAliveResponse() implements Message {}

  /** The follower lacks an append's previous entry and suggests {@code nextPosition} instead. */
  record Rejection(long epoch, long nextPosition) implements Message {}

  /** The leader has stepped down. The successor, unless it is 0, starts an election at once. */
  record Resignation(long successorNodeId, ElectionCause cause) implements Message {}

  /**
   * Asks for a vote in the sender's term, or whether there would be one in the next term.
   *
   * @param leaderSilentTicks the sender's {@link Election.Listener#getLeaderSilentTicks}
   */
  record VoteRequest(boolean isPreVote, EntryId lastId, long leaderSilentTicks)
      implements Message {}

  /** Grants a request that was made in {@code requestTerm}. */
  record Vote(boolean isPreVote, long requestTerm) implements Message {}

  /** Tells the sender of an outdated message about the current term. */
  record TermNotice() implements Message {}

  /** Tells the sender of an ignored message that another run has replaced it. */
  record VersionNotice() implements Message {}

  /**
   * Asks what the receiver has seen. Handled at any time, and never changes a term.
   *
   * @param commitId the last entry that the sender knows to be committed
   */
  record StatusRequest(long incarnation, EntryId commitId) implements Message {}

  /**
   * Answers the request of {@code incarnation}.
   *
   * @param claimToken the token in the request's version, which the sender has durably recorded
   * @param isVerified whether the sender's log has all that the sender ever acknowledged
   * @param hasConflict whether the sender's committed entries rule out the request's commit ID
   * @param hasBeenUnverified see {@link ReplicatedLog#hasBeenUnverified}
   */
  record Status(
      long incarnation,
      long claimToken,
      boolean isLeader,
      boolean isVerified,
      boolean hasConflict,
      EntryId voteFloor,
      EntryId lastId,
      Voters voters,
      EntryId commitId,
      Voters committedVoters,
      @Since(value = 5, ignorable = true) boolean hasBeenUnverified)
      implements Message {
    Status withoutEntryIds() {
      return new Status(
          incarnation,
          claimToken,
          isLeader,
          isVerified,
          hasConflict,
          EntryId.NONE,
          EntryId.NONE,
          voters,
          EntryId.NONE,
          committedVoters,
          hasBeenUnverified);
    }
  }
}
