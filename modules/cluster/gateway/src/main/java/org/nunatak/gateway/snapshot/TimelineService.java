package org.nunatak.gateway.snapshot;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.nunatak.gateway.context.GatewayContext;
import org.nunatak.protocol.ClusterStatus;
import org.nunatak.protocol.Heartbeat;
import org.nunatak.protocol.LeaderMethods;
import org.nunatak.protocol.NodeInfo;
import org.nunatak.protocol.RetryPolicy;
import org.nunatak.protocol.SiteState;
import org.nunatak.protocol.Timeline;
import org.nunatak.runtime.Empty;
import org.nunatak.runtime.StoreException;

/**
 * Converts between the timestamps of clients and log positions, which all other parts of a node
 * take as timestamps. Thread-safe.
 *
 * <p>A node may serve positions that it has not applied, and still has their {@link Timeline}: it
 * takes no snapshot or commit from a leader before its first heartbeat, which covers a recovery and
 * a start, and a restore waits until every member has applied the new one.
 */
public final class TimelineService {
  private static final Duration TIMEOUT = Duration.ofSeconds(20);

  private final GatewayContext context;
  private final SnapshotService snapshots;
  private final SiteService site;

  public TimelineService(GatewayContext context, SnapshotService snapshots) {
    this.context = context;
    this.snapshots = snapshots;
    site = new SiteService(context, snapshots);
  }

  public SiteService getSite() {
    return site;
  }

  /** Returns the timeline of the local replica or of the last heartbeat, whichever is later. */
  public Timeline getTimeline() {
    Heartbeat heartbeat = context.leaderTracker().getLastHeartbeat();
    long appliedPosition = context.replica().getAppliedPosition();
    Timeline applied = context.getState().getMetadata().getTimeline();
    return heartbeat != null
            && (heartbeat.committedPosition() > appliedPosition
                || heartbeat.timeline().extendsTimeline(applied))
        ? heartbeat.timeline()
        : applied;
  }

  /** A standby returns the primary's timestamp for each position that {@link #findPosition} has. */
  public long toTimestamp(long position) {
    SiteState state = site.getLocalState();
    if (state.isStandby()) {
      return state
          .findSnapshotAt(position)
          .map(SiteState.Snapshot::lastTimestamp)
          .orElseGet(() -> getTimeline().toTimestamp(position));
    }
    return getTimeline().toTimestamp(position);
  }

  /**
   * Returns the position of a client's {@code timestamp}. Fails with {@code INVALID_INPUT} for a
   * future one, whose position a restore could still change, and with {@code SNAPSHOT_COLLECTED}
   * for one of another history.
   */
  public CompletableFuture<Long> findPosition(long timestamp, Duration timeout) {
    if (site.getLocalState().snapshots().isEmpty() && !site.mayBeStandby()) {
      return findOwnPosition(timestamp, timeout);
    }
    Optional<Long> knownPosition =
        site.findPosition(timestamp, context.leaderTracker().getKnownSnapshot());
    if (knownPosition.isPresent()) {
      return CompletableFuture.completedFuture(knownPosition.get());
    }
    if (!site.mayBeStandby()) {
      return findOwnPosition(timestamp, timeout);
    }
    return site.catchUp(timeout)
        .thenCompose(currentPosition ->
            site.findPosition(timestamp, currentPosition)
                .map(CompletableFuture::completedFuture)
                .orElseGet(() ->
                    site.getLocalState().isStandby()
                        ? CompletableFuture.failedFuture(
                            site.explainAbsence(timestamp, currentPosition))
                        : findOwnPosition(timestamp, timeout)));
  }

  private CompletableFuture<Long> findOwnPosition(long timestamp, Duration timeout) {
    if (context.leaderTracker().getLastHeartbeat() != null) {
      long knownPosition = context.leaderTracker().getKnownSnapshot();
      Timeline timeline = getTimeline();
      if (timestamp <= timeline.toTimestamp(knownPosition)) {
        return CompletableFuture.completedFuture(timestamp).thenApply(timeline::toPosition);
      }
    }
    return snapshots
        .requestTimestamp(SnapshotService.NO_TICKET, timeout)
        .thenApply(currentPosition -> {
          Timeline timeline = getTimeline();
          SnapshotService.checkIssued(timestamp, timeline.toTimestamp(currentPosition));
          return timeline.toPosition(timestamp);
        });
  }

  /**
   * Moves all timestamps beyond those of the history that has {@code backupTimestamp}, unless they
   * already are. Completes once every member has made that durable. Fails with {@code CONFLICT} if
   * a client has written to the cluster since the snapshot {@code emptyPosition}.
   */
  public CompletableFuture<Void> beginTimeline(long backupTimestamp, long emptyPosition) {
    LeaderMethods.TimelineRequest request =
        new LeaderMethods.TimelineRequest(
            backupTimestamp, context.environment().getRandom().nextLong(), emptyPosition);
    return context
        .leader()
        .submitChange(LeaderMethods.BEGIN_TIMELINE, request, TIMEOUT)
        .thenCompose(this::awaitAllMembers);
  }

  /** Completes once every member has made {@code position} durable. */
  public CompletableFuture<Void> awaitAllMembers(long position) {
    return context
        .retrier()
        .retryAsync(
            RetryPolicy.BULK.withOutageTimeout(TIMEOUT),
            () ->
                context
                    .leader()
                    .call(LeaderMethods.GET_STATUS, Empty.INSTANCE, TIMEOUT)
                    .thenAccept(status -> checkDurable(status, position)));
  }

  private static void checkDurable(ClusterStatus status, long position) {
    // Another node has taken the address of a lost one, so that one serves no request.
    List<String> laggingUrls =
        status.nodes().stream()
            .filter(member -> member.node().state() != NodeInfo.State.LOST)
            .filter(member ->
                member.progress() == null || member.progress().durablePosition() < position)
            .map(member -> member.node().httpUrl())
            .toList();
    if (!laggingUrls.isEmpty()) {
      throw new StoreException(
          StoreException.Code.UNAVAILABLE,
          "a restore begins only when every node has confirmed the new timestamps; start or decommission "
              + String.join(", ", laggingUrls));
    }
  }
}
