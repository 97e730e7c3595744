package org.nunatak.gateway.snapshot;

import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.nunatak.gateway.context.GatewayContext;
import org.nunatak.gateway.context.SnapshotInterval;
import org.nunatak.replica.PredicateChanges;

/**
 * Finds earlier snapshots in which some predicates have the same statements as in the current one.
 * Null {@code predicates} stand for all. See journal/speculative-queries.md. Thread-safe.
 */
public final class SnapshotPredictor {
  /** A node that is more log entries behind could not confirm a prediction soon. */
  private static final long MAX_LAG = 1000;

  private final GatewayContext context;
  private final PredicateChanges changes;

  public SnapshotPredictor(GatewayContext context) {
    this.context = context;
    changes = context.replica().getPredicateChanges();
  }

  /**
   * Returns an issued snapshot for which no healthy replica has to wait, or nothing if {@code
   * predicates} may have changed since.
   */
  public OptionalLong predictSnapshot(long @Nullable [] predicates) {
    long knownTimestamp = context.leaderTracker().getKnownSnapshot();
    long timestamp = Math.min(knownTimestamp, changes.getDeliveredPosition());
    return knownTimestamp - changes.getPosition() <= MAX_LAG
            && changes.findLastChange(predicates) <= timestamp
            && isRetained(timestamp)
        ? OptionalLong.of(timestamp)
        : OptionalLong.empty();
  }

  /** Returns positions at which {@code predicates} are known to be as at {@code timestamp}. */
  public SnapshotInterval findUnchangedInterval(long @Nullable [] predicates, long timestamp) {
    long position = Math.min(changes.getPosition(), context.replica().getAppliedPosition());
    SnapshotInterval interval = new SnapshotInterval(changes.findLastChange(predicates), position);
    return interval.containsTimestamp(timestamp) ? interval : SnapshotInterval.of(timestamp);
  }

  /**
   * Returns whether a read of {@code predicates} at {@code assumedTimestamp} can replace one at
   * {@code timestamp}. It waits briefly for the log.
   */
  public CompletableFuture<Boolean> confirmSnapshot(
      long @Nullable [] predicates, long assumedTimestamp, long timestamp) {
    if (assumedTimestamp == timestamp) {
      return CompletableFuture.completedFuture(true);
    }
    return context
        .waitForAppliedOrTimeout(timestamp)
        .thenApply(_ ->
            findUnchangedInterval(predicates, assumedTimestamp).containsTimestamp(timestamp)
                && isRetained(assumedTimestamp));
  }

  private boolean isRetained(long timestamp) {
    return timestamp >= context.getState().getWatermark();
  }
}
