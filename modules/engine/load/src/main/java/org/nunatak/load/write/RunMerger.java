package org.nunatak.load.write;

import com.google.common.collect.Lists;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.nunatak.gateway.bulk.BulkCommits;
import org.nunatak.gateway.bulk.BulkCommits.Receipt;
import org.nunatak.protocol.Futures;
import org.nunatak.protocol.KeySample;
import org.nunatak.protocol.Keyspace;
import org.nunatak.protocol.Span;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.StoreException;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.Key;
import org.nunatak.storage.key.KeyInterval;
import org.nunatak.storage.read.SegmentReader;

/** Merges the runs of one writer in parallel key slices and stages the result. */
final class RunMerger {
  /** Bounds the block buffers of one merge. More runs are first merged in groups of this many. */
  static final int MAX_MERGE_WIDTH = 512;

  private static final long MIN_SLICE_BYTES = 2 << 20;
  private static final int SLICES_PER_THREAD = 2;

  private final BulkWriters node;
  private final RunFile file;
  private final Deadline deadline;
  private final BooleanSupplier isCancelled;
  private final LongConsumer progressListener;
  private volatile boolean hasFailed;

  RunMerger(
      BulkWriters node,
      RunFile file,
      Deadline deadline,
      BooleanSupplier isCancelled,
      LongConsumer progressListener) {
    this.node = node;
    this.file = file;
    this.deadline = deadline;
    this.isCancelled = isCancelled;
    this.progressListener = progressListener;
  }

  List<Receipt> stageRuns(long loadId, List<RunFile.Run> runs, KeySampler sampler) {
    Map<IndexOrder, List<RunFile.Run>> runsByOrder = new EnumMap<>(IndexOrder.class);
    runs.forEach(run -> runsByOrder.computeIfAbsent(run.order(), _ -> new ArrayList<>()).add(run));
    runsByOrder.replaceAll((_, orderRuns) -> reduceRuns(orderRuns));
    try (RunFile.View view = file.openView()) {
      List<Supplier<List<Receipt>>> tasks = new ArrayList<>();
      runsByOrder.forEach((order, orderRuns) -> {
        for (KeyInterval slice : cutSlices(Keyspace.of(order), orderRuns, sampler)) {
          tasks.add(() -> stageSlice(loadId, Keyspace.of(order), view.mergeRuns(orderRuns, slice)));
        }
      });
      // Nodes that stage the same keys at the same time would all wait for the same replicas.
      Collections.shuffle(tasks);
      return runTasks(tasks).stream().flatMap(List::stream).toList();
    }
  }

  private List<RunFile.Run> reduceRuns(List<RunFile.Run> runs) {
    if (runs.size() <= MAX_MERGE_WIDTH) {
      return runs;
    }
    int groupSize = Math.min(MAX_MERGE_WIDTH, Math.ceilDiv(runs.size(), node.getMergerCount()));
    List<RunFile.Run> mergedRuns;
    try (RunFile.View view = file.openView()) {
      mergedRuns =
          runTasks(
              Lists.partition(runs, groupSize).stream()
                  .<Supplier<RunFile.Run>>map(group -> () -> mergeGroup(view, group))
                  .toList());
    }
    return reduceRuns(mergedRuns);
  }

  private RunFile.Run mergeGroup(RunFile.View view, List<RunFile.Run> group) {
    List<RunFile.Extent> extents = new ArrayList<>();
    SegmentCutter.cutSegments(
        view.mergeRuns(group, KeyInterval.ALL),
        _ -> Key.MAX,
        (segment, rowCount, firstKey, lastKey) -> {
          awaitScheduler(rowCount);
          extents.add(file.appendSegment(segment, firstKey, lastKey));
        });
    return new RunFile.Run(group.getFirst().order(), extents);
  }

  private List<KeyInterval> cutSlices(
      Keyspace keyspace, List<RunFile.Run> runs, KeySampler sampler) {
    List<RunFile.Extent> extents = runs.stream().flatMap(run -> run.extents().stream()).toList();
    long byteCount = extents.stream().mapToLong(RunFile.Extent::length).sum();
    int sliceCount =
        Math.max(
            Math.clamp(byteCount / MIN_SLICE_BYTES, 1, SLICES_PER_THREAD * node.getMergerCount()),
            Math.ceilDiv(extents.size(), MAX_MERGE_WIDTH));
    List<KeyInterval> slices = new ArrayList<>();
    Key start = Key.MIN;
    for (KeySample sample : sampler.getQuantiles(keyspace, sliceCount).stream().skip(1).toList()) {
      if (sample.key().compareTo(start) > 0) {
        slices.add(new KeyInterval(start, sample.key()));
        start = sample.key();
      }
    }
    slices.add(new KeyInterval(start, Key.MAX));
    return slices;
  }

  /** Encodes the next segment while the previous one is sent. */
  private List<Receipt> stageSlice(long loadId, Keyspace keyspace, SegmentReader reader) {
    BulkCommits commits = node.getGateway().getBulkCommits();
    List<Receipt> receipts = new ArrayList<>();
    Deque<CompletableFuture<Receipt>> pendingReceipts = new ArrayDeque<>();
    SegmentCutter.cutSegments(
        reader,
        key ->
            node.getGateway()
                .getClusterState()
                .getRangeMap()
                .findRange(keyspace, key)
                .span()
                .getEnd(),
        (segment, rowCount, firstKey, lastKey) -> {
          awaitScheduler(rowCount);
          if (!pendingReceipts.isEmpty()) {
            receipts.add(Futures.await(pendingReceipts.remove(), deadline));
          }
          ReplicaDiskSpace.checkReserve(node.getGateway());
          Span span = Span.of(keyspace, firstKey, Span.ofKey(keyspace, lastKey).getEnd());
          pendingReceipts.add(commits.stageSegment(loadId, span, segment));
          progressListener.accept(rowCount);
        });
    pendingReceipts.forEach(pending -> receipts.add(Futures.await(pending, deadline)));
    return receipts;
  }

  private void awaitScheduler(int rowCount) {
    deadline.checkActive();
    if (hasFailed || isCancelled.getAsBoolean()) {
      throw new StoreException(StoreException.Code.CANCELLED, "the load was cancelled");
    }
    node.acquireMergedRows(rowCount);
  }

  /** Returns only when no task runs, so that the caller can unmap their input. */
  private <T> List<T> runTasks(List<Supplier<T>> tasks) {
    AtomicReference<Throwable> firstFailure = new AtomicReference<>();
    List<CompletableFuture<T>> futures = new ArrayList<>();
    for (Supplier<T> task : tasks) {
      futures.add(
          CompletableFuture.supplyAsync(task, node.getMergeExecutor())
              .whenComplete((_, failure) -> {
                if (failure != null && firstFailure.compareAndSet(null, failure)) {
                  hasFailed = true;
                }
              }));
    }
    try {
      return Futures.await(Futures.collect(futures));
    } catch (StoreException failure) {
      throw StoreException.from(Objects.requireNonNullElse(firstFailure.get(), failure));
    }
  }
}
