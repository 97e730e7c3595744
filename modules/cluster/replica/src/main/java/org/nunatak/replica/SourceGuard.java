package org.nunatak.replica;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.nunatak.protocol.Futures;
import org.nunatak.protocol.Heartbeat;
import org.nunatak.protocol.HistoryCheck;
import org.nunatak.protocol.LeaderMethods;
import org.nunatak.protocol.Lineage;

/**
 * Halts a node that has read from a peer with commits that the cluster has lost. Its replica is
 * intact, but its caches and read copies may hold term IDs that are minted again. A restart
 * discards those. See journal/lineage.md. Thread-safe.
 */
final class SourceGuard {
  private final ReplicaContext context;

  /** The last check that a leader has confirmed, for each leadership of a source point. */
  private final Map<Long, HistoryCheck> confirmedChecks = new ConcurrentHashMap<>();

  SourceGuard(ReplicaContext context) {
    this.context = context;
  }

  /**
   * Returns whether the log of the sender, which has all that this node applied, has all it read.
   */
  boolean acceptHeartbeat(Heartbeat heartbeat) {
    return context.leaderTracker().getSourcePoints().stream()
        .allMatch(point -> acceptPoint(point, heartbeat));
  }

  private boolean acceptPoint(Lineage.Point point, Heartbeat heartbeat) {
    AppliedState state = context.getState();
    if (point.position() <= state.position()) {
      if (state.contradictsPoint(point)) {
        haltNode(point);
        return false;
      }
      context.leaderTracker().removeSourcePoint(point);
      confirmedChecks.remove(point.leadershipId());
      return true;
    }
    long leadershipId = heartbeat.lineage().getLastLeadershipId();
    return switch (heartbeat.lineage().checkPoint(point)) {
      case CONFIRMED -> true;
      case CONTRADICTED -> {
        if (isOverwritten(point, heartbeat)) {
          haltNode(point);
        }
        yield false;
      }
      case UNKNOWN -> {
        HistoryCheck check = new HistoryCheck(leadershipId, point, null);
        boolean isConfirmed = check.equals(confirmedChecks.get(point.leadershipId()));
        if (!isConfirmed) {
          askLeader(heartbeat, check);
        }
        yield isConfirmed;
      }
    };
  }

  /** Returns false if the contradicted {@code point} may instead be a successor's of the sender. */
  private static boolean isOverwritten(Lineage.Point point, Heartbeat heartbeat) {
    Lineage.Mark mark = heartbeat.lineage().marks().getLast();
    long committedPosition = heartbeat.committedPosition();
    boolean isMarkCommitted = committedPosition >= mark.firstPosition() + mark.hashes().length;
    return point.position() <= committedPosition
        || (isMarkCommitted && heartbeat.lineage().findEnd(point.leadershipId()) > 0);
  }

  private void askLeader(Heartbeat heartbeat, HistoryCheck check) {
    Futures.onCompletion(
        context
            .transport()
            .call(
                heartbeat.leader(), LeaderMethods.CHECK_HISTORY, check, HistoryGuard.CALL_TIMEOUT),
        context.loop(),
        result -> {
          switch (result) {
            case CONFIRMED -> confirmedChecks.put(check.point().leadershipId(), check);
            case DIVERGED, UNVERIFIABLE -> haltNode(check.point());
            case LEADER_INCOMPLETE, NOT_LEADER -> {}
          }
        },
        // The next heartbeat repeats the call.
        _ -> {});
  }

  private void haltNode(Lineage.Point point) {
    context
        .environment()
        .halt(
            new IllegalStateException(
                ("this node has read from a peer whose entry at position %d the leader's log lacks."
                        + " Its files are intact; start it again to discard its caches")
                    .formatted(point.position())));
  }
}
