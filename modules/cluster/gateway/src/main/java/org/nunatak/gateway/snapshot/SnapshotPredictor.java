package org.nunatak.gateway.snapshot;

import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.nunatak.gateway.context.GatewayContext;
import org.nunatak.protocol.ChangeWindow;

/**
 * Chooses the snapshot at which a query starts before the voters have named the current one, and
 * bounds the differences between the two. See journal/validation-by-key.md. Thread-safe.
 */
public record SnapshotPredictor(GatewayContext context) {
  /** A node that is more log entries behind could not validate a query soon. */
  private static final long MAX_LAG = 1000;

  /** Returns the newest issued snapshot that this node has applied, unless the node lags. */
  public OptionalLong predictSnapshot() {
    long knownTimestamp = context.leaderTracker().getKnownSnapshot();
    long timestamp = Math.min(knownTimestamp, context.replica().getAppliedPosition());
    return timestamp > 0 && knownTimestamp - timestamp <= MAX_LAG && isRetained(timestamp)
        ? OptionalLong.of(timestamp)
        : OptionalLong.empty();
  }

  /**
   * Returns a bound on the changes from the snapshot {@code predictedTimestamp} to the one at
   * {@code timestamp}, which is not older. It waits briefly for the log.
   */
  public CompletableFuture<ChangeWindow> findChanges(long predictedTimestamp, long timestamp) {
    if (predictedTimestamp == timestamp) {
      return CompletableFuture.completedFuture(ChangeWindow.EMPTY);
    }
    return context
        .waitForAppliedOrTimeout(timestamp)
        .thenApply(_ ->
            isRetained(predictedTimestamp)
                ? context.replica().getRecentChanges().findChanges(predictedTimestamp, timestamp)
                : ChangeWindow.UNKNOWN);
  }

  private boolean isRetained(long timestamp) {
    return timestamp >= context.getState().getWatermark();
  }
}
