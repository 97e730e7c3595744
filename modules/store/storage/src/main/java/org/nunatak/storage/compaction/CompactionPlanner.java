package org.nunatak.storage.compaction;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.nunatak.runtime.DiskAccount;
import org.nunatak.storage.file.SegmentFile;
import org.nunatak.storage.key.Key;
import org.nunatak.storage.row.Retention;
import org.nunatak.storage.segment.Segment;
import org.nunatak.storage.state.Partition;
import org.nunatak.storage.state.SegmentIndex;
import org.nunatak.storage.state.Slice;

/**
 * Chooses the next compaction of one index order.
 *
 * <p>A partition's overhead is its rows outside the largest slice, plus the retracted, shadowed and
 * unreferenced rows that this slice keeps on disk, relative to the size of that slice. High
 * overhead calls for a major compaction. Too many slices call for a minor one, which merges the
 * smallest.
 */
final class CompactionPlanner {
  private static final int MAX_DEPTH = 4;
  private static final double REQUIRED_OVERHEAD = 1.0 / 2;
  private static final double OPTIONAL_OVERHEAD = 1.0 / 8;

  /** The optional overhead of a partition that has no version above the watermark. */
  private static final double IDLE_PARTITION_OVERHEAD = 1.0 / 32;

  /** The same while the whole store gets no writes. See journal/growth.md. */
  private static final double IDLE_STORE_OVERHEAD = 1.0 / 256;

  /** A minor compaction includes the next slice up to this multiple of the rows chosen so far. */
  private static final int SIZE_RATIO = 2;

  private record Selection(List<Slice> slices, boolean isMajor, double priority) {
    static final Selection NONE = new Selection(List.of(), false, 0);

    long getSpareBytes(ToLongFunction<DiskAccount.Floor> byteLimit) {
      return byteLimit.applyAsLong(CompactionJob.getDiskFloor(slices)) - countBytes();
    }

    long countBytes() {
      return slices.stream().mapToLong(Slice::getByteCount).sum();
    }
  }

  private final SegmentIndex index;
  private final List<Partition> partitions;
  private final boolean isStoreIdle;
  private final int segmentRowCount;
  private final Retention retention;
  private final long flushedTimestamp;
  private final Map<SegmentFile, Integer> liveRowCounts = new HashMap<>();

  /** The last two arguments are those of {@link VersionRewriter}. */
  CompactionPlanner(
      SegmentIndex index,
      boolean isStoreIdle,
      int segmentRowCount,
      Retention retention,
      long flushedTimestamp) {
    this.index = index;
    this.isStoreIdle = isStoreIdle;
    this.segmentRowCount = segmentRowCount;
    this.retention = retention;
    this.flushedTimestamp = flushedTimestamp;
    partitions = index.getPartitions();
    for (Partition partition : partitions) {
      for (Slice slice : partition.slices()) {
        liveRowCounts.merge(slice.file(), slice.getRowCount(), Integer::sum);
      }
    }
  }

  /**
   * Returns the most urgent job whose input fits {@code byteLimit}, or null if none is worthwhile.
   */
  @Nullable CompactionJob planJob(ToLongFunction<DiskAccount.Floor> byteLimit) {
    List<Selection> selections =
        IntStream.range(0, partitions.size())
            .mapToObj(this::selectSlices)
            .map(selection -> selection.getSpareBytes(byteLimit) >= 0 ? selection : Selection.NONE)
            .toList();
    Selection best = Collections.max(selections, Comparator.comparingDouble(Selection::priority));
    if (best.slices().isEmpty()) {
      return null;
    }
    // Neighbours share the output file. A major job takes adjacent partitions only.
    int bestIndex = selections.indexOf(best);
    NavigableMap<Integer, List<Slice>> inputs = new TreeMap<>(Map.of(bestIndex, best.slices()));
    long rowCount = countRows(best.slices());
    long spareBytes = best.getSpareBytes(byteLimit);
    for (int step : new int[] {1, -1}) {
      for (int i = bestIndex + step; i >= 0 && i < selections.size(); i += step) {
        Selection selection = selections.get(i);
        if (selection.isMajor() == best.isMajor() && !selection.slices().isEmpty()) {
          if (rowCount >= (best.isMajor() ? 2L : 1L) * segmentRowCount
              || selection.countBytes() > spareBytes) {
            break;
          }
          inputs.put(i, selection.slices());
          rowCount += countRows(selection.slices());
          spareBytes -= selection.countBytes();
        } else if (best.isMajor()) {
          break;
        }
      }
    }
    List<Partition> inputPartitions = new ArrayList<>();
    inputs.forEach((i, slices) -> {
      Key start = inputPartitions.isEmpty() ? Key.MIN : index.getPartitionInterval(i).start();
      inputPartitions.add(new Partition(start, slices));
    });
    return new CompactionJob(
        new SegmentIndex(inputPartitions, List.of()), best.isMajor(), best.priority());
  }

