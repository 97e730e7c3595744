package org.nunatak.load.scan;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.nunatak.gateway.change.ChangeCounts;
import org.nunatak.gateway.change.ChangeTally;
import org.nunatak.load.blank.BlankQuadBuffer;
import org.nunatak.load.protocol.LoadSummary;
import org.nunatak.load.shuffle.SharedRuns;
import org.nunatak.load.shuffle.ShuffleServer;
import org.nunatak.load.write.BulkWriter;
import org.nunatak.load.write.BulkWriters;
import org.nunatak.load.write.GraphScanner;
import org.nunatak.protocol.KeySample;
import org.nunatak.protocol.Span;
import org.nunatak.rpc.RpcMethod;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.Empty;
import org.nunatak.runtime.StoreException;
import org.nunatak.storage.key.IndexOrder;

/**
 * Hosts the workers that read this node's part of some graphs for a {@link DistributedScan}. Its
 * methods need cluster version 6, and are harmless to repeat. Thread-safe.
 */
public final class ScanServer implements AutoCloseable {
  private static final int MAX_WORKER_COUNT = 256;

  /** A request ends after about this time, so that a faster replica can continue its spans. */
  private static final Duration SCAN_DURATION = Duration.ofMillis(500);

  /** A request also ends with this many cells of quads with blank nodes. */
  private static final int MAX_BLANK_CELL_COUNT = 1 << 18;

  /** {@code sharerCount} is the number of writers that divide the guaranteed rate. */
  record Poll(long workerId, long sharerCount) {}

  record Scan(
      long workerId,
      List<Span> spans,
      long snapshot,
      ScanAction action,
      boolean returnsBlankQuads) {}

  record ScanResult(ChangeCounts counts, long[] blankQuads, List<List<Span>> remainingRequests) {}

  record Samples(List<KeySample> samples) {}

  record Sharing(long workerId, long loadId, long snapshot) {}

  /**
   * Takes the {@code sharerCount} of a poll, and returns the ID of a new worker, which expires
   * without polls.
   */
  static final RpcMethod<Long, Long> OPEN_WORKER =
      RpcMethod.of("load.openScan", Long.class, Long.class);

  static final RpcMethod<Poll, Empty> POLL_WORKER =
      RpcMethod.of("load.pollScan", Poll.class, Empty.class);

  /** Applies an action to the first statements of some spans. */
  static final RpcMethod<Scan, ScanResult> SCAN_SPANS =
      RpcMethod.ofBulk("load.scanSpans", Scan.class, ScanResult.class);

  /**
   * Follows all scans. Returns the ID of the worker's {@link SharedRuns}, which is the same for
   * each call.
   */
  static final RpcMethod<Sharing, Long> SHARE_WORKER =
      RpcMethod.of("load.shareScan", Sharing.class, Long.class);

  static final RpcMethod<Long, Samples> SORT_WORKER =
      RpcMethod.ofBulk("load.sortScan", Long.class, Samples.class);

  static final RpcMethod<Long, Empty> CLOSE_WORKER =
      RpcMethod.of("load.closeScan", Long.class, Empty.class);

  final BulkWriters writers;
  final GraphScanner scanner;
  final ShuffleServer shuffleServer;
  private final Map<Long, Worker> workersById = new ConcurrentHashMap<>();

  /** Registers its methods, so every node must create exactly one. */
  public ScanServer(BulkWriters writers, GraphScanner scanner, ShuffleServer shuffleServer) {
    this.writers = writers;
    this.scanner = scanner;
    this.shuffleServer = shuffleServer;
    registerMethod(OPEN_WORKER, this::openWorker);
    registerMethod(
        POLL_WORKER,
        poll -> {
          getWorker(poll.workerId()).writer.setRateShare(1.0 / (double) poll.sharerCount());
          return Empty.INSTANCE;
        });
    registerMethod(SCAN_SPANS, this::scanSpans);
    registerMethod(
        SORT_WORKER, workerId -> new Samples(getWorker(workerId).writer.finishSorting()));
    registerMethod(SHARE_WORKER, sharing -> getWorker(sharing.workerId()).shareRuns(sharing));
    registerMethod(CLOSE_WORKER, this::closeWorker);
  }

  private <Q, R> void registerMethod(RpcMethod<Q, R> method, Function<Q, R> handler) {
    writers
        .getGateway()
        .getTransport()
        .register(
            method,
            Thread::startVirtualThread,
            request -> CompletableFuture.completedFuture(handler.apply(request)));
  }

