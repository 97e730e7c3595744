package org.nunatak.readcopy;

import com.google.common.collect.Comparators;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Function;
import org.nunatak.protocol.ClusterState;
import org.nunatak.protocol.Futures;
import org.nunatak.protocol.LogRecord;
import org.nunatak.protocol.NodeInfo;
import org.nunatak.rpc.Peer;
import org.nunatak.rpc.RpcMethod;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.Empty;

/** Gives the copies of all nodes a bounded head start on a load's publication. Thread-safe. */
final class LoadAnnouncer {
  /** The head start is at most this multiple of the time that staging the load has taken. */
  private static final int HEAD_START_FACTOR = 2;

  /** The fetches of a small load take a few round trips, however briefly it has staged. */
  private static final Duration MIN_HEAD_START = Duration.ofSeconds(2);

  private static final Duration MAX_HEAD_START = Duration.ofMinutes(6);
  private static final RpcMethod<LogRecord.Publish, Empty> PREFETCH_LOAD =
      RpcMethod.ofBulk("copy.prefetchLoad", LogRecord.Publish.class, Empty.class);

  private record Prefetch(long nodeId, CompletableFuture<Empty> completion) {}

  private final CopyContext context;
  private final Queue<Prefetch> prefetches = new ConcurrentLinkedQueue<>();
  private final Map<Long, Long> startNanosByLoadId = new ConcurrentHashMap<>();

  /** {@code prefetch} runs on the copy loop, and completes when this node has fetched its part. */
  LoadAnnouncer(
      CopyContext context, Function<LogRecord.Publish, CompletableFuture<Empty>> prefetch) {
    this.context = context;
    context.transport().register(PREFETCH_LOAD, context.loop(), prefetch);
  }

  /** Notes when loads begin, and stops waiting for failed nodes. */
  void observeLoads() {
    for (Prefetch prefetch : prefetches) {
      if (context.leaderTracker().isSuspected(prefetch.nodeId())) {
        prefetch.completion().complete(Empty.INSTANCE);
      }
    }
    prefetches.removeIf(prefetch -> prefetch.completion().isDone());

    ClusterState state = context.getState();
    startNanosByLoadId.keySet().removeIf(loadId -> !state.isLoadOpen(loadId));
    state
        .getLoads()
        .forEach(
            load -> startNanosByLoadId.putIfAbsent(load.loadId(), context.loop().getNanoTime()));
  }

  /**
   * See {@link ReadCopies#announceLoad}. Unless {@code expectsCopies}, a load that has begun since
   * the last {@link #observeLoads} is not announced.
   */
  CompletableFuture<Void> announceLoad(LogRecord.Publish publish, boolean expectsCopies) {
    long nowNanos = context.loop().getNanoTime();
    long stagingNanos = nowNanos - startNanosByLoadId.getOrDefault(publish.loadId(), nowNanos);
    Duration headStart =
        Duration.ofNanos(
            Math.clamp(
                HEAD_START_FACTOR * stagingNanos,
                expectsCopies ? MIN_HEAD_START.toNanos() : 0,
                MAX_HEAD_START.toNanos()));
    if (headStart.isZero()) {
      return CompletableFuture.completedFuture(null);
    }
    List<CompletableFuture<Empty>> answers =
        context.getState().getNodes().stream()
            .filter(node ->
                node.state() == NodeInfo.State.ACTIVE
                    && !context.leaderTracker().isSuspected(node.getNodeId()))
            .map(node -> startPrefetch(node.peer(), publish, headStart))
            .toList();
    return Futures.collect(answers).thenAccept(_ -> {});
  }

  private CompletableFuture<Empty> startPrefetch(
      Peer peer, LogRecord.Publish publish, Duration timeout) {
    CompletableFuture<Empty> completion = new CompletableFuture<>();
    requestPrefetch(
        callTimeout -> context.transport().call(peer, PREFETCH_LOAD, publish, callTimeout),
        new Deadline(timeout, context.loop()::getNanoTime),
        completion);
    prefetches.add(new Prefetch(peer.nodeId(), completion));
    return completion;
  }

  /**
   * Repeats {@code call} after each {@link CopyContext#CALL_TIMEOUT}, so that a lost message does
   * not delay {@code completion} until {@code deadline}. Any other failure also completes it.
   */
  static void requestPrefetch(
      Function<Duration, CompletableFuture<Empty>> call,
      Deadline deadline,
      CompletableFuture<Empty> completion) {
    Duration initialRemaining = deadline.getRemaining();
    call.apply(Comparators.min(initialRemaining, CopyContext.CALL_TIMEOUT))
        .whenComplete((_, error) -> {
          Duration elapsed = initialRemaining.minus(deadline.getRemaining());
          boolean hasTimedOut = error != null && elapsed.compareTo(CopyContext.CALL_TIMEOUT) >= 0;
          if (hasTimedOut && !deadline.hasPassed() && !completion.isDone()) {
            requestPrefetch(call, deadline, completion);
          } else {
            completion.complete(Empty.INSTANCE);
          }
        });
  }
}
