package org.nunatak.storage;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Turns the staged segments of a load into one run per index order. A segment that overlaps no
 * other is only verified, which also warms it. The others are merged in short background steps.
 */
final class LoadMerger {
  private static final int SEGMENTS_PER_STEP = 4;
  private static final int SAMPLES_PER_SEGMENT = 64;

  /** One background task, which adds its files in key order to {@code output}. */
  private record Step(
      IndexOrder order, Supplier<List<SegmentFile>> task, List<SegmentFile> output) {}

  private final SegmentDirectory directory;
  private final int segmentRowCount;
  private final List<Step> steps = new ArrayList<>();

  LoadMerger(SegmentDirectory directory, int segmentRowCount) {
    this.directory = directory;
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
      if (group.size() == 1) {
        steps.add(new Step(order, () -> keepSegment(group.getFirst()), new ArrayList<>()));
      } else {
        for (KeyInterval interval : splitGroup(group, bounds)) {
          steps.add(new Step(order, () -> mergeGroup(group, interval), new ArrayList<>()));
        }
      }
    }
  }

  /**
   * Returns the runs by order ordinal. The caller owns one reference to each file.
   *
   * @param threadLimit gives the number of steps that may run at a time; it may fall
   */
  CompletableFuture<List<List<SegmentFile>>> mergeSegments(IntSupplier threadLimit) {
    Queue<Step> pendingSteps = new ConcurrentLinkedQueue<>(steps);
    CompletableFuture<?>[] chains = new CompletableFuture<?>[threadLimit.getAsInt()];
    Arrays.setAll(chains, chain -> runSteps(pendingSteps, () -> chain < threadLimit.getAsInt()));
    return CompletableFuture.allOf(chains)
        .thenApply(_ -> Stream.of(IndexOrder.values()).map(this::collectRun).toList());
  }

  private CompletableFuture<Void> runSteps(Queue<Step> pendingSteps, BooleanSupplier mayRun) {
    CompletableFuture<Void> result = new CompletableFuture<>();
    runNextStep(pendingSteps, mayRun, result);
    return result;
  }

  private void runNextStep(
      Queue<Step> pendingSteps, BooleanSupplier mayRun, CompletableFuture<Void> result) {
    Step step = mayRun.getAsBoolean() ? pendingSteps.poll() : null;
    if (step == null) {
      result.complete(null);
      return;
    }
    directory
        .runTask(() -> step.output().addAll(step.task().get()))
        .whenComplete((_, failure) -> {
          if (failure == null) {
            runNextStep(pendingSteps, mayRun, result);
          } else {
            result.completeExceptionally(failure);
          }
        });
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

  private static List<SegmentFile> keepSegment(Slice slice) {
    slice.getSegment().verifyBlocks();
    slice.file().retain();
    return List.of(slice.file());
  }

  private List<SegmentFile> mergeGroup(List<Slice> group, KeyInterval interval) {
    List<Segment> segments =
        group.stream()
            .filter(slice -> slice.getBounds().overlaps(interval))
            .map(Slice::getSegment)
            .toList();
    VersionCursor cursor = VersionCursor.mergeSegments(segments, interval);
    // The slack avoids a tiny last segment when the samples underestimate the interval.
    RunWriter writer =
        new RunWriter(directory, "merged", segmentRowCount + segmentRowCount / 8, false);
    writer.addVersions(cursor);
    return writer.finish();
  }
}
