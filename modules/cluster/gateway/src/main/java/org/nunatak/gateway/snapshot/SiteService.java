package org.nunatak.gateway.snapshot;

import java.time.Duration;
import java.util.Comparator;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.nunatak.gateway.context.GatewayContext;
import org.nunatak.protocol.ClusterJob;
import org.nunatak.protocol.ClusterState;
import org.nunatak.protocol.Futures;
import org.nunatak.protocol.Heartbeat;
import org.nunatak.protocol.LeaderMethods;
import org.nunatak.protocol.SiteState;
import org.nunatak.runtime.StoreException;

/**
 * Reads and changes the {@link SiteState}. The log of a standby also has states that are no
 * snapshots for clients, so each read first finds the snapshot of the primary that it may use.
 * Thread-safe.
 */
public record SiteService(GatewayContext context, SnapshotService snapshots) {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final Duration APPLY_TIMEOUT = Duration.ofSeconds(3);

  /** Returns the state that this node has applied. */
  public SiteState getLocalState() {
    return context.getState().getMetadata().getSite();
  }

  /** Returns false if the cluster is no standby, however far this node is behind. */
  public boolean mayBeStandby() {
    Heartbeat heartbeat = context.leaderTracker().getLastHeartbeat();
    return getLocalState().isStandby() || (heartbeat != null && heartbeat.isStandby());
  }

  /** Returns the current position of the log once this node has applied it. */
  public CompletableFuture<Long> catchUp(Duration timeout) {
    return snapshots
        .requestTimestamp(SnapshotService.NO_TICKET, timeout)
        .thenCompose(position ->
            Futures.waitAtMost(
                    context.loop(), context.replica().waitForApplied(position), APPLY_TIMEOUT)
                .thenApply(_ -> {
                  if (context.replica().getAppliedPosition() < position) {
                    throw new StoreException(
                        StoreException.Code.UNAVAILABLE, "this node is behind its cluster");
                  }
                  return position;
                }));
  }

  /** Returns the primary's timestamp of the current snapshot, or nothing if this is no standby. */
  public CompletableFuture<OptionalLong> findCurrentTimestamp(Duration timeout) {
    return catchUp(timeout)
        .thenApply(position -> {
          SiteState site = getLocalState();
          return site.isStandby()
              ? OptionalLong.of(requireCurrentSnapshot(site, position).lastTimestamp())
              : OptionalLong.empty();
        });
  }

  /**
   * Finds a retained snapshot with the primary's {@code timestamp} among those of the log up to
   * {@code position}.
   */
  Optional<Long> findPosition(long timestamp, long position) {
    ClusterState state = context.getState();
    return state.getMetadata().getSite().snapshots().reversed().stream()
        .filter(snapshot ->
            snapshot.containsTimestamp(timestamp)
                && snapshot.recordPosition() <= position
                && state.getRetention().containsSnapshot(snapshot.position()))
        .min(Comparator.comparing(snapshot -> snapshot.lastTimestamp() != timestamp))
        .map(SiteState.Snapshot::position);
  }

  /** Returns the failure for a timestamp that a standby lacks at {@code position}. */
  StoreException explainAbsence(long timestamp, long position) {
    long currentTimestamp = requireCurrentSnapshot(getLocalState(), position).lastTimestamp();
    return timestamp > currentTimestamp
        ? new StoreException(
            StoreException.Code.UNAVAILABLE,
            "this standby has reached snapshot %d, and not yet %d"
                .formatted(currentTimestamp, timestamp))
        : new StoreException(
            StoreException.Code.SNAPSHOT_COLLECTED,
            "this standby lacks snapshot %d; it has only the named ones, and those that it has served recently, up to %d"
                .formatted(timestamp, currentTimestamp));
  }

  private static SiteState.Snapshot requireCurrentSnapshot(SiteState site, long position) {
    return site.findCurrentSnapshot(position)
        .orElseThrow(() ->
            new StoreException(
                StoreException.Code.UNAVAILABLE,
                "this standby has no snapshot of its primary yet; see 'nunatak status'"));
  }

  /** Returns the position of the change once this node has applied it. Blocks. */
  public long changeState(LeaderMethods.SiteChange change, ClusterJob.@Nullable Fence fence) {
    long position =
        Futures.await(
            context.leader().submitChange(LeaderMethods.SET_SITE, change, fence, TIMEOUT));
    Futures.await(catchUp(TIMEOUT));
    return position;
  }
}