  private long openWorker(long sharerCount) {
    if (workersById.size() >= MAX_WORKER_COUNT) {
      throw new StoreException(
          StoreException.Code.UNAVAILABLE,
          "the node has reached its limit of %d scans".formatted(MAX_WORKER_COUNT));
    }
    long workerId = ThreadLocalRandom.current().nextLong();
    Worker worker = new Worker();

    worker.writer.setRateShare(1.0 / (double) sharerCount);
    workersById.put(workerId, worker);
    return workerId;
  }

  private Worker getWorker(long workerId) {
    Worker worker = workersById.get(workerId);
    if (worker == null) {
      throw new StoreException(
          StoreException.Code.CANCELLED,
          "scan %d has expired, or the node has restarted".formatted(workerId));
    }
    worker.lastContactNanos = System.nanoTime();
    return worker;
  }

  private ScanResult scanSpans(Scan scan) {
    BulkWriter writer = getWorker(scan.workerId()).writer;
    Deadline scanEnd = new Deadline(SCAN_DURATION);
    ChangeTally tally = new ChangeTally();
    LongArrayList blankQuads = new LongArrayList();
    Deque<List<Span>> requests = new ArrayDeque<>(List.of(scan.spans()));
    do {
      requests.addAll(
          writePage(
              scan.action(),
              requests.remove(),
              scan.snapshot(),
              Deadline.createUnlimited(),
              writer,
              tally,
              retractions -> {
                if (scan.returnsBlankQuads()) {
                  BlankQuadBuffer.selectBlankQuads(retractions, blankQuads);
                }
              }));
    } while (!requests.isEmpty()
        && !scanEnd.hasPassed()
        && blankQuads.size() < MAX_BLANK_CELL_COUNT);
    return new ScanResult(tally.getCounts(0), blankQuads.toLongArray(), List.copyOf(requests));
  }

  /**
   * Writes and counts the changes of one {@link ScanAction#scanPage}, and returns the remaining
   * requests.
   */
  List<List<Span>> writePage(
      ScanAction action,
      List<Span> request,
      long snapshot,
      Deadline deadline,
      BulkWriter writer,
      ChangeTally tally,
      Consumer<long[]> retractionListener) {
    if (action.isReplacement()) {
      writer.markReplacement();
    }
    return action.scanPage(
        scanner,
        request,
        snapshot,
        deadline,
        (adds, retractions) -> {
          writer.retractQuads(retractions, retractions.length / IndexOrder.COLUMN_COUNT);
          if (action.guardsAdds()) {
            // The add wins, and the retraction detects the write.
            writer.retractQuads(adds, adds.length / IndexOrder.COLUMN_COUNT);
          }
          if (adds.length > 0) {
            writer.addQuads(adds, adds.length / IndexOrder.COLUMN_COUNT);
          }
          tally.addQuads(adds, /* areRetractions= */ false);
          tally.addQuads(retractions, /* areRetractions= */ true);
          retractionListener.accept(retractions);
        });
  }

  private Empty closeWorker(long workerId) {
    Worker worker = workersById.remove(workerId);
    if (worker != null) {
      worker.close();
    }
    return Empty.INSTANCE;
  }

  /** Closes the workers that have had no request for {@code timeout}. Does not block. */
  public void closeIdleWorkers(Duration timeout) {
    workersById.forEach((workerId, worker) -> {
      if (System.nanoTime() - worker.lastContactNanos > timeout.toNanos()) {
        Thread.startVirtualThread(() -> closeWorker(workerId));
      }
    });
  }

  @Override
  public void close() {
    List.copyOf(workersById.keySet()).forEach(this::closeWorker);
  }

  private final class Worker {
    final BulkWriter writer = writers.createWriter();
    volatile long lastContactNanos = System.nanoTime();
    private @Nullable SharedRuns sharedRuns;

    synchronized long shareRuns(Sharing sharing) {
      if (sharedRuns == null) {
        sharedRuns =
            shuffleServer.shareRuns(
                sharing.loadId(),
                writer,
                () ->
                    new SharedRuns.Metadata(
                        writer.getRetractionCheck(sharing.snapshot()), LoadSummary.EMPTY));
      }
      return sharedRuns.getRunSetId();
    }

    synchronized void close() {
      writer.close();
      if (sharedRuns != null) {
        sharedRuns.close();
      }
    }
  }
}
