package org.nunatak.sequencer.coordination;

import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.nunatak.protocol.Futures;
import org.nunatak.protocol.LeaderMethods;
import org.nunatak.protocol.LogRecord;
import org.nunatak.protocol.OpenLoad;
import org.nunatak.protocol.Timeline;
import org.nunatak.runtime.Empty;
import org.nunatak.runtime.StoreException;
import org.nunatak.sequencer.leader.LeaderContext;

/** Begins, prepares and aborts bulk loads. */
public final class LoadCoordinator {
  /** Scattering only improves balance, so a load proceeds without it after this time. */
  private static final Duration PREPARATION_TIMEOUT = Duration.ofSeconds(30);

  private record Preparation(long startNanos, CompletableFuture<Long> future) {}

  private final LeaderContext context;
  private final Map<Long, Long> keepAliveNanosByLoad = new HashMap<>();
  private final Map<Long, Set<Long>> requestIdsByLoad = new HashMap<>();
  private final Map<Long, Preparation> preparationsByLoad = new TreeMap<>();

  public LoadCoordinator(LeaderContext context) {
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

  /** Returns a committed position at which the load is not open. */
  public CompletableFuture<Long> abortLoad(long loadId) {
    // A successor may have begun a load beyond this log. Then the record can never commit.
    if (context.getState().isLoadOpen(loadId) || loadId > context.appender().getLastPosition()) {
      context.appender().append(new LogRecord.AbortLoad(loadId));
    }
    return context.appender().waitForCommit(context.appender().getLastPosition());
  }

  /** Fails with {@code CANCELLED} once the committed log confirms that the load is not open. */
  private <T> CompletableFuture<T> refuseClosedLoad(long loadId) {
    return abortLoad(loadId)
        .thenCompose(
            _ -> CompletableFuture.failedFuture(LeaderContext.createClosedLoadException(loadId)));
  }

  /** Aborts abandoned loads and releases those whose ranges are ready. */
  public void tick() {
    long nowNanos = context.loop().getNanoTime();
    for (OpenLoad load : context.getState().getLoads()) {
      long keepAliveNanos = keepAliveNanosByLoad.computeIfAbsent(load.loadId(), _ -> nowNanos);
      if (nowNanos - keepAliveNanos > context.settings().loadTimeout().toNanos()) {
        abortLoad(load.loadId());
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
