package org.nunatak.sequencer.coordination;

import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.nunatak.protocol.ClusterState;
import org.nunatak.protocol.Futures;
import org.nunatak.protocol.LeaderMethods;
import org.nunatak.protocol.LoadHold;
import org.nunatak.protocol.LogRecord;
import org.nunatak.protocol.OpenLoad;
import org.nunatak.protocol.SiteState;
import org.nunatak.protocol.Timeline;
import org.nunatak.runtime.Empty;
import org.nunatak.runtime.StoreException;
import org.nunatak.sequencer.leader.AcknowledgementTracker;
import org.nunatak.sequencer.leader.LeaderContext;
import org.nunatak.sequencer.time.ClusterClock;

/** Begins, prepares, holds and aborts bulk loads. */
public final class LoadCoordinator {
  /** Scattering only improves balance, so a load proceeds without it after this time. */
  private static final Duration PREPARATION_TIMEOUT = Duration.ofSeconds(30);

  private record Preparation(long startNanos, CompletableFuture<Long> future) {}

  private final LeaderContext context;
  private final AcknowledgementTracker acknowledgements;
  private final Map<Long, Long> keepAliveNanosByLoad = new HashMap<>();
  private final Map<Long, Set<Long>> requestIdsByLoad = new HashMap<>();
  private final Map<Long, Preparation> preparationsByLoad = new TreeMap<>();

  public LoadCoordinator(LeaderContext context, AcknowledgementTracker acknowledgements) {
    this.acknowledgements = acknowledgements;
    this.context = context;
  }

  public CompletableFuture<Long> beginLoad() {
    long position = context.appender().append(new LogRecord.BeginLoad());
    return context.appender().waitForCommit(position);
  }

  public CompletableFuture<Empty> keepLoadAlive(long loadId) {
    if (!context.getState().isLoadOpen(loadId)) {
      return refuseClosedLoad(loadId);
    }
    keepAliveNanosByLoad.put(loadId, context.loop().getNanoTime());
    return CompletableFuture.completedFuture(Empty.INSTANCE);
  }

  public CompletableFuture<Long> prepareLoad(LeaderMethods.LoadSamples request) {
    if (!context.getState().isLoadOpen(request.loadId())) {
      return refuseClosedLoad(request.loadId());
    }
    if (requestIdsByLoad
        .computeIfAbsent(request.loadId(), _ -> new HashSet<>())
        .add(request.requestId())) {
      context.placement().addLoadSamples(request.loadId(), request.samples());
    }
    return preparationsByLoad
        .computeIfAbsent(
            request.loadId(),
            _ -> new Preparation(context.loop().getNanoTime(), new CompletableFuture<>()))
        .future();
  }

  /** See {@link LeaderMethods#FIX_LOAD_SEGMENTS}. */
  public CompletableFuture<Long> fixSegments(LogRecord.FixLoadSegments record) {
    if (!context.getState().isLoadOpen(record.loadId())) {
      return refuseClosedLoad(record.loadId());
    }
    String digest = context.getState().findSegmentDigest(record.loadId());
    if (digest == null) {
      context.appender().append(record);
    } else if (!digest.equals(record.segmentDigest())) {
      return CompletableFuture.failedFuture(
          new StoreException(
              StoreException.Code.INVALID_INPUT,
              "load %d was already reported with other staged data".formatted(record.loadId())));
    }
    return context.appender().waitForCommit(context.appender().getLastPosition());
  }

  /** See {@link LeaderMethods#HOLD_LOAD}. */
  public CompletableFuture<Long> holdLoad(LeaderMethods.HoldRequest request) {
    ClusterState state = context.getState();
    LoadHold hold = request.hold();
    if (!state.isLoadOpen(request.loadId())) {
      return refuseClosedLoad(request.loadId());
    }
    if (state.findHold(request.loadId()) == null) {
      if (state.listHeldLoads().size() >= LoadHold.MAX_COUNT) {
        throw new StoreException(
            StoreException.Code.LIMIT_EXCEEDED,
            "the cluster has the maximum of %d held loads; publish or abort one first"
                .formatted(LoadHold.MAX_COUNT));
      }
      if (hold.baseSnapshot() != 0) {
        state.checkReadable(hold.baseSnapshot());
      }
      keepAliveNanosByLoad.put(request.loadId(), context.loop().getNanoTime());
      context
          .appender()
          .append(
              new LogRecord.HoldLoad(
                  request.loadId(), hold, readEpochMillis() + hold.policy().holdMillis()));
    }
    return awaitVisibleHold();
  }

  private CompletableFuture<Long> awaitVisibleHold() {
    return acknowledgements
        .waitForVisibility(context.appender().getLastPosition())
        .thenApply(_ -> LeaderMethods.LOAD_HELD);
  }

  private long readEpochMillis() {
    ClusterClock clock = context.appender().getClock();
    return clock.readTime().orElse(clock.getLastRecordMillis());
  }

  /** A late request of a loader must not end a hold that its owner has been told of. */
  public CompletableFuture<Long> abortLoad(long loadId) {
    return context.getState().findHold(loadId) != null ? awaitVisibleHold() : closeLoad(loadId);
  }

