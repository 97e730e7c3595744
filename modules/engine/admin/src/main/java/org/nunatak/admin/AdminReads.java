package org.nunatak.admin;

import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.ThreadFactory;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.nunatak.gateway.Gateway;
import org.nunatak.gateway.read.RangeReader;
import org.nunatak.gateway.snapshot.Snapshot;
import org.nunatak.protocol.Futures;
import org.nunatak.protocol.Keyspace;
import org.nunatak.protocol.Range;
import org.nunatak.protocol.Span;
import org.nunatak.rpc.RpcMethod;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.StoreException;
import org.nunatak.runtime.ThreadClass;
import org.nunatak.runtime.ThreadPools;
import org.nunatak.storage.key.Key;

/**
 * Registers the range reads of the administrative operations and runs their steps. Each read does a
 * bounded amount of work, so that it fails over quickly and leaves cores to queries.
 */
public final class AdminReads implements AutoCloseable {
  public static final Duration READ_TIMEOUT = Duration.ofMinutes(2);

  static final int CORE_COUNT = Runtime.getRuntime().availableProcessors();

  /** The scans that may read terms at once. Each may hold a term of 1/32 of the heap twice. */
  static final int TERM_SCAN_COUNT = Math.min(CORE_COUNT, 8);

  /** A scan of a check holds several copies of a million IDs, which take a quarter of this. */
  private static final long HEAP_BYTES_PER_CHECK_THREAD = 128 << 20;

  private static final int MAX_PARALLELISM = 16;

  private final Gateway gateway;
  private final ExecutorService scanExecutor = createExecutor("admin-scan-", TERM_SCAN_COUNT);

  /** A check fills its queue, and some of its scans wait for lookups. */
  private final ExecutorService checkExecutor;

  /** Separate from the scans, which wait for lookups. */
  private final ExecutorService lookupExecutor = createExecutor("admin-lookup-", TERM_SCAN_COUNT);

  AdminReads(Gateway gateway) {
    this.gateway = gateway;
    long threadCount = gateway.getMemory().getHeapBytes() / HEAP_BYTES_PER_CHECK_THREAD;
    checkExecutor = createExecutor("admin-check-", Math.clamp(threadCount, 2, 2 * CORE_COUNT));
  }

  /** Returns the timestamp by which clients know {@code position}. */
  public long toTimestamp(long position) {
    return gateway.getTimelines().toTimestamp(position);
  }

  public Gateway getGateway() {
    return gateway;
  }

  public <Q, R> RangeReader.Operation<Q, R> registerScan(
      RpcMethod<Q, R> method, RangeReader.Handler<Q, R> handler) {
    return gateway.getRangeReader().register(method, scanExecutor, handler);
  }

  <Q, R> RangeReader.Operation<Q, R> registerCheck(
      RpcMethod<Q, R> method, RangeReader.Handler<Q, R> handler) {
    return gateway.getRangeReader().register(method, checkExecutor, handler);
  }

  <Q, R> RangeReader.Operation<Q, R> registerLookup(
      RpcMethod<Q, R> method, RangeReader.Handler<Q, R> handler) {
    return gateway.getRangeReader().register(method, lookupExecutor, handler);
  }

  /** Pins {@code timestamp}, or the current snapshot if it is empty. */
  public Snapshot openSnapshot(OptionalLong timestamp) {
    return openSnapshot(timestamp, Deadline.createUnlimited());
  }

  public Snapshot openSnapshot(OptionalLong timestamp, Deadline deadline) {
    CompletableFuture<Snapshot> opening =
        (timestamp.isPresent()
                ? gateway.openSnapshotAt(timestamp.getAsLong(), READ_TIMEOUT)
                : gateway.openSnapshot(READ_TIMEOUT))
            .thenCompose(snapshot -> snapshot.authorizeRead(deadline));
    try {
      return waitFor(opening, deadline);
    } catch (StoreException failure) {
      opening.thenAccept(Snapshot::close);
      throw failure;
    }
  }

  /** Returns the number of concurrent reads that keeps all nodes busy. */
  public int getParallelism() {
    return Math.min(getNodeCount() + 1, MAX_PARALLELISM);
  }

  public int getNodeCount() {
    return gateway.getClusterState().getNodes().size();
  }

  public List<Span> getRangeSpans(Keyspace keyspace) {
    return gateway.getClusterState().getRangeMap().getRanges(keyspace).stream()
        .map(Range::span)
        .toList();
  }

  Range findFirstRange(Span span) {
    return gateway.getClusterState().getRangeMap().findRange(span.keyspace(), span.getStart());
  }

  /** Returns the response for the part of {@code span} that is in its first range. */
  public <Q, R> R readFirstRange(
      RangeReader.Operation<Q, R> operation, long snapshot, Span span, Q request) {
    return readFirstRange(operation, snapshot, span, request, Deadline.createUnlimited());
  }

  <Q, R> R readFirstRange(
      RangeReader.Operation<Q, R> operation,
      long snapshot,
      Span span,
      Q request,
      Deadline deadline) {
    deadline.checkActive();
    List<Span> spans = List.of(span.intersect(findFirstRange(span).span()));
    // The range may split before the read is routed.
    return Collections.min(
            waitFor(operation.read(snapshot, spans, _ -> request, READ_TIMEOUT), deadline),
            Comparator.comparing(part -> part.spans().getFirst().getStart()))
        .response();
  }

  /** Calls {@code step} with the remainder of {@code span} until it returns the span's end. */
  public static void scanSpan(Span span, Function<Span, Key> step) {
    for (Key start = span.getStart(); start.compareTo(span.getEnd()) < 0; ) {
      start = step.apply(Span.of(span.keyspace(), start, span.getEnd()));
    }
  }

  /** Runs {@code action} for all items, a few at a time, and stops at the first failure. */
  public static <T> void runInParallel(List<T> items, int parallelism, Consumer<T> action) {
    Queue<T> remaining = new ConcurrentLinkedQueue<>(items);
    Runnable worker =
        () -> {
          try {
            for (T item; (item = remaining.poll()) != null; ) {
              action.accept(item);
            }
          } finally {
            remaining.clear();
          }
        };
    ThreadFactory threads = ThreadClass.BACKGROUND.createDaemonFactory("admin-worker-");
    Executor executor = task -> threads.newThread(task).start();
    waitFor(
        CompletableFuture.allOf(
            Stream.generate(() -> CompletableFuture.runAsync(worker, executor))
                .limit(Math.min(parallelism, items.size()))
                .toArray(CompletableFuture<?>[]::new)));
  }

  /** Returns the result of {@code future}, or throws the unchecked exception that failed it. */
  public static <T> T waitFor(CompletableFuture<T> future) {
    try {
      return future.join();
    } catch (CompletionException failure) {
      throw failure.getCause() instanceof RuntimeException cause ? cause : failure;
    }
  }

  /** Like the other form, but stops waiting when {@code deadline} passes or is cancelled. */
  public static <T> T waitFor(CompletableFuture<T> future, Deadline deadline) {
    Futures.await(future.handle((_, _) -> true), deadline);
    return waitFor(future);
  }

  @Override
  public void close() {
    scanExecutor.shutdownNow();
    checkExecutor.shutdownNow();
    lookupExecutor.shutdownNow();
  }

  private static ExecutorService createExecutor(String namePrefix, int threadCount) {
    return ThreadPools.createElasticPool(
        threadCount, Duration.ofMinutes(1), ThreadClass.BACKGROUND.createDaemonFactory(namePrefix));
  }
}
