package org.nunatak.gateway.snapshot;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.nunatak.gateway.context.GatewayContext;
import org.nunatak.protocol.ClusterJob;
import org.nunatak.protocol.NamedSnapshot;
import org.nunatak.protocol.NamedSnapshotMethods;
import org.nunatak.runtime.Empty;

/**
 * Creates, resolves and drops the names of snapshots. Each call sees all completed ones, from any
 * node. Thread-safe.
 */
public record NamedSnapshotService(
    GatewayContext context, SnapshotService snapshots, ClusterJob.@Nullable Fence fence) {
  /** Returns this service for the changes of a job. */
  public NamedSnapshotService withFence(ClusterJob.Fence jobFence) {
    return new NamedSnapshotService(context, snapshots, jobFence);
  }

  /**
   * Names an issued snapshot. Fails with {@code CONFLICT} if an unequal {@link NamedSnapshot} has
   * the name, and with {@code SNAPSHOT_COLLECTED} if the position is no longer readable.
   */
  public CompletableFuture<Empty> createSnapshot(NamedSnapshot snapshot, Duration timeout) {
    return context.leader().submitChange(NamedSnapshotMethods.CREATE, snapshot, fence, timeout);
  }

  public CompletableFuture<Empty> dropSnapshot(NamedSnapshot snapshot, Duration timeout) {
    return context.leader().submitChange(NamedSnapshotMethods.DROP, snapshot, fence, timeout);
  }

  /**
   * Returns the names in ascending order of their positions, from the local replica unless it lags.
   */
  public CompletableFuture<List<NamedSnapshot>> listSnapshots(Duration timeout) {
    return snapshots
        .requestTimestamp(SnapshotService.NO_TICKET, timeout)
        .thenCompose(position ->
            context
                .waitForAppliedOrTimeout(position)
                .thenCompose(_ -> listSnapshotsAt(position, timeout)));
  }

  public CompletableFuture<Optional<NamedSnapshot>> findSnapshot(String name, Duration timeout) {
    return listSnapshots(timeout)
        .thenApply(all -> all.stream().filter(snapshot -> snapshot.name().equals(name)).findAny());
  }

  /** Asks the leader for the names and their sizes. */
  public CompletableFuture<NamedSnapshotMethods.Listing> fetchListing(Duration timeout) {
    return snapshots
        .requestTimestamp(SnapshotService.NO_TICKET, timeout)
        .thenCompose(
            position -> context.leader().call(NamedSnapshotMethods.LIST, position, timeout));
  }

  private CompletableFuture<List<NamedSnapshot>> listSnapshotsAt(long position, Duration timeout) {
    return context.replica().getAppliedPosition() >= position
        ? CompletableFuture.completedFuture(context.getState().getMetadata().namedSnapshots())
        : context
            .leader()
            .call(NamedSnapshotMethods.LIST, position, timeout)
            .thenApply(NamedSnapshotMethods.Listing::snapshots);
  }
}
