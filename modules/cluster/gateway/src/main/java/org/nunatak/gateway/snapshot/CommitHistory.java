package org.nunatak.gateway.snapshot;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.nunatak.gateway.context.LeaderClient;
import org.nunatak.protocol.LeaderMethods;

/** The times and users of the commits that the log retains. Thread-safe. */
public final class CommitHistory {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  private final LeaderClient leader;
  private final SnapshotService snapshots;

  public CommitHistory(LeaderClient leader, SnapshotService snapshots) {
    this.leader = leader;
    this.snapshots = snapshots;
  }

  /**
   * Returns the newest snapshot that has no commit after {@code epochMillis}. Fails with {@code
   * SNAPSHOT_COLLECTED} for a time before the retained log, and {@code INVALID_INPUT} for a future
   * or ambiguous one.
   */
  public CompletableFuture<Long> findSnapshot(long epochMillis) {
    return snapshots
        .openSnapshot(TIMEOUT)
        .thenCompose(current -> {
          try (current) {
            return leader.call(
                LeaderMethods.FIND_SNAPSHOT,
                new LeaderMethods.TimeQuery(epochMillis, current.getTimestamp()),
                TIMEOUT);
          }
        });
  }

  /** Returns a non-empty prefix of the interval between two issued snapshots. */
  public CompletableFuture<LeaderMethods.HistoryPage> readPage(
      long afterTimestamp, long throughTimestamp) {
    return leader.call(
        LeaderMethods.READ_HISTORY,
        new LeaderMethods.HistoryQuery(afterTimestamp, throughTimestamp),
        TIMEOUT);
  }
}