  private Selection selectSlices(int partitionIndex) {
    List<Slice> slices = new ArrayList<>(partitions.get(partitionIndex).slices());
    if (slices.isEmpty()) {
      return Selection.NONE;
    }
    slices.sort(Comparator.comparingInt(Slice::getRowCount));
    double overhead = computeOverhead(slices);
    double requiredPriority = slices.size() + Math.min(overhead, 1);
    if (overhead >= REQUIRED_OVERHEAD) {
      return new Selection(slices, true, requiredPriority);
    }
    if (slices.size() > MAX_DEPTH) {
      int count = slices.size() - MAX_DEPTH + 1;
      while (count < slices.size()
          && slices.get(count).getRowCount() <= SIZE_RATIO * countRows(slices.subList(0, count))) {
        count++;
      }
      return new Selection(slices.subList(0, count), count == slices.size(), requiredPriority);
    }
    if (overhead >= OPTIONAL_OVERHEAD || hasIdleOverhead(slices, overhead)) {
      return new Selection(slices, true, overhead);
    }
    return isSmallPair(partitionIndex - 1) || isSmallPair(partitionIndex)
        ? new Selection(slices, true, Double.MIN_NORMAL)
        : Selection.NONE;
  }

  private double computeOverhead(List<Slice> slicesBySize) {
    Slice largest = slicesBySize.getLast();
    Segment segment = largest.getSegment();
    long garbageRowCount = segment.getShadowedRowCount();
    if (largest.getMaxTimestamp() <= flushedTimestamp) {
      garbageRowCount += segment.getRetractionCount();
    }
    double liveRowCount = liveRowCounts.getOrDefault(largest.file(), segment.getRowCount());
    // Unreferenced rows cost only space, and a neighbour's compaction often frees the file.
    double unreferencedOverhead = Math.min(segment.getRowCount() / liveRowCount - 1, 1) / 3;
    long otherRowCount = countRows(slicesBySize) - largest.getRowCount();
    return (double) (otherRowCount + largest.prorate(garbageRowCount)) / largest.getRowCount()
        + unreferencedOverhead;
  }

  /** Distinct timestamps count as overhead if a major compaction would make them equal. */
  private boolean hasIdleOverhead(List<Slice> slices, double overhead) {
    Slice largest = slices.getLast();
    return slices.stream().allMatch(slice -> slice.getMaxTimestamp() <= retention.watermark())
        && ((isStoreIdle
                ? overhead >= IDLE_STORE_OVERHEAD
                : overhead - computeLoadedOverhead(slices) >= IDLE_PARTITION_OVERHEAD)
            || (largest.getMinTimestamp() < largest.getMaxTimestamp()
                && retention.raiseTimestamp(largest.getMinTimestamp())
                    == retention.raiseTimestamp(largest.getMaxTimestamp()))
            || (isStoreIdle && slices.stream().anyMatch(this::hasGarbage)));
  }

  /**
   * Rows of a load count only toward {@link #OPTIONAL_OVERHEAD}, or each nightly load would rewrite
   * the store.
   */
  private static double computeLoadedOverhead(List<Slice> slicesBySize) {
    List<Slice> loaded =
        slicesBySize.subList(0, slicesBySize.size() - 1).stream()
            .filter(
                slice -> slice.loadTimestamp() != 0 && slice.getSegment().getRetractionCount() == 0)
            .toList();
    return (double) countRows(loaded) / slicesBySize.getLast().getRowCount();
  }

  private boolean hasGarbage(Slice slice) {
    Segment segment = slice.getSegment();
    return segment.getRetractionCount() + segment.getShadowedRowCount() > 0
        || 2L * liveRowCounts.getOrDefault(slice.file(), 0) < segment.getRowCount();
  }

  /** Returns whether a partition and its successor together fill at most half a segment. */
  private boolean isSmallPair(int firstIndex) {
    return firstIndex >= 0
        && firstIndex + 1 < partitions.size()
        && partitions.get(firstIndex).getRowCount() + partitions.get(firstIndex + 1).getRowCount()
            <= segmentRowCount / 2;
  }

  private static long countRows(List<Slice> slices) {
    return slices.stream().mapToLong(Slice::getRowCount).sum();
  }
}
