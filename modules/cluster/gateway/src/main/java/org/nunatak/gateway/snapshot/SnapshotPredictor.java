package org.nunatak.gateway.snapshot;

import com.google.common.annotations.VisibleForTesting;
import java.time.Duration;
import java.util.Comparator;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.nunatak.gateway.context.GatewayContext;
import org.nunatak.protocol.ChangeWindow;
import org.nunatak.protocol.ClusterState;
import org.nunatak.protocol.Futures;
import org.nunatak.protocol.HedgePolicy;
import org.nunatak.protocol.Lineage;
import org.nunatak.protocol.NodeInfo;
import org.nunatak.rpc.Peer;

/**
 * Chooses the snapshot at which a query starts before the voters have named the current one, and
 * bounds the differences between the two. See journal/validation-by-key.md. Thread-safe.
 */
public final class SnapshotPredictor {
  /** A node that is more log entries behind could not validate a query soon. */
  private static final long MAX_LAG = 1000;

  /** After this time without the changes, the query runs again at the current snapshot. */
  private static final Duration CHANGE_TIMEOUT = Duration.ofMillis(100);

  private static final int CHANGE_METHOD_VERSION = 6;

  private record VoterCall(ChangeWindow.Request request, CompletableFuture<ChangeWindow> window) {}

  private final GatewayContext context;

  /**
   * Guarded by this. A node has one call at a time, so that late relays cannot overload the voters.
   */
  private @Nullable VoterCall lastCall;

  public SnapshotPredictor(GatewayContext context) {
    this.context = context;
  }

  @VisibleForTesting
  public GatewayContext getContext() {
    return context;
  }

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
   * {@code timestamp}, which is not older. If this node's log is later than a read would be, it
   * asks a voter.
   */
  public CompletableFuture<ChangeWindow> findChanges(long predictedTimestamp, long timestamp) {
    if (predictedTimestamp == timestamp) {
      return CompletableFuture.completedFuture(ChangeWindow.EMPTY);
    }
    CompletableFuture<ChangeWindow> window = new CompletableFuture<>();
    Runnable readLog = () -> window.complete(findLocalChanges(predictedTimestamp, timestamp));
    long lag = timestamp - context.replica().getAppliedPosition();
    if (lag <= 0 || lag > MAX_LAG) {
      readLog.run();
      return window;
    }
    Duration hedgeDelay = new HedgePolicy(context.peers().getHealth(), false).getCheckInterval();
    var _ = context.replica().waitForApplied(timestamp).thenRun(readLog);
    var _ =
        Futures.waitAtMost(context.loop(), window, hedgeDelay)
            .thenCompose(_ -> {
              askVoter(predictedTimestamp, timestamp, window);
              return Futures.waitAtMost(context.loop(), window, CHANGE_TIMEOUT);
            })
            .whenComplete((_, _) -> window.complete(ChangeWindow.UNKNOWN));
    return window;
  }

  /** Like {@link #findChanges}, from the log that this node has now. */
  public ChangeWindow findLocalChanges(long afterPosition, long position) {
    if (!isRetained(afterPosition)) {
      return ChangeWindow.UNKNOWN;
    }
    return position <= afterPosition
        ? ChangeWindow.EMPTY
        : context.replica().getRecentChanges().findChanges(afterPosition, position);
  }

  /** Completes {@code window} if a voter answers, and otherwise leaves that to the log. */
  private void askVoter(
      long predictedTimestamp, long timestamp, CompletableFuture<ChangeWindow> window) {
    VoterCall call = window.isDone() ? null : startOrJoinCall(timestamp);
    if (call == null) {
      return;
    }
    if (call.request.position() < timestamp) {
      var _ = call.window.whenComplete((_, _) -> askVoter(predictedTimestamp, timestamp, window));
      return;
    }
    var _ =
        call.window.thenAccept(later ->
            window.complete(
                findLocalChanges(predictedTimestamp, call.request.afterPosition())
                    .appendWindow(later)));
  }

  /** Returns the running call, else one that reaches {@code timestamp}, else null. */
  private synchronized @Nullable VoterCall startOrJoinCall(long timestamp) {
    if (lastCall != null
        && (!lastCall.window.isDone() || lastCall.request.position() >= timestamp)) {
      return lastCall;
    }
    Peer voter = chooseVoter();
    Lineage.Point applied = context.leaderTracker().getAppliedPoint();
    if (voter == null
        || applied.position() >= timestamp
        || context.transport().getClusterVersion().getActiveVersion() < CHANGE_METHOD_VERSION) {
      return null;
    }
    // The newest issued snapshot also serves the other waiting queries.
    long position = Math.max(timestamp, context.leaderTracker().getKnownSnapshot());
    ChangeWindow.Request request =
        new ChangeWindow.Request(applied.position(), applied.hash(), position);
    lastCall =
        new VoterCall(
            request, context.transport().call(voter, ChangeWindow.METHOD, request, CHANGE_TIMEOUT));
    return lastCall;
  }

  /** Returns the other voter with the lowest cost, and the leader only if there is no follower. */
  private @Nullable Peer chooseVoter() {
    ClusterState state = context.getState();
    Peer leader = context.leaderTracker().getLeader();
    return state.getLogVoters().stream()
        .filter(nodeId -> nodeId != context.self().nodeId())
        .min(
            Comparator.comparing((Long nodeId) -> leader != null && nodeId == leader.nodeId())
                .thenComparingDouble(context.peers().getHealth()::getReadCost))
        .map(state::findNode)
        .map(NodeInfo::peer)
        .orElse(null);
  }

  private boolean isRetained(long timestamp) {
    return timestamp >= context.getState().getWatermark();
  }
}