  /** Returns a position at which the load is not open, once every new snapshot includes it. */
  public CompletableFuture<Long> abortHeldLoad(long loadId) {
    return closeLoad(loadId)
        .thenCompose(
            position -> acknowledgements.waitForVisibility(position).thenApply(_ -> position));
  }

  /** Returns a committed position at which the load is not open. */
  private CompletableFuture<Long> closeLoad(long loadId) {
    // A successor may have begun a load beyond this log. Then the record can never commit.
    if (context.getState().isLoadOpen(loadId) || loadId > context.appender().getLastPosition()) {
      context.appender().append(new LogRecord.AbortLoad(loadId));
    }
    return context.appender().waitForCommit(context.appender().getLastPosition());
  }

  /** Fails with {@code CANCELLED} once the committed log confirms that the load is not open. */
  private <T> CompletableFuture<T> refuseClosedLoad(long loadId) {
    return closeLoad(loadId)
        .thenCompose(
            _ -> CompletableFuture.failedFuture(LeaderContext.createClosedLoadException(loadId)));
  }

  /** Aborts abandoned and expired loads, and releases those whose ranges are ready. */
  public void tick() {
    long nowNanos = context.loop().getNanoTime();
    for (OpenLoad load : context.getState().getLoads()) {
      long keepAliveNanos = keepAliveNanosByLoad.computeIfAbsent(load.loadId(), _ -> nowNanos);
      Duration silence = Duration.ofNanos(nowNanos - keepAliveNanos);
      LoadHold hold = load.hold();
      if (hold == null) {
        if (silence.compareTo(context.settings().loadTimeout()) > 0) {
          closeLoad(load.loadId());
        }
      } else if (readEpochMillis() >= load.expiryEpochMillis()
          || silence.toMillis() > hold.policy().holdMillis()) {
        // The second condition ends the hold even if the clock has been set back.
        abortHeldLoad(load.loadId());
      }
    }
    keepAliveNanosByLoad.keySet().removeIf(loadId -> !context.getState().isLoadOpen(loadId));
    requestIdsByLoad.keySet().retainAll(keepAliveNanosByLoad.keySet());
    preparationsByLoad
        .entrySet()
        .removeIf(entry -> tryFinishPreparation(entry.getKey(), entry.getValue(), nowNanos));
  }

  /** See {@link LeaderMethods#BEGIN_TIMELINE}. A repeated restore keeps its first timeline. */
  public long beginTimeline(LeaderMethods.TimelineRequest request) {
    Timeline current = context.getState().getMetadata().getTimeline();
    if (!current.isAfter(request.backupTimestamp())) {
      checkUnchanged(request.emptyPosition());
      long lastTimestamp = current.toTimestamp(context.appender().getLastPosition());
      Timeline timeline =
          Timeline.startAfter(
              Math.max(request.backupTimestamp(), lastTimestamp), request.randomBits());
      context.appender().append(new LogRecord.SetTimeline(timeline));
      context.appender().append(new LogRecord.AbandonTimes(0));
    }
    return context.appender().getLastPosition();
  }

  /** See {@link LeaderMethods#SET_SITE}. A new leader may keep only the records before the last. */
  public long setSite(LeaderMethods.SiteChange change) {
    SiteState current = context.getState().getMetadata().getSite();
    SiteState state = change.state();
    if (current.mode() != change.expectedMode()) {
      throw new StoreException(
          StoreException.Code.CONFLICT,
          "the cluster's mode is %s, expected %s".formatted(current.mode(), change.expectedMode()));
    }
    if (state.heldPosition() != current.heldPosition()) {
      context.getState().checkReadable(state.heldPosition());
    }
    LeaderMethods.TimelineRequest timeline = change.timeline();
    if (timeline != null) {
      checkUnchanged(timeline.emptyPosition());
      beginTimeline(timeline);
      // The standby's log has the times at which it applied the changes.
      context.appender().append(new LogRecord.AbandonTimes(0));
    }
    return context.appender().append(new LogRecord.SetSite(state));
  }

  /** A new timeline would void the timestamps that clients have of commits since then. */
  private void checkUnchanged(long emptyPosition) {
    long lastChangePosition =
        Math.max(context.appender().getLastCommitPosition(), context.log().getFirstPosition() - 1);
    if (emptyPosition != 0 && lastChangePosition > emptyPosition) {
      throw new StoreException(
          StoreException.Code.CONFLICT,
          "another client has written to the cluster since the restore began; restore a whole backup into a new cluster");
    }
  }

  public void close(StoreException failure) {
    preparationsByLoad.values().forEach(entry -> entry.future().completeExceptionally(failure));
  }

  private boolean tryFinishPreparation(long loadId, Preparation preparation, long nowNanos) {
    if (context.getState().isLoadOpen(loadId)) {
      if (!context.placement().isLoadPrepared(loadId, context.nodes())
          && nowNanos - preparation.startNanos() < PREPARATION_TIMEOUT.toNanos()) {
        return false;
      }
      context.appender().append(new LogRecord.BeginStaging(loadId));
    }
    Futures.forward(
        context.appender().waitForCommit(context.appender().getLastPosition()),
        preparation.future());
    return true;
  }
}
