package org.nunatak.load.service;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.nunatak.gateway.Gateway;
import org.nunatak.gateway.snapshot.Snapshot;

/** Keeps snapshots from being collected. No method blocks. Not thread-safe. */
final class SnapshotPins {
  private final Gateway gateway;
  private final Map<Long, CompletableFuture<Snapshot>> snapshotsByTimestamp = new HashMap<>();

  SnapshotPins(Gateway gateway) {
    this.gateway = gateway;
  }

  /** Opens the snapshot at {@code timestamp}. A further call repeats only a failed attempt. */
  void pinSnapshot(long timestamp) {
    CompletableFuture<Snapshot> previous = snapshotsByTimestamp.get(timestamp);
    if (previous == null || previous.isCompletedExceptionally()) {
      snapshotsByTimestamp.put(
          timestamp, gateway.openSnapshotAt(timestamp, LoadSession.SNAPSHOT_TIMEOUT));
    }
  }

  void releaseSnapshots() {
    snapshotsByTimestamp.values().forEach(snapshot -> snapshot.thenAccept(Snapshot::close));
    snapshotsByTimestamp.clear();
  }
}
