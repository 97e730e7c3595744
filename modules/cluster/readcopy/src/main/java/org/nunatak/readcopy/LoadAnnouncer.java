package org.nunatak.readcopy;

import com.google.common.collect.Comparators;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.nunatak.protocol.ClusterState;
import org.nunatak.protocol.Futures;
import org.nunatak.protocol.LogRecord;
import org.nunatak.protocol.NodeInfo;
import org.nunatak.rpc.RpcMethod;
import org.nunatak.runtime.Empty;

/** Gives the copies of all nodes a bounded head start on a load's publication. Thread-safe. */
final class LoadAnnouncer {
  /** The head start is at most the load's duration so far divided by this. */
  private static final int HEAD_START_DIVISOR = 6;

  private static final Duration MAX_HEAD_START = Duration.ofMinutes(2);
  private static final RpcMethod<LogRecord.Publish, Empty> PREFETCH_LOAD =
      RpcMethod.ofBulk("copy.prefetchLoad", LogRecord.Publish.class, Empty.class);

  private final CopyContext context;
  private final Map<Long, Long> startNanosByLoadId = new ConcurrentHashMap<>();

  /** {@code prefetch} runs on the copy loop, and completes when this node has fetched its part. */
  LoadAnnouncer(
      CopyContext context, Function<LogRecord.Publish, CompletableFuture<Empty>> prefetch) {
    this.context = context;
    context.transport().register(PREFETCH_LOAD, context.loop(), prefetch);
  }

  /** Notes when loads begin. A load that ends between two calls gets no head start. */
  void observeLoads() {
    ClusterState state = context.getState();
    startNanosByLoadId.keySet().removeIf(loadId -> !state.isLoadOpen(loadId));
    state
        .getLoads()
        .forEach(
            load -> startNanosByLoadId.putIfAbsent(load.loadId(), context.loop().getNanoTime()));
  }

  /** See {@link ReadCopies#announceLoad}. */
  CompletableFuture<Void> announceLoad(LogRecord.Publish publish) {
    Long startNanos = startNanosByLoadId.get(publish.loadId());
    if (startNanos == null) {
      return CompletableFuture.completedFuture(null);
    }
    Duration headStart =
        Comparators.min(
            Duration.ofNanos((context.loop().getNanoTime() - startNanos) / HEAD_START_DIVISOR + 1),
            MAX_HEAD_START);
    List<CompletableFuture<Empty>> answers =
        context.getState().getNodes().stream()
            .filter(node ->
                node.state() == NodeInfo.State.ACTIVE
                    && !context.leaderTracker().isSuspected(node.getNodeId()))
            .map(node -> context.transport().call(node.peer(), PREFETCH_LOAD, publish, headStart))
            .toList();
    return Futures.collect(answers).handle((_, _) -> null);
  }
}
