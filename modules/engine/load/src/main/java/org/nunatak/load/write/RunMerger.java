package org.nunatak.load.write;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.nunatak.gateway.bulk.BulkCommits.Receipt;
import org.nunatak.protocol.Futures;
import org.nunatak.protocol.Keyspace;
import org.nunatak.protocol.Span;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.StoreException;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.Key;
import org.nunatak.storage.key.KeyInterval;
import org.nunatak.storage.read.SegmentReader;
import org.nunatak.storage.segment.SegmentEncoder;
import org.nunatak.storage.staging.StagedSegments;

/** Merges the runs of one writer in parallel key slices and stages the result. */
final class RunMerger {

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

  /** Maps {@code runs}, after merging groups of them if they are too many for one merge. */
  SortedRuns openRuns(List<RunFile.Run> runs) {
    Map<IndexOrder, List<RunFile.Run>> runsByOrder = new EnumMap<>(IndexOrder.class);
    runs.forEach(run -> runsByOrder.computeIfAbsent(run.order(), _ -> new ArrayList<>()).add(run));
    return file.mapRuns(
        runsByOrder.values().stream()
            .flatMap(orderRuns -> reduceRuns(orderRuns).stream())
            .toList());
  }

  List<Receipt> stageRuns(long loadId, List<RunFile.Run> runs, KeySampler sampler) {
    try (SortedRuns sortedRuns = openRuns(runs)) {
      List<Supplier<List<Receipt>>> tasks = new ArrayList<>();
      for (IndexOrder order : IndexOrder.values()) {
        for (Span slice : cutSlices(Keyspace.of(order), sortedRuns.listExtents(order), sampler)) {
          tasks.add(() -> stageSlice(loadId, slice, sortedRuns));
        }
      }
      // Nodes that stage the same keys at the same time would all wait for the same replicas.
      Collections.shuffle(tasks);
      return runTasks(tasks).stream().flatMap(List::stream).toList();
    }
  }

  private List<RunFile.Run> reduceRuns(List<RunFile.Run> runs) {
    if (runs.size() <= node.getMergeWidthLimit()) {
      return runs;
    }
    int groupSize =
        Math.min(node.getMergeWidthLimit(), Math.ceilDiv(runs.size(), node.getMergerCount()));
    return reduceRuns(
        runTasks(
            Lists.partition(runs, groupSize).stream()
                .<Supplier<RunFile.Run>>map(group -> () -> mergeGroup(group))
                .toList()));
  }

  private RunFile.Run mergeGroup(List<RunFile.Run> group) {
    IndexOrder order = group.getFirst().order();
    List<RunFile.Extent> extents = new ArrayList<>();
    SegmentCutter cutter =
        new SegmentCutter(
            new SegmentEncoder(),
            _ -> Key.MAX,
            (segment, rowCount, firstKey, lastKey) -> {
              awaitScheduler(rowCount);
              extents.add(file.appendSegment(segment, firstKey, lastKey));
            });
    try (SortedRuns runs = file.mapRuns(group)) {
      cutter.addRows(
          new SegmentReader(runs.findSegments(order, KeyInterval.ALL), KeyInterval.ALL),
          /* omitsUnchanged= */ false);
    }
    cutter.finishSegment();
    return new RunFile.Run(order, extents);
  }

  private List<Span> cutSlices(
      Keyspace keyspace, List<RunFile.Extent> extents, KeySampler sampler) {
    long byteCount = extents.stream().mapToLong(RunFile.Extent::length).sum();
    return sampler.splitKeyspace(
        keyspace,
        Math.max(
            Math.clamp(byteCount / MIN_SLICE_BYTES, 1, SLICES_PER_THREAD * node.getMergerCount()),
            Math.ceilDiv(extents.size(), node.getMergeWidthLimit())));
  }

  private List<Receipt> stageSlice(long loadId, Span slice, SortedRuns runs) {
    SegmentStager stager =
        new SegmentStager(
            node,
            loadId,
            StagedSegments.NO_RUN_ID,
            slice.keyspace(),
            deadline,
            rowCount -> {
              awaitScheduler(rowCount);
              progressListener.accept(rowCount);
            });
    stager.addRows(
        new SegmentReader(
            runs.findSegments(slice.keyspace().getOrder(), slice.interval()), slice.interval()),
        /* omitsUnchanged= */ false);
    return stager.finishStaging();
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
