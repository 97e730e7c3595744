package org.nunatak.storage.read;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.nunatak.storage.key.Key;
import org.nunatak.storage.key.KeyInterval;
import org.nunatak.storage.memtable.MemtableReference;
import org.nunatak.storage.row.KeyRange;
import org.nunatak.storage.row.MemtableRun;
import org.nunatak.storage.segment.PrefixCounter;
import org.nunatak.storage.state.SegmentIndex;
import org.nunatak.storage.state.Slice;

/** Estimates for one key interval, from the positions of its bounds in each run. */
final class IntervalStatistics {
  private static final int FLUSHED_BYTES_PER_ROW = 8;
  private static final int PREFIX_SAMPLE_COUNT = 64;

  /** How many candidates per requested key are drawn, since several runs have to be combined. */
  private static final int OVERSAMPLING_FACTOR = 4;

  private record WeightedKey(Key key, double weight) {}

  /** The rows [firstRow, firstRow + rowCount) of a memtable run. */
  private record RunPart(MemtableRun run, int firstRow, int rowCount) {
    Key getKey(int index) {
      return run.getKey(firstRow + index);
    }
  }

  private final List<Slice> slices;
  private final List<RunPart> runParts = new ArrayList<>();
  private long memtableRowCount;

  IntervalStatistics(
      SegmentIndex index,
      @Nullable SegmentIndex loadIndex,
      List<MemtableReference> memtables,
      KeyInterval interval) {
    KeyRange range = KeyRange.of(interval);
    slices = index.clipSlices(range);
    if (loadIndex != null) {
      slices.addAll(loadIndex.clipSlices(range));
    }
    for (MemtableReference memtable : memtables) {
      if (memtable.mayContainPrefix(range.prefixHash)) {
        for (int runIndex = 0; runIndex < memtable.getRunCount(); runIndex++) {
          MemtableRun run = memtable.getRun(runIndex);
          int firstRow = run.findRow(range.start);
          int rowCount = run.findRowAhead(range.end, firstRow) - firstRow;
          if (rowCount > 0) {
            runParts.add(new RunPart(run, firstRow, rowCount));
            memtableRowCount += rowCount;
          }
        }
      }
    }
  }

  long estimateRowCount() {
    long rowCount = memtableRowCount;
    for (Slice slice : slices) {
      rowCount += slice.getRowCount();
    }
    return rowCount;
  }

  long estimateByteCount() {
    long byteCount = memtableRowCount * FLUSHED_BYTES_PER_ROW;
    for (Slice slice : slices) {
      byteCount += slice.getByteCount();
    }
    return byteCount;
  }

  /** Counts a prefix once for each run that holds it, so the result errs on the high side. */
  long estimatePrefixCount(int prefixLength) {
    checkArgument(prefixLength == 1 || prefixLength == 2, "prefixLength=%s", prefixLength);
    long prefixCount = 0;
    for (Slice slice : slices) {
      prefixCount +=
          PrefixCounter.countPrefixes(
              slice.getSegment(), slice.firstRow(), slice.rowLimit(), prefixLength);
    }
    for (RunPart part : runParts) {
      int stride = Math.ceilDiv(part.rowCount(), PREFIX_SAMPLE_COUNT);
      prefixCount++;
      for (int index = stride; index < part.rowCount(); index += stride) {
        Key previous = part.getKey(index - 1);
        Key key = part.getKey(index);
        if (key.first() != previous.first()
            || (prefixLength > 1 && key.second() != previous.second())) {
          prefixCount += stride;
        }
      }
    }
    return prefixCount;
  }

  List<Key> sampleKeys(int count) {
    double rate = Math.min(1, OVERSAMPLING_FACTOR * (count + 1.0) / estimateRowCount());
    List<WeightedKey> candidates = new ArrayList<>();
    for (Slice slice : slices) {
      drawKeys(
          slice.getRowCount(),
          rate,
          index -> slice.getSegment().getKey(slice.firstRow() + index),
          candidates);
    }
    runParts.forEach(part -> drawKeys(part.rowCount(), rate, part::getKey, candidates));
    return selectQuantiles(candidates, count);
  }

  private static void drawKeys(
      int rowCount, double rate, IntFunction<Key> keys, List<WeightedKey> candidates) {
    long sampleCount = (long) Math.ceil(rowCount * rate);
    for (long i = 0; i < sampleCount; i++) {
      Key key = keys.apply((int) ((2 * i + 1) * rowCount / (2 * sampleCount)));
      candidates.add(new WeightedKey(key, (double) rowCount / sampleCount));
    }
  }

  private static List<Key> selectQuantiles(List<WeightedKey> candidates, int count) {
    candidates.sort(Comparator.comparing(WeightedKey::key));
    double partWeight = candidates.stream().mapToDouble(WeightedKey::weight).sum() / (count + 1.0);
    List<Key> keys = new ArrayList<>();
    double cumulativeWeight = 0;
    int quantile = 1;
    for (WeightedKey candidate : candidates) {
      cumulativeWeight += candidate.weight();
      if (quantile <= count && cumulativeWeight > quantile * partWeight) {
        quantile = Math.max(quantile + 1, (int) Math.ceil(cumulativeWeight / partWeight));
        if (keys.isEmpty() || !keys.getLast().equals(candidate.key())) {
          keys.add(candidate.key());
        }
      }
    }
    return keys;
  }
}
