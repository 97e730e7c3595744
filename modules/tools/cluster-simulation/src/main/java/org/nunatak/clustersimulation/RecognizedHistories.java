package org.nunatak.clustersimulation;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.nunatak.protocol.HistoryCheck;
import org.nunatak.protocol.LeaderMethods;
import org.nunatak.protocol.Lineage;
import org.nunatak.protocol.LogFetch;

/** The leader tells an intact node from a diverged one, even if it was away for the whole run. */
final class RecognizedHistories {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

  /** A voter answers a node without data with the end of its log. */
  private static final LogFetch NEW_NODE_FETCH =
      new LogFetch(
          SingleLog.OBSERVER_NODE_ID, 0, 0, Lineage.NO_LEADERSHIP, LogFetch.UNFILTERED, null);

  private final RunContext context;
  private Lineage.@Nullable Point firstPoint;

  RecognizedHistories(RunContext context) {
    this.context = context;
  }

  /** Polls the nodes until one names the end of the log. */
  void recordFirstPoint() {
    if (firstPoint == null) {
      context.simulation().schedule(POLL_INTERVAL, this::recordFirstPoint);
      for (Session session : context.cluster().listSessions()) {
        session
            .getTransport()
            .callHandler(LogFetch.METHOD, NEW_NODE_FETCH)
            .thenAccept(this::handleResponse);
      }
    }
  }

  /** Requires a cluster that has recovered. */
  void checkFirstPoint() {
    Lineage.Point point = requireNonNull(firstPoint, "no voter has named the end of its log");
    checkResult(point, HistoryCheck.Result.CONFIRMED);
    checkResult(
        new Lineage.Point(point.leadershipId() + 1, point.position(), point.hash() + 1),
        HistoryCheck.Result.DIVERGED);
  }

  private void handleResponse(LogFetch.Response response) {
    if (firstPoint == null && response instanceof LogFetch.LineageReset reset) {
      firstPoint =
          new Lineage.Point(reset.lineage().getLastLeadershipId(), reset.position(), reset.hash());
    }
  }

  private void checkResult(Lineage.Point point, HistoryCheck.Result expected) {
    for (Session session : context.cluster().listSessions()) {
      long leadershipId =
          session.getNode().getGateway().getLeaderTracker().getKnownPoint().leadershipId();
      HistoryCheck check = new HistoryCheck(leadershipId, point, null);
      HistoryCheck.Result actual =
          context
              .simulation()
              .await(session.getTransport().callHandler(LeaderMethods.CHECK_HISTORY, check));
      context
          .recorder()
          .check(
              this,
              actual == expected || actual == HistoryCheck.Result.NOT_LEADER,
              "%s answers %s for %s, expected %s",
              session,
              actual,
              point,
              expected);
    }
  }
}
