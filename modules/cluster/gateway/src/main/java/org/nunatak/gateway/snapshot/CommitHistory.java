package org.nunatak.gateway.snapshot;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.nunatak.gateway.context.LeaderClient;
import org.nunatak.protocol.CatalogVersion;
import org.nunatak.protocol.LeaderMethods;
import org.nunatak.protocol.RuleVersion;

/** The times, users and rules of the commits that the log retains. Thread-safe. */
public final class CommitHistory {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  private final LeaderClient leader;

  public CommitHistory(LeaderClient leader) {
    this.leader = leader;
  }

  /**
   * Returns the snapshot with exactly the commits up to {@code epochMillis}, which is the same in
   * every call. Fails with {@code SNAPSHOT_COLLECTED} for a time before the retained log, and with
   * {@code INVALID_INPUT} for a future one or one that a wrong cluster clock has invalidated.
   */
  public CompletableFuture<Long> findSnapshot(long epochMillis) {
    return leader.callWithTerm(
        LeaderMethods.FIND_SNAPSHOT,
        term -> new LeaderMethods.TimeQuery(epochMillis, term),
        TIMEOUT);
  }

  /** Returns a non-empty prefix of the interval between two issued snapshots. */
  public CompletableFuture<LeaderMethods.HistoryPage> readPage(
      long afterTimestamp, long throughTimestamp) {
    return leader.call(
        LeaderMethods.READ_HISTORY,
        new LeaderMethods.HistoryQuery(afterTimestamp, throughTimestamp),
        TIMEOUT);
  }

  /** See {@link LeaderMethods#READ_RULES}. */
  public CompletableFuture<RuleVersion> readRules(long position) {
    return leader.call(LeaderMethods.READ_RULES, position, TIMEOUT);
  }

  /** See {@link LeaderMethods#READ_CATALOG}. */
  public CompletableFuture<CatalogVersion> readCatalog(long position) {
    return leader.call(LeaderMethods.READ_CATALOG, position, TIMEOUT);
  }
}
