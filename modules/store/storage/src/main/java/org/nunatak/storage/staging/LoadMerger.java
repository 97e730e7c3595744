package org.nunatak.storage.staging;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nunatak.runtime.DiskAccount;
import org.nunatak.runtime.EventLoop;
import org.nunatak.runtime.StoreException;
import org.nunatak.runtime.WorkAccount;
import org.nunatak.storage.compaction.RunWriter;
import org.nunatak.storage.file.SegmentDirectory;
import org.nunatak.storage.file.SegmentFile;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.Key;
import org.nunatak.storage.key.KeyInterval;
import org.nunatak.storage.read.SliceTerms;
import org.nunatak.storage.read.VersionCursor;
import org.nunatak.storage.row.Rows;
import org.nunatak.storage.segment.Segment;
import org.nunatak.storage.state.Slice;

/**
 * Turns the staged segments of a load into one run per index order. A segment that overlaps no
 * other is only verified, which also warms it. The others are merged in short background steps. Of
 * a {@link Replacement}, it sets aside the statements that do not change.
 */
final class LoadMerger {
  private static final int SEGMENTS_PER_STEP = 4;
  private static final int SAMPLES_PER_SEGMENT = 64;

  /** Outlasts a compaction, and the checkpoint that deletes its inputs. */
  private static final Duration SPACE_TIMEOUT = Duration.ofSeconds(10);

  private static final Duration SPACE_RETRY_DELAY = Duration.ofMillis(200);

  /** One background task, the estimated size of its new files, and its files in key order. */
  private record Step(
      IndexOrder order,
      long byteCount,
      Consumer<Step> task,
      List<SegmentFile> output,
      List<SegmentFile> unchanged) {
    Step(IndexOrder order, long byteCount, Consumer<Step> task) {
      this(order, byteCount, task, new ArrayList<>(), new ArrayList<>());
    }
  }

  private final SegmentDirectory directory;
  private final EventLoop eventLoop;
  private final WorkAccount account;
  private final int segmentRowCount;
  private final @Nullable Replacement replacement;
  private final List<Step> steps = new ArrayList<>();
  private final AtomicInteger runningStepCount = new AtomicInteger();

  LoadMerger(
      SegmentDirectory directory,
      EventLoop eventLoop,
      WorkAccount account,
      int segmentRowCount,
      @Nullable Replacement replacement) {
    this.replacement = replacement;
    this.directory = directory;
    this.eventLoop = eventLoop;
    this.account = account;
    this.segmentRowCount = segmentRowCount;
  }

  /** Plans the run of {@code order}. The files must stay retained until the merge completes. */
  void addSegments(IndexOrder order, List<SegmentFile> files) {
    List<Slice> slices =
        Slice.ofAll(files, 0).stream()
            .filter(slice -> !slice.isEmpty())
            .sorted(Comparator.comparing(slice -> slice.getSegment().getKey(0)))
            .toList();
    for (int first = 0, limit; first < slices.size(); first = limit) {
      KeyInterval bounds = slices.get(first).getBounds();
      for (limit = first + 1;
          limit < slices.size() && bounds.overlaps(slices.get(limit).getBounds());
          limit++) {
        bounds = bounds.span(slices.get(limit).getBounds());
      }
      List<Slice> group = slices.subList(first, limit);
      if (group.size() == 1 && isPublishedAsStaged(order, group.getFirst())) {
        steps.add(new Step(order, 0, step -> step.output.add(keepSegment(group.getFirst()))));
      } else {
        List<KeyInterval> intervals = splitGroup(group, bounds);
        long stepBytes = group.stream().mapToLong(Slice::getByteCount).sum() / intervals.size();
        for (KeyInterval interval : intervals) {
          steps.add(new Step(order, stepBytes, step -> mergeGroup(group, interval, step)));
        }
      }
    }
  }

  private boolean isPublishedAsStaged(IndexOrder order, Slice slice) {
    return replacement == null
        || (slice.getSegment().getRetractionCount() == 0
            && replacement.findIncompleteIntervals(order, slice.getBounds()).isEmpty());
  }

  /**
   * Returns the runs of a {@link SealedLoad}. The caller owns one reference to each file.
   *
   * @param threadLimit gives the number of steps that may run at a time; it may fall
   */
  CompletableFuture<List<List<SegmentFile>>> mergeSegments(IntSupplier threadLimit) {
    Queue<Step> pendingSteps = new ConcurrentLinkedQueue<>(steps);
    CompletableFuture<?>[] chains = new CompletableFuture<?>[threadLimit.getAsInt()];
    Arrays.setAll(chains, chain -> runSteps(pendingSteps, () -> chain < threadLimit.getAsInt()));
    return CompletableFuture.allOf(chains)
        .whenComplete((_, failure) -> {
          if (failure != null) {
            steps.stream()
                .flatMap(step -> Stream.concat(step.output.stream(), step.unchanged.stream()))
                .forEach(SegmentFile::release);
          }
        })
        .thenApply(_ ->
            Stream.concat(
                    Stream.of(IndexOrder.values()).map(this::collectRun),
                    Stream.of(steps.stream().flatMap(step -> step.unchanged.stream()).toList()))
                .toList());
  }

  private CompletableFuture<Void> runSteps(Queue<Step> pendingSteps, BooleanSupplier mayRun) {
    CompletableFuture<Void> result = new CompletableFuture<>();
    runNextStep(pendingSteps, mayRun, result);
    return result;
  }

