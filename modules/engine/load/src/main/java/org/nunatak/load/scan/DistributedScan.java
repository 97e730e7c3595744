package org.nunatak.load.scan;

import com.google.common.collect.Iterables;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.nunatak.gateway.Gateway;
import org.nunatak.gateway.change.ChangeTally;
import org.nunatak.load.blank.BlankQuadBuffer;
import org.nunatak.load.protocol.LoadMethods.RunSetAddress;
import org.nunatak.load.protocol.NodeCalls;
import org.nunatak.load.write.BulkWriter;
import org.nunatak.load.write.GraphScanner;
import org.nunatak.protocol.Futures;
import org.nunatak.protocol.KeySample;
import org.nunatak.protocol.PeerMonitor;
import org.nunatak.protocol.RangeMap;
import org.nunatak.protocol.RetryPolicy;
import org.nunatak.protocol.Span;
import org.nunatak.rpc.RpcMethod;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.StoreException;
import org.nunatak.storage.key.IndexOrder;

/**
 * Passes the changes of a {@link ScanAction} to writers, for one session or update. Its own writer
 * gets the first ones. Workers on the replicas of the others take spans as they become free, and
 * keep their rows until a shuffle reads them. The loss of any worker fails it as a whole.
 * Thread-safe.
 */
public final class DistributedScan implements AutoCloseable {
  private static final int REQUESTS_PER_WORKER = 3;
  private static final Duration CONTROL_TIMEOUT = Duration.ofSeconds(10);

  /** A request may wait for the scheduler, or sort. Polls notice a failed node earlier. */
  private static final Duration WORK_TIMEOUT = Duration.ofMinutes(10);

  private static final RetryPolicy RETRY_POLICY =
      RetryPolicy.BULK.withOutageTimeout(Duration.ofSeconds(5));

  private final ScanServer server;
  private final Gateway gateway;
  private final BulkWriter writer;
  private final @Nullable BlankQuadBuffer blankQuads;
  private final Deadline deadline = Deadline.createUnlimited();
  private final Map<Long, CompletableFuture<Long>> workerIdsByNode = new ConcurrentHashMap<>();
  private final Set<Long> polledNodeIds = ConcurrentHashMap.newKeySet();
  private final CompletableFuture<Void> loss = new CompletableFuture<>();
  private volatile int sessionCount = 1;
  private volatile boolean isShared;

  /** {@code blankQuads} gets the scanned quads with blank nodes, under its own lock. */
  public DistributedScan(
      ScanServer server, BulkWriter writer, @Nullable BlankQuadBuffer blankQuads) {
    this.server = server;
    this.writer = writer;
    this.blankQuads = blankQuads;
    gateway = server.writers.getGateway();
  }

  /** Retracts graphs for a replacement, as {@link #scanSpans} does, and returns their size. */
  public long retractGraphs(long[] graphIds, long snapshot) {
    ChangeTally tally = new ChangeTally();
    scanSpans(
        server.scanner.planRequests(graphIds),
        snapshot,
        new ScanAction.Transfer(/* retracts= */ true, /* isReplacement= */ true, null),
        tally);
    return tally.getCounts(snapshot).retractedCount();
  }

  /** Empties {@code requests}. All calls must read the same pinned {@code snapshot}. Blocks. */
  void scanSpans(Deque<List<Span>> requests, long snapshot, ScanAction action, ChangeTally tally) {
    if (isShared) {
      throw new StoreException(
          StoreException.Code.INVALID_INPUT, "the session's retractions are already being staged");
    }
    boolean isSmall = true;
    while (!requests.isEmpty()
        && (isSmall || gateway.getTransport().getClusterVersion().getActiveVersion() < 6)) {
      isSmall =
          scanPageLocally(requests, snapshot, action, tally)
              && tally.getChangeCount() < GraphScanner.PAGE_ROW_COUNT;
    }
    scanOnReplicas(requests, snapshot, action, tally);
    while (!requests.isEmpty()) {
      scanPageLocally(requests, snapshot, action, tally);
    }
  }

  /** Returns whether the page has finished its request. */
  private boolean scanPageLocally(
      Deque<List<Span>> requests, long snapshot, ScanAction action, ChangeTally tally) {
    return !requests.addAll(
        server.writePage(
            action, requests.remove(), snapshot, deadline, writer, tally, this::addBlankQuads));
  }

  private void addBlankQuads(long[] quads) {
    if (blankQuads == null) {
      return;
    }
    synchronized (blankQuads) {
      blankQuads.addStoredQuads(quads, quads.length / IndexOrder.COLUMN_COUNT);
    }
  }

  private boolean needsBlankQuads() {
    if (blankQuads == null) {
      return false;
    }
    synchronized (blankQuads) {
      return blankQuads.isComplete();
    }
  }

