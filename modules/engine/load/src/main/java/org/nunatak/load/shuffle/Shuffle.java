package org.nunatak.load.shuffle;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.nunatak.gateway.Gateway;
import org.nunatak.gateway.bulk.BulkCommits.Receipt;
import org.nunatak.gateway.bulk.BulkCommits.RetractionCheck;
import org.nunatak.load.protocol.LoadMethods.RunSetAddress;
import org.nunatak.load.protocol.NodeCalls;
import org.nunatak.load.shuffle.ShuffleMethods.Description;
import org.nunatak.load.shuffle.ShuffleMethods.Request;
import org.nunatak.load.shuffle.ShuffleMethods.Source;
import org.nunatak.load.shuffle.ShuffleMethods.Task;
import org.nunatak.load.write.KeySampler;
import org.nunatak.protocol.Futures;
import org.nunatak.protocol.KeySample;
import org.nunatak.protocol.Keyspace;
import org.nunatak.protocol.RangeMap;
import org.nunatak.protocol.RetryPolicy;
import org.nunatak.protocol.Span;
import org.nunatak.rpc.RpcMethod;
import org.nunatak.runtime.Deadline;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One attempt to stage the {@link SharedRuns} of all sessions of a load as disjoint segments. It
 * fails as a whole if one of them is lost, and then has its segments deleted. Thread-safe.
 */
public final class Shuffle {
  private static final Logger LOGGER = LoggerFactory.getLogger(Shuffle.class);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration IDLE_POLL_INTERVAL = Duration.ofMillis(100);

  /** With this many tasks for each thread, the threads end at about the same time. */
  private static final int TASKS_PER_THREAD = 6;

  /** Each task ends with a segment that is not full, so it should fill at least one. */
  private static final long MIN_TASK_BYTES = 2 << 20;

  /** Bounds the segments that the second attempts at the last tasks leave on the replicas. */
  private static final long MAX_TASK_BYTES = 32 << 20;

  /** The segments of all rows, and the metadata of each session. */
  public record Result(List<ReceiptSequence> receipts, List<SharedRuns.Metadata> metadata) {
    public @Nullable RetractionCheck getCheck() {
      return combineChecks(metadata);
    }

    public List<Receipt> listReceipts() {
      return receipts.stream().flatMap(ReceiptSequence::streamReceipts).toList();
    }
  }