  private void runNextStep(
      Queue<Step> pendingSteps, BooleanSupplier mayRun, CompletableFuture<Void> result) {
    long delayNanos = account.getDelayNanos();
    if (delayNanos > 0 && !pendingSteps.isEmpty()) {
      eventLoop.schedule(
          Duration.ofNanos(delayNanos), () -> runNextStep(pendingSteps, mayRun, result));
      return;
    }
    Step step = mayRun.getAsBoolean() ? pendingSteps.poll() : null;
    if (step == null) {
      result.complete(null);
      return;
    }
    runStep(step, eventLoop.getNanoTime())
        .whenComplete((_, failure) -> {
          if (failure == null) {
            runNextStep(pendingSteps, mayRun, result);
          } else {
            pendingSteps.clear();
            result.completeExceptionally(failure);
          }
        });
  }

  /** Waits for disk space while other steps run, and until {@link #SPACE_TIMEOUT} after that. */
  private CompletableFuture<Void> runStep(Step step, long waitStartNanos) {
    AtomicBoolean hasRun = new AtomicBoolean();
    return directory
        .runTask(() -> hasRun.set(tryRunStep(step)))
        .thenCompose(_ -> {
          if (hasRun.get()) {
            return CompletableFuture.completedFuture(null);
          }
          long startNanos = runningStepCount.get() > 0 ? eventLoop.getNanoTime() : waitStartNanos;
          if (eventLoop.getNanoTime() - startNanos > SPACE_TIMEOUT.toNanos()) {
            throw new StoreException(
                StoreException.Code.LIMIT_EXCEEDED,
                "the disk has no space for the next %d bytes of the merged load"
                    .formatted(step.byteCount));
          }
          return CompletableFuture.runAsync(
                  () -> {}, task -> eventLoop.schedule(SPACE_RETRY_DELAY, task))
              .thenCompose(_ -> runStep(step, startNanos));
        });
  }

  private boolean tryRunStep(Step step) {
    Runnable task =
        () -> {
          long startNanos = eventLoop.getNanoTime();
          runningStepCount.incrementAndGet();
          try {
            step.task.accept(step);
          } finally {
            runningStepCount.decrementAndGet();
          }
          account.chargeNanos(eventLoop.getNanoTime() - startNanos);
        };
    if (step.byteCount == 0) {
      task.run();
      return true;
    }
    return directory.getDiskAccount().tryWrite(step.byteCount, DiskAccount.Floor.GROWTH, task);
  }

  private List<SegmentFile> collectRun(IndexOrder order) {
    return steps.stream()
        .filter(step -> step.order() == order)
        .flatMap(step -> step.output().stream())
        .toList();
  }

  private List<KeyInterval> splitGroup(List<Slice> group, KeyInterval bounds) {
    int stride = Math.ceilDiv(segmentRowCount, SAMPLES_PER_SEGMENT);
    List<Key> samples = new ArrayList<>();
    for (Slice slice : group) {
      for (int row = 0; row < slice.rowLimit(); row += stride) {
        samples.add(slice.getSegment().getKey(row));
      }
    }
    Collections.sort(samples);
    List<KeyInterval> intervals = new ArrayList<>();
    Key start = bounds.start();
    int samplesPerStep = SEGMENTS_PER_STEP * SAMPLES_PER_SEGMENT;
    for (int i = samplesPerStep; i < samples.size(); i += samplesPerStep) {
      intervals.add(new KeyInterval(start, samples.get(i)));
      start = samples.get(i);
    }
    intervals.add(new KeyInterval(start, bounds.end()));
    return intervals;
  }

  private static SegmentFile keepSegment(Slice slice) {
    slice.getSegment().verifyBlocks();
    slice.file().retain();
    return slice.file();
  }

  private void mergeGroup(List<Slice> group, KeyInterval interval, Step step) {
    List<Segment> segments =
        group.stream()
            .filter(slice -> slice.getBounds().overlaps(interval))
            .map(Slice::getSegment)
            .toList();
    VersionCursor cursor = VersionCursor.mergeSegments(segments, interval);
    RunWriter writer = createWriter().withTerms(SliceTerms.of(group));
    if (replacement == null) {
      writer.addVersions(cursor);
    } else {
      writeDifference(
          cursor, replacement.findIncompleteIntervals(step.order, interval), writer, step);
    }
    step.output.addAll(writer.finish());
  }

  /** The add of a key precedes its retraction, so each add is held back for one row. */
  private void writeDifference(
      VersionCursor cursor, List<KeyInterval> incompleteIntervals, RunWriter writer, Step step) {
    RunWriter unchangedWriter = createWriter();
    long[] pendingAdd = new long[Rows.WIDTH];
    boolean hasPendingAdd = false;
    while (cursor.advance()) {
      if (!incompleteIntervals.isEmpty()
          && incompleteIntervals.stream().anyMatch(keys -> keys.contains(Key.of(cursor.row, 0)))) {
        continue;
      }
      if (hasPendingAdd && cursor.isNewKey()) {
        writer.addVersion(pendingAdd, pendingAdd[Rows.VERSION_COLUMN]);
      }
      hasPendingAdd = !Rows.isRetraction(cursor.getVersion());
      if (hasPendingAdd) {
        System.arraycopy(cursor.row, 0, pendingAdd, 0, Rows.WIDTH);
      } else if (cursor.isNewKey()) {
        writer.addVersion(cursor.row, cursor.getVersion());
      } else if (step.order == IndexOrder.SPO) {
        unchangedWriter.addVersion(cursor.row, cursor.getVersion());
      }
    }
    if (hasPendingAdd) {
      writer.addVersion(pendingAdd, pendingAdd[Rows.VERSION_COLUMN]);
    }
    step.unchanged.addAll(unchangedWriter.finish());
  }

  private RunWriter createWriter() {
    // The slack avoids a tiny last segment when the samples underestimate the interval.
    return new RunWriter(
        directory, LoadStager.MERGED_LABEL, segmentRowCount + segmentRowCount / 8, false);
  }
}