  /** Leaves the requests that no healthy replica can take. */
  private void scanOnReplicas(
      Deque<List<Span>> requests, long snapshot, ScanAction action, ChangeTally tally) {
    RangeMap rangeMap = gateway.getClusterState().getRangeMap();
    Function<List<Span>, List<Long>> findVoters =
        request ->
            rangeMap
                .findRange(request.getFirst().keyspace(), request.getFirst().getStart())
                .voters();
    PeerMonitor peers = gateway.getPeerMonitor();
    List<Long> nodeIds =
        requests.stream()
            .flatMap(request -> findVoters.apply(request).stream())
            .distinct()
            .filter(nodeId ->
                !peers.isSkippedInStaging(nodeId)
                    && !peers.getLowDiskSpaceNodeIds().contains(nodeId))
            .toList();
    List<CompletableFuture<Void>> dispatchers = new ArrayList<>();
    // Each node gets a first request before any gets a second.
    for (long nodeId : Iterables.concat(Collections.nCopies(REQUESTS_PER_WORKER, nodeIds))) {
      Supplier<@Nullable List<Span>> requestSource =
          () -> pollRequest(requests, request -> findVoters.apply(request).contains(nodeId));
      List<Span> firstRequest = requestSource.get();
      dispatchers.add(
          CompletableFuture.runAsync(
              () -> {
                for (List<Span> request = firstRequest;
                    request != null;
                    request = requestSource.get()) {
                  ScanServer.ScanResult result = scanOnNode(nodeId, request, snapshot, action);
                  synchronized (requests) {
                    tally.addCounts(result.counts());
                    requests.addAll(result.remainingRequests());
                  }
                }
              },
              Thread::startVirtualThread));
    }
    awaitUnlessLost(Futures.collect(dispatchers));
  }

  private static @Nullable List<Span> pollRequest(
      Deque<List<Span>> requests, Predicate<List<Span>> isEligible) {
    synchronized (requests) {
      List<Span> request = requests.stream().filter(isEligible).findFirst().orElse(null);
      requests.remove(request);
      return request;
    }
  }

  private ScanServer.ScanResult scanOnNode(
      long nodeId, List<Span> spans, long snapshot, ScanAction action) {
    long sharerCount = countRateSharers();
    long workerId =
        awaitUnlessLost(
            workerIdsByNode.computeIfAbsent(
                nodeId,
                _ -> callWorker(nodeId, ScanServer.OPEN_WORKER, sharerCount, CONTROL_TIMEOUT)));
    ScanServer.ScanResult result =
        awaitUnlessLost(
            callWorker(
                nodeId,
                ScanServer.SCAN_SPANS,
                new ScanServer.Scan(
                    workerId, List.copyOf(spans), snapshot, action, needsBlankQuads()),
                WORK_TIMEOUT));
    addBlankQuads(result.blankQuads());
    return result;
  }

  /** Sorts the rows of the workers, and returns their key samples. Blocks. */
  List<KeySample> finishSorting() {
    List<CompletableFuture<ScanServer.Samples>> responses = new ArrayList<>();
    workerIdsByNode.forEach((nodeId, workerId) ->
        responses.add(
            workerId.thenCompose(
                id -> callWorker(nodeId, ScanServer.SORT_WORKER, id, WORK_TIMEOUT))));
    return awaitUnlessLost(Futures.collect(responses)).stream()
        .flatMap(response -> response.samples().stream())
        .toList();
  }

  /** Offers the rows of the workers, if any, to the shuffles of a load. Blocks. */
  public List<RunSetAddress> shareRuns(long loadId, long snapshot) {
    isShared |= !workerIdsByNode.isEmpty();
    List<CompletableFuture<RunSetAddress>> addresses = new ArrayList<>();
    workerIdsByNode.forEach((nodeId, workerId) ->
        addresses.add(
            workerId
                .thenCompose(id ->
                    callWorker(
                        nodeId,
                        ScanServer.SHARE_WORKER,
                        new ScanServer.Sharing(id, loadId, snapshot),
                        WORK_TIMEOUT))
                .thenApply(runSetId -> new RunSetAddress(nodeId, runSetId))));
    // A concurrent close may have removed workers.
    deadline.checkActive();
    return awaitUnlessLost(Futures.collect(addresses));
  }

  /**
   * Keeps the workers open, and gives them the session's share of the guaranteed rate.
   *
   * @throws StoreException {@code UNAVAILABLE} if one is lost
   */
  public void pollWorkers(int loadSessionCount) {
    sessionCount = Math.max(1, loadSessionCount);
    if (loss.isDone()) {
      Futures.await(loss);
    }
    workerIdsByNode.forEach((nodeId, workerId) -> {
      if (polledNodeIds.add(nodeId)) {
        workerId
            .thenCompose(id ->
                callWorker(
                    nodeId,
                    ScanServer.POLL_WORKER,
                    new ScanServer.Poll(id, countRateSharers()),
                    CONTROL_TIMEOUT))
            .thenRun(() -> polledNodeIds.remove(nodeId));
      }
    });
  }

  private long countRateSharers() {
    return (long) sessionCount * Math.max(1, workerIdsByNode.size());
  }

  private <Q, R> CompletableFuture<R> callWorker(
      long nodeId, RpcMethod<Q, R> method, Q request, Duration timeout) {
    return NodeCalls.callNode(gateway, nodeId, method, request, timeout, RETRY_POLICY, deadline)
        .whenComplete((_, failure) -> {
          if (failure != null && !deadline.isCancelled()) {
            loss.completeExceptionally(
                new StoreException(
                    StoreException.Code.UNAVAILABLE,
                    "node %d failed while it read a graph: %s"
                        .formatted(nodeId, StoreException.from(failure).getMessage())));
          }
        });
  }

  /**
   * A worker's failure always completes {@link #loss} first, which makes the loader use another
   * session.
   */
  private <T> T awaitUnlessLost(CompletableFuture<T> future) {
    Futures.await(CompletableFuture.anyOf(loss, future), deadline);
    return Futures.await(future);
  }

  @Override
  public void close() {
    deadline.cancel();
    for (long nodeId : List.copyOf(workerIdsByNode.keySet())) {
      CompletableFuture<Long> workerId = workerIdsByNode.remove(nodeId);
      if (workerId != null) {
        workerId.thenCompose(
            id -> callWorker(nodeId, ScanServer.CLOSE_WORKER, id, CONTROL_TIMEOUT));
      }
    }
  }
}
