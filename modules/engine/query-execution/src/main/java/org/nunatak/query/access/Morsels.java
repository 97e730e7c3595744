package org.nunatak.query.access;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.Key;
import org.nunatak.storage.key.KeyInterval;

/** Splits a scan into parts of about equal size for several threads. */
public final class Morsels {
  private static final int LOCAL_MORSELS_PER_CORE = 12;
  private static final int MIN_LOCAL_ROW_COUNT = 16_384;

  private Morsels() {}

  /** Splits many intervals of similar size that this node stores, with few samples of each. */
  public static List<List<KeyInterval>> splitLocalIntervals(
      StatementSource source, IndexOrder order, List<KeyInterval> intervals) {
    int partCount =
        Math.ceilDiv(
            LOCAL_MORSELS_PER_CORE * Runtime.getRuntime().availableProcessors(),
            Math.max(1, intervals.size()));
    return intervals.stream()
        .flatMap(interval ->
            splitIntervals(source, order, List.of(interval), MIN_LOCAL_ROW_COUNT, partCount)
                .stream())
        .toList();
  }

  /** Splits sorted, disjoint intervals, but not between the graphs of one triple. */
  public static List<List<KeyInterval>> splitIntervals(
      StatementSource source,
      IndexOrder order,
      List<KeyInterval> intervals,
      int minRowCount,
      int maxMorselCount) {
    int morselCount =
        Math.clamp(source.estimateRowCount(order, intervals) / minRowCount, 1, maxMorselCount);
    return cutIntervals(
        intervals,
        morselCount > 1 ? source.sampleKeys(order, intervals, morselCount - 1) : List.of());
  }

  /**
   * Cuts sorted, disjoint intervals before the triples of sorted {@code keys}. No part is empty.
   */
  public static List<List<KeyInterval>> cutIntervals(
      List<KeyInterval> intervals, Collection<Key> keys) {
    List<Key> boundaries = new ArrayList<>();
    keys.forEach(key -> boundaries.add(new Key(key.first(), key.second(), key.third(), 0)));
    boundaries.add(Key.MAX);
    List<List<KeyInterval>> morsels = new ArrayList<>();
    Key start = Key.MIN;
    for (Key end : boundaries) {
      if (start.compareTo(end) < 0) {
        KeyInterval part = new KeyInterval(start, end);
        morsels.add(intervals.stream().filter(part::overlaps).map(part::intersect).toList());
        start = end;
      }
    }
    morsels.removeIf(List::isEmpty);
    return morsels;
  }
}
