package org.nunatak.storage;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Estimates for one key interval, from segment metadata and memtable samples. */
final class IntervalStatistics {
  private static final int MEMTABLE_SAMPLE_SIZE = 32;
  private static final int FLUSHED_BYTES_PER_ROW = 8;

  /** How many candidates per requested key are drawn when several runs have to be combined. */
  private static final int OVERSAMPLING_FACTOR = 4;

  private record WeightedKey(Key key, double weight) {}

  private final KeyRange range;
  private final List<Slice> slices;
  private final List<MemtableView> memtables;

  IntervalStatistics(SegmentIndex index, List<MemtableView> memtables, KeyInterval interval) {
    range = KeyRange.of(interval);
    slices = index.clipSlices(range);
    this.memtables = memtables;
  }

  long estimateRowCount() {
    long rowCount = estimateMemtableRowCount();
    for (Slice slice : slices) {
      rowCount += slice.getRowCount();
    }
    return rowCount;
  }

  long estimateByteCount() {
    long byteCount = estimateMemtableRowCount() * FLUSHED_BYTES_PER_ROW;
    for (Slice slice : slices) {
      byteCount += slice.prorate(slice.getSegment().getByteCount());
    }
    return byteCount;
  }

  /** Counts a prefix once for each run that holds it, so the result errs on the high side. */
  long estimatePrefixCount(int prefixLength) {
    checkArgument(prefixLength == 1 || prefixLength == 2, "prefixLength=%s", prefixLength);
    long prefixCount = 0;
    for (Slice slice : slices) {
      prefixCount +=
          slice.getSegment().countPrefixes(slice.firstRow(), slice.rowLimit(), prefixLength);
    }
    for (MemtableView memtable : memtables) {
      MemtableView.Sample sample = memtable.sampleKeys(range, 8 * MEMTABLE_SAMPLE_SIZE);
      Map<Key, Long> counts =
          sample.keys().stream()
              .map(key -> new Key(key.first(), prefixLength > 1 ? key.second() : 0, 0, 0))
              .collect(Collectors.groupingBy(prefix -> prefix, Collectors.counting()));
      // A prefix that was sampled once stands for others that were not sampled.
      for (long count : counts.values()) {
        prefixCount += count == 1 ? sample.weight() : 1;
      }
    }
    return prefixCount;
  }

  List<Key> sampleKeys(int count) {
    long rowCount = estimateRowCount();
    long candidateCount = (long) OVERSAMPLING_FACTOR * (count + 1);
    List<WeightedKey> candidates = new ArrayList<>();
    for (Slice slice : slices) {
      long sliceRowCount = slice.getRowCount();
      long sampleCount =
          Math.min(sliceRowCount, Math.ceilDiv(candidateCount * sliceRowCount, rowCount));
      for (long i = 0; i < sampleCount; i++) {
        int row = slice.firstRow() + (int) ((2 * i + 1) * sliceRowCount / (2 * sampleCount));
        candidates.add(
            new WeightedKey(slice.getSegment().getKey(row), (double) sliceRowCount / sampleCount));
      }
    }
    for (MemtableView memtable : memtables) {
      MemtableView.Sample sample =
          memtable.sampleKeys(range, Math.clamp(candidateCount, 32, 1 << 20));
      sample.keys().forEach(key -> candidates.add(new WeightedKey(key, sample.weight())));
    }
    return selectQuantiles(candidates, count);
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

  private long estimateMemtableRowCount() {
    long rowCount = 0;
    for (MemtableView memtable : memtables) {
      rowCount += memtable.sampleKeys(range, MEMTABLE_SAMPLE_SIZE).estimateRowCount();
    }
    return rowCount;
  }
}
