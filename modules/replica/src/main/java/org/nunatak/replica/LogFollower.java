package org.nunatak.replica;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.nunatak.cluster.Futures;
import org.nunatak.cluster.LogFetch;
import org.nunatak.cluster.LogFetchScheduler;
import org.nunatak.cluster.LogFetchScheduler.Attempt;
import org.nunatak.cluster.LogFetchScheduler.Source;
import org.nunatak.cluster.RelayMethods;
import org.nunatak.cluster.SpanSet;
import org.nunatak.rpc.Peer;

/** Fetches this node's part of the log from its relay or a voter. Confined to the apply loop. */
final class LogFollower {
  private final ReplicaContext context;
  private final ReplicaWriter writer;

  private final Runnable relayChangeListener;
  private final LogFetchScheduler scheduler;

  private SpanSet filter = SpanSet.EMPTY;
  private long filterVersion;

  /** The source that is expected to remember {@link #filter}. */
  private @Nullable Source filterHolder;

  private volatile @Nullable Peer relay;

  LogFollower(ReplicaContext context, Runnable relayChangeListener) {
    this.context = context;

    this.relayChangeListener = relayChangeListener;
    writer = context.writer();
    scheduler =
        new LogFetchScheduler(
            context.loop(),
            context.environment().getRandom(),
            context.leaderTracker(),
            context.self(),
            true,
            this::fetchBatch);
  }

  /** Returns the relay of the last request, or null if that went to a voter. Thread-safe. */
  @Nullable Peer getRelay() {
    return relay;
  }

  /** Abandons a slow source, and resumes fetching after a failure or backpressure. */
  void tick() {
    scheduler.checkTimeout();
    fetchBatch();
  }

  private void fetchBatch() {
    AppliedState state = context.getState();
    Attempt attempt = writer.isFull() ? null : scheduler.startAttempt(state.cluster());
    if (attempt == null) {
      return;
    }
    if (filter != state.coverage().stored()) {
      filter = state.coverage().stored();
      filterVersion = state.position();
      filterHolder = null;
    }
    Source source = attempt.source();
    LogFetch request =
        new LogFetch(
            context.self().nodeId(),
            state.position(),
            state.hash(),
            filterVersion,
            source.equals(filterHolder) ? null : filter.getSpans());
    filterHolder = source;
    Futures.onCompletion(
        context
            .transport()
            .call(
                source.peer(),
                source.isRelay() ? RelayMethods.FETCH_LOG : LogFetch.METHOD,
                request,
                LogFetchScheduler.CALL_TIMEOUT),
        context.loop(),
        response -> handleResponse(attempt, request, response),
        _ -> scheduler.recordFailure(attempt));
    Peer newRelay = source.isRelay() ? source.peer() : null;
    if (!Objects.equals(relay, newRelay)) {
      relay = newRelay;
      relayChangeListener.run();
    }
  }

  private void handleResponse(Attempt attempt, LogFetch request, LogFetch.Response response) {
    scheduler.recordResponse(attempt);
    if (request.afterPosition() != context.getState().position()) {
      fetchBatch();
      return;
    }
    switch (response) {
      case LogFetch.Advance advance -> {
        writer.apply(advance);
        scheduler.recordAdvance(attempt, context.getState().cluster());
      }
      case LogFetch.Idle _ -> scheduler.recordIdleResponse(attempt, request.afterPosition());
      case LogFetch.Unavailable _ -> scheduler.recordFailure(attempt);
      case LogFetch.FilterRequired _ -> filterHolder = null;
      case LogFetch.Diverged(long expectedHash) -> {
        context
            .environment()
            .halt(
                new IllegalStateException(
                    "the log has hash %016x at position %d, but this node applied hash %016x"
                        .formatted(expectedHash, request.afterPosition(), request.afterHash())));
        return;
      }
    }
    fetchBatch();
  }
}
