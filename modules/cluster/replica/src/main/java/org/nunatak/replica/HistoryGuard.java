package org.nunatak.replica;

import java.time.Duration;
import org.nunatak.protocol.Futures;
import org.nunatak.protocol.Heartbeat;
import org.nunatak.protocol.HistoryCheck;
import org.nunatak.protocol.LeaderMethods;
import org.nunatak.protocol.Lineage;
import org.nunatak.rpc.Peer;
import org.nunatak.runtime.DivergenceException;

/**
 * Keeps this node from following a leader whose log lacks entries that the node has applied. Until
 * it follows the leader, the node gets no snapshot from it, submits nothing to it and stays
 * suspected. Thread-safe.
 */
final class HistoryGuard {
  static final Duration CALL_TIMEOUT = Duration.ofSeconds(1);

  private final ReplicaContext context;
  private final SourceGuard sourceGuard;
  private volatile long confirmedLeadershipId = Lineage.NO_LEADERSHIP;
  private volatile boolean isAsking;

  HistoryGuard(ReplicaContext context) {
    this.context = context;
    sourceGuard = new SourceGuard(context);
    context.leaderTracker().setAppliedHistory(context.storage()::getAppliedHistory);
    context.leaderTracker().setVisiblePoint(context.storage().applier::getVisiblePoint);
  }

  /** Returns whether to follow the sender. If the heartbeat does not show that, asks the sender. */
  boolean acceptHeartbeat(Heartbeat heartbeat) {
    AppliedState state = context.getState();
    Lineage.Point point = state.getPoint();
    long leadershipId = heartbeat.lineage().getLastLeadershipId();
    boolean isConfirmed =
        switch (heartbeat.lineage().checkPoint(point)) {
          case CONFIRMED -> true;
          case CONTRADICTED -> false;
          case UNKNOWN -> point.position() == 0 || leadershipId == confirmedLeadershipId;
        };
    if (isConfirmed) {
      confirmedLeadershipId = leadershipId;
    }
    // A point before the lineage stays verifiable only until the log releases it.
    boolean precedesLineage = point.position() > 0 && point.leadershipId() == Lineage.NO_LEADERSHIP;
    if ((!isConfirmed || precedesLineage) && !isAsking) {
      askLeader(
          heartbeat.leader(),
          new HistoryCheck(
              leadershipId, point, state.lineage().findMark(heartbeat.committedPosition())));
    }
    return isConfirmed && sourceGuard.acceptHeartbeat(heartbeat);
  }

  private void askLeader(Peer leader, HistoryCheck check) {
    isAsking = true;
    Futures.onCompletion(
        context.transport().call(leader, LeaderMethods.CHECK_HISTORY, check, CALL_TIMEOUT),
        context.loop(),
        result -> {
          isAsking = false;
          switch (result) {
            case CONFIRMED -> confirmedLeadershipId = check.leadershipId();
            case DIVERGED -> throw createDivergence(check.point());
            case UNVERIFIABLE ->
                throw DivergenceException.createUnverifiable(check.point().position());
            case LEADER_INCOMPLETE, NOT_LEADER -> {}
          }
        },
        _ -> isAsking = false);
  }

  static DivergenceException createDivergence(Lineage.Point point) {
    return new DivergenceException(
        "the leader's log lacks the entry at position %d with hash %016x"
            .formatted(point.position(), point.hash()));
  }
}
