package org.nunatak.node;

import org.nunatak.protocol.AppliedHistory;
import org.nunatak.protocol.LeaderTracker;
import org.nunatak.protocol.Lineage;

/** Replaces the history against which a node checks the senders of requests. */
public final class Histories {
  private Histories() {}

  /** Makes the current leadership of {@code tracker} end at {@code lastPosition}. */
  public static void endLeadership(LeaderTracker tracker, long lastPosition) {
    long leadershipId = tracker.getKnownPoint().leadershipId();
    Lineage lineage =
        Lineage.EMPTY
            .appendMark(new Lineage.Mark(leadershipId, 1, new long[0]))
            .appendMark(new Lineage.Mark(leadershipId + 1, lastPosition + 1, new long[0]));
    tracker.setAppliedHistory(() -> new AppliedHistory(lineage, lastPosition + 1, 0));
  }
}
