package org.nunatak.log;

import org.nunatak.rpc.Peer;

/**
 * A member's state apart from its entries.
 *
 * @param votedNodeId the candidate that has this member's vote in {@code term}, or {@link #NO_VOTE}
 * @param voteFloor an entry that this member may have acknowledged and then lost; it supports no
 *     candidate whose log ends before it
 */
record DurableState(long term, long votedNodeId, EntryId voteFloor, LogBase base) {
  static final long NO_VOTE = Peer.ANY_NODE;
  static final DurableState INITIAL = new DurableState(0, NO_VOTE, EntryId.NONE, LogBase.EMPTY);

  /** Returns a number that grows with each new term and each vote. */
  long getVoteRank() {
    return 2 * term + (votedNodeId == NO_VOTE ? 0 : 1);
  }

  DurableState withVote(long newTerm, long newVotedNodeId) {
    return new DurableState(newTerm, newVotedNodeId, voteFloor, base);
  }

  DurableState withVoteFloor(EntryId newVoteFloor) {
    return new DurableState(term, votedNodeId, newVoteFloor, base);
  }

  DurableState withBase(LogBase newBase) {
    return new DurableState(term, votedNodeId, voteFloor, newBase);
  }
}
