package org.nunatak.log;

import java.util.Locale;

/** Why an election took place, as far as its winner knows. */
public enum ElectionCause {
  /** The winner has known no leader since its process started. */
  STARTUP,
  /** The leader sent nothing for the election timeout, or its process has ended. */
  LEADER_TIMEOUT,
  /** The leader resigned because no majority answered it. */
  QUORUM_LOST,
  SHUTDOWN,
  /** The leader is to be removed from the voters. */
  VOTER_REMOVAL,
  STALLED_DISK,
  SLOW_DISK,
  /** The leader's round trips far exceeded those among the other voters. */
  SLOW_LEADER,
  /** A node has applied an entry that the leader's log lacks. */
  INCOMPLETE_LOG,
  /** The leader was none of the {@linkplain ReplicatedLog#setPreferredLeaders preferred ones}. */
  PREFERRED_LEADER;

  /** Returns the name in logs and metrics. */
  public String getLabel() {
    return name().toLowerCase(Locale.ROOT);
  }
}
