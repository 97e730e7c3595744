package org.nunatak.runtime.lifecycle;

/** How far a node's log member is admitted. A node that is no voter stays in {@link #POLLING}. */
public enum VoterPhase {
  /** Asks the voters what they know of this node. */
  POLLING,
  /** Has chosen a new generation, and asks the voters to ignore other processes with its ID. */
  CLAIMING,
  /** Waits until a reachable voter has each committed entry that any node reports. */
  CONFIRMING,
  /** Takes part in Raft, but supports no candidate that lacks a reported entry. */
  CATCHING_UP,
  /** Its vote floor covers all that it has ever acknowledged. */
  VOTING
}