  private final Gateway gateway;
  private final long loadId;
  private final long shuffleId = ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE);
  private final List<Source> sources;
  private final boolean isWholeLoad;
  private final Deadline deadline = Deadline.createUnlimited();
  private volatile int taskCount;
  private final Set<Span> stagedSpans = ConcurrentHashMap.newKeySet();

  /** Unless {@code isWholeLoad}, other segments may have the same keys as {@code runSets}. */
  public Shuffle(Gateway gateway, long loadId, Set<RunSetAddress> runSets, boolean isWholeLoad) {
    this.isWholeLoad = isWholeLoad;
    this.gateway = gateway;
    this.loadId = loadId;
    sources =
        runSets.stream()
            .collect(
                Collectors.groupingBy(
                    RunSetAddress::nodeId,
                    Collectors.mapping(RunSetAddress::runSetId, Collectors.toList())))
            .entrySet()
            .stream()
            .map(entry -> new Source(entry.getKey(), entry.getValue()))
            .toList();
  }

  /** Blocks until all rows are staged. Call it once. */
  public Result stageRows() {
    try {
      long startNanos = System.nanoTime();
      List<Description> descriptions = callSources(ShuffleMethods.BEGIN_SHUFFLE);
      descriptions.stream()
          .flatMap(description -> description.supersededShuffleIds().stream())
          .distinct()
          .forEach(supersededId -> gateway.getBulkCommits().discardRun(loadId, supersededId));
      List<SharedRuns.Metadata> metadata =
          descriptions.stream().flatMap(description -> description.metadata().stream()).toList();
      RetractionCheck check = combineChecks(metadata);
      List<Span> spans = planSpans(descriptions);
      taskCount = spans.size();
      List<ReceiptSequence> receipts =
          runTasks(spans, descriptions, isWholeLoad && check != null && check.isReplacement());
      callSources(ShuffleMethods.COMPLETE_SHUFFLE);
      LOGGER.info(
          "merged and staged load {} in {} tasks on {} nodes in {} ms",
          loadId,
          spans.size(),
          sources.size(),
          Duration.ofNanos(System.nanoTime() - startNanos).toMillis());
      return new Result(receipts, metadata);
    } catch (RuntimeException failure) {
      sources.forEach(
          source -> callSource(source, ShuffleMethods.CANCEL_SHUFFLE, createRequest(source)));
      gateway.getBulkCommits().discardRun(loadId, shuffleId);
      throw failure;
    } finally {
      deadline.cancel();
    }
  }

  /** Returns 0 until {@link #stageRows} has planned the tasks. */
  public int getTaskCount() {
    return taskCount;
  }

  public int getCompletedTaskCount() {
    return stagedSpans.size();
  }

  /** Makes {@link #stageRows} fail, unless it has completed. */
  public void cancelShuffle() {
    deadline.cancel();
  }

  private static @Nullable RetractionCheck combineChecks(List<SharedRuns.Metadata> metadata) {
    return metadata.stream()
        .map(SharedRuns.Metadata::check)
        .filter(Objects::nonNull)
        .reduce(RetractionCheck::combineWith)
        .orElse(null);
  }

  /** Returns spans of about equal size, in an order that uses all sources and replicas evenly. */
  private static List<Span> planSpans(List<Description> descriptions) {
    KeySampler sampler = new KeySampler();
    descriptions.forEach(description -> sampler.addSamples(description.samples()));
    List<KeySample> totals = sampler.getSamples(1);
    long threadCount = descriptions.stream().mapToLong(Description::threadCount).sum();
    long taskBytes =
        Math.clamp(
            totals.stream().mapToLong(KeySample::byteCount).sum()
                / Math.max(1, TASKS_PER_THREAD * threadCount),
            MIN_TASK_BYTES,
            MAX_TASK_BYTES);
    List<Span> spans = new ArrayList<>();
    for (KeySample total : totals) {
      spans.addAll(
          sampler.splitKeyspace(
              total.keyspace(), Math.clamp(total.byteCount() / taskBytes, 1, Integer.MAX_VALUE)));
    }
    Collections.shuffle(spans);
    return spans;
  }

  private List<ReceiptSequence> runTasks(
      List<Span> spans, List<Description> descriptions, boolean isReplacement) {
    RangeMap rangeMap = gateway.getClusterState().getRangeMap();
    TaskQueue queue =
        new TaskQueue(
            spans,
            span -> Set.copyOf(rangeMap.findRange(span.keyspace(), span.getStart()).getReplicas()),
            System::nanoTime);
    CompletableFuture<Boolean> completion = new CompletableFuture<>();
    if (queue.isComplete()) {
      return List.of();
    }
    for (int index = 0; index < sources.size(); index++) {
      Source worker = sources.get(index);
      for (int thread = 0; thread < descriptions.get(index).threadCount(); thread++) {
        CompletableFuture.runAsync(
                () -> dispatchTasks(worker, queue, isReplacement), Thread::startVirtualThread)
            .whenComplete((_, failure) -> {
              if (queue.isComplete()) {
                completion.complete(true);
              } else {
                completion.completeExceptionally(failure);
              }
            });
      }
    }
    Futures.await(completion, deadline);
    return queue.listReceipts();
  }

  /** Keeps one thread of {@code worker} busy until all spans are staged. */
  private void dispatchTasks(Source worker, TaskQueue queue, boolean isReplacement) {
    while (!queue.isComplete()) {
      deadline.checkActive();
      Span span = queue.pollSpan(worker.nodeId());
      if (span == null) {
        Uninterruptibles.sleepUninterruptibly(IDLE_POLL_INTERVAL);
        continue;
      }
      // Replicas need the unchanged SPO rows to find collisions with concurrent commits.
      Task task =
          new Task(
              createRequest(worker),
              sources,
              span,
              isReplacement && span.keyspace() != Keyspace.SPO);
      List<ReceiptSequence> receipts = null;
      while (receipts == null) {
        deadline.checkActive();
        receipts =
            Futures.await(callSource(worker, ShuffleMethods.POLL_TASK, task), deadline).receipts();
      }
      queue.recordResult(span, receipts);
      stagedSpans.add(span);
    }
  }

  private <R> List<R> callSources(RpcMethod<Request, R> method) {
    return Futures.await(
        Futures.collect(
            sources.stream()
                .map(source -> callSource(source, method, createRequest(source)))
                .toList()),
        deadline);
  }

  private <Q, R> CompletableFuture<R> callSource(Source source, RpcMethod<Q, R> method, Q request) {
    return NodeCalls.callNode(
        gateway, source.nodeId(), method, request, CALL_TIMEOUT, RetryPolicy.BULK, deadline);
  }

  private Request createRequest(Source source) {
    return new Request(loadId, shuffleId, source);
  }
}
