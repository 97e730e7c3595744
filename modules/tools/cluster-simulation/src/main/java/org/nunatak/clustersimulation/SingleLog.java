package org.nunatak.clustersimulation;

import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.nunatak.protocol.ClusterState;
import org.nunatak.protocol.Lineage;
import org.nunatak.protocol.LogFetch;
import org.nunatak.protocol.LogRecord;

/**
 * Invariants 1 and 6: there is one committed log. Follows it on all voters, past the network and
 * its faults, and feeds it to the {@link ReferenceModel}.
 */
final class SingleLog {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);
  static final long OBSERVER_NODE_ID = -1;

  private final RunContext context;
  private final ReferenceModel history;
  private final Set<Session> probedSessions = new HashSet<>();
  private long hash;
  private boolean isStopped;

  SingleLog(RunContext context) {
    this.context = context;
    history = context.history();
  }

  void startPolling() {
    context.simulation().schedule(POLL_INTERVAL, this::startPolling);
    context.retirement().sampleClocks();
    // The recorded voters lag behind the real ones, so some of the other nodes are asked too.
    List<Long> voterIds = history.getState().getLogVoters();
    context.cluster().listSessions().stream()
        .filter(session -> voterIds.contains(session.getMember().getNodeId()))
        .forEach(this::fetchEntries);
    Session other = context.cluster().pickSession();
    if (other != null) {
      fetchEntries(other);
    }
  }

  /** Leaves the model at its position, so that the log may continue differently. */
  void stopPolling() {
    isStopped = true;
  }

  private void fetchEntries(Session session) {
    if (!isStopped && probedSessions.add(session)) {
      LogFetch request =
          new LogFetch(
              OBSERVER_NODE_ID,
              history.getPosition(),
              hash,
              Lineage.UNKNOWN_LEADERSHIP,
              LogFetch.UNFILTERED,
              null);
      session
          .getTransport()
          .callHandler(LogFetch.METHOD, request)
          .whenComplete((response, _) ->
              context
                  .simulation()
                  .schedule(Duration.ZERO, () -> handleResponse(session, request, response)));
    }
  }

  private void handleResponse(
      Session session, LogFetch request, LogFetch.@Nullable Response response) {
    probedSessions.remove(session);
    Recorder recorder = context.recorder();
    recorder.check(
        this,
        !(response instanceof LogFetch.Diverged),
        "%s has another entry at position %d",
        session,
        request.afterPosition());
    if (!(response instanceof LogFetch.Advance advance)
        || advance.position() < history.getPosition()) {
      return;
    }
    if (advance.position() == history.getPosition()) {
      recorder.check(
          this,
          advance.hash() == hash,
          "%s has another entry at position %d",
          session,
          advance.position());
      return;
    }
    switch (advance) {
      case LogFetch.Batch batch ->
          batch.entries().stream()
              .filter(entry -> entry.position() > history.getPosition())
              .forEach(entry ->
                  history.applyRecord(LogRecord.decode(entry.payload()), entry.position()));
      case LogFetch.Reset reset when history.getPosition() == 0 ->
          history.start(ClusterState.of(reset.metadata()), reset.position());
      case LogFetch.LineageReset reset when history.getPosition() == 0 ->
          history.start(ClusterState.of(reset.reset().metadata()), reset.position());
      case LogFetch.Reset _, LogFetch.LineageReset _ -> {
        recorder.check(
            this,
            request.afterPosition() < history.getPosition(),
            "%s released position %d before it could be observed",
            session,
            request.afterPosition() + 1);
        return;
      }
    }
    // No fetch returns the records of the clock.
    context.retirement().checkState(session.getNode().getClockState());
    hash = advance.hash();
    history.advanceTo(advance.position());
    fetchEntries(session);
  }
}
