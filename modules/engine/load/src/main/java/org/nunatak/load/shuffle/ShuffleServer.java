package org.nunatak.load.shuffle;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.ObjLongConsumer;
import java.util.function.Supplier;
import org.nunatak.load.shuffle.ShuffleMethods.Description;
import org.nunatak.load.shuffle.ShuffleMethods.Page;
import org.nunatak.load.shuffle.ShuffleMethods.PageRequest;
import org.nunatak.load.shuffle.ShuffleMethods.Request;
import org.nunatak.load.shuffle.ShuffleMethods.Task;
import org.nunatak.load.shuffle.ShuffleMethods.TaskState;
import org.nunatak.load.write.BulkWriter;
import org.nunatak.load.write.BulkWriters;
import org.nunatak.load.write.KeySampler;
import org.nunatak.load.write.LoadThreads;
import org.nunatak.load.write.SortedRuns;
import org.nunatak.protocol.Span;
import org.nunatak.rpc.Transport;
import org.nunatak.runtime.Empty;
import org.nunatak.runtime.StoreException;
import org.nunatak.storage.key.Key;
import org.nunatak.storage.read.SegmentReader;
import org.nunatak.storage.segment.SegmentEncoder;

/** Serves the {@link SharedRuns} of one node, and runs its tasks of shuffles. Thread-safe. */
public final class ShuffleServer implements AutoCloseable {
  private static final Duration TASK_POLL_INTERVAL = Duration.ofSeconds(1);

  /** Per index order and session. A shuffle combines those of all sessions. */
  private static final int SAMPLE_COUNT = 512;

  private final BulkWriters writers;
  private final Map<Long, SharedRuns> runSetsById = new ConcurrentHashMap<>();

  /** Tasks wait for pages, so these need threads of their own. */
  private final ExecutorService pageExecutor;

  /** Registers the {@link ShuffleMethods}, so every node must create exactly one. */
  public ShuffleServer(BulkWriters writers) {
    this.writers = writers;
    pageExecutor = LoadThreads.createPool("load-page-", writers.getMergerCount());
    Transport transport = writers.getGateway().getTransport();
    transport.register(
        ShuffleMethods.BEGIN_SHUFFLE,
        pageExecutor,
        request -> CompletableFuture.completedFuture(beginShuffle(request)));
    transport.register(
        ShuffleMethods.READ_PAGE,
        pageExecutor,
        request -> CompletableFuture.completedFuture(readPage(request)));
    transport.register(ShuffleMethods.POLL_TASK, Thread::startVirtualThread, this::pollTask);
    transport.register(
        ShuffleMethods.COMPLETE_SHUFFLE,
        Thread::startVirtualThread,
        request -> endShuffle(request, SharedRuns::completeShuffle));
    transport.register(
        ShuffleMethods.CANCEL_SHUFFLE,
        Thread::startVirtualThread,
        request -> endShuffle(request, SharedRuns::cancelShuffle));
  }

  /**
   * Offers the quads that {@code writer} has now to the shuffles of a load, until the result is
   * closed. Blocks.
   *
   * @param metadata is called afterwards, so that it covers those quads
   */
  public SharedRuns shareRuns(
      long loadId, BulkWriter writer, Supplier<SharedRuns.Metadata> metadata) {
    SortedRuns runs = writer.openRuns();
    try {
      KeySampler sampler = new KeySampler();
      sampler.addSamples(writer.finishSorting());
      SharedRuns shared =
          new SharedRuns(
              loadId,
              runs,
              sampler.getSamples(SAMPLE_COUNT),
              metadata.get(),
              closed -> runSetsById.remove(closed.getRunSetId()));
      runSetsById.put(shared.getRunSetId(), shared);
      return shared;
    } catch (RuntimeException failure) {
      runs.close();
      throw failure;
    }
  }

  private List<SharedRuns> getRunSets(Request request) {
    return request.source().runSetIds().stream()
        .map(runSetId -> {
          SharedRuns shared = runSetsById.get(runSetId);
          if (shared == null || shared.loadId != request.loadId()) {
            throw createLossException(request);
          }
          return shared;
        })
        .toList();
  }

  /** It is transient, so that the shuffle waits until the loader has noticed the loss. */
  private static StoreException createLossException(Request request) {
    return new StoreException(
        StoreException.Code.UNAVAILABLE,
        "node %d has lost sorted runs of load %d"
            .formatted(request.source().nodeId(), request.loadId()));
  }

  private Description beginShuffle(Request request) {
    List<SharedRuns> runSets = getRunSets(request);
    List<Long> supersededIds =
        runSets.stream()
            .flatMap(shared -> shared.beginShuffle(request.shuffleId()).stream())
            .toList();
    return new Description(
        runSets.stream().flatMap(shared -> shared.samples.stream()).toList(),
        runSets.stream().map(shared -> shared.metadata).toList(),
        writers.getMergerCount(),
        supersededIds);
  }

  private CompletableFuture<Empty> endShuffle(Request request, ObjLongConsumer<SharedRuns> action) {
    getRunSets(request).forEach(shared -> action.accept(shared, request.shuffleId()));
    return CompletableFuture.completedFuture(Empty.INSTANCE);
  }

  private CompletableFuture<TaskState> pollTask(Task task) {
    SharedRuns.Participation participation =
        getRunSets(task.request()).getFirst().getParticipation(task.request().shuffleId());
    return participation
        .resultsBySpan()
        .computeIfAbsent(
            task.span(),
            _ ->
                CompletableFuture.supplyAsync(
                    () -> new ShuffleTask(writers, task, participation.deadline()).stageRows(),
                    writers.getMergeExecutor()))
        .thenApply(TaskState::new)
        .completeOnTimeout(
            new TaskState(null), TASK_POLL_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
  }

  private Page readPage(PageRequest request) {
    List<SharedRuns> runSets = getRunSets(request.request());
    runSets.getFirst().getParticipation(request.request().shuffleId()).deadline().checkActive();
    List<SortedRuns> retained =
        runSets.stream().map(shared -> shared.runs).filter(SortedRuns::tryRetain).toList();
    try {
      if (retained.size() < runSets.size()) {
        throw createLossException(request.request());
      }
      Span span = request.span();
      Page page =
          encodePage(
              new SegmentReader(
                  retained.stream()
                      .flatMap(runs ->
                          runs.findSegments(span.keyspace().getOrder(), span.interval()).stream())
                      .toList(),
                  span.interval()),
              request);
      double totalBytes = Math.max(1, runSets.stream().mapToLong(SharedRuns::getByteCount).sum());
      runSets.forEach(shared ->
          shared.recordReadBytes(
              (long) (shared.getByteCount() / totalBytes * page.segment().length)));
      return page;
    } finally {
      retained.forEach(SortedRuns::close);
    }
  }

  private Page encodePage(SegmentReader reader, PageRequest request) {
    SegmentEncoder encoder = new SegmentEncoder();
    Key end = request.span().getEnd();
    while (reader.next()) {
      if (encoder.getEncodedByteCount() >= request.byteLimit()
          && reader.isNewKey()
          && encoder.getRowCount() > 0) {
        end = reader.getKey();
        break;
      }
      encoder.add(
          reader.getColumn(0),
          reader.getColumn(1),
          reader.getColumn(2),
          reader.getColumn(3),
          reader.isRetraction());
    }

    return new Page(encoder.finish(), end);
  }

  @Override
  public void close() {
    pageExecutor.shutdown();
  }
}
