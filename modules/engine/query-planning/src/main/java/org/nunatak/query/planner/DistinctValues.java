package org.nunatak.query.planner;

import java.util.ArrayList;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import org.nunatak.query.access.Keys;
import org.nunatak.query.access.Prefixes;
import org.nunatak.query.access.StatementSource;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.KeyInterval;

/**
 * The values of the key column after a prefix, if they are few, and otherwise the frequent ones.
 * One sample would miss rare values beside frequent ones, so each further sample excludes the
 * values that are known.
 */
record DistinctValues(SortedSet<Long> values, boolean isComplete) {
  private static final int SAMPLE_SIZE = 64;

  static DistinctValues sampleValues(
      StatementSource source, IndexOrder order, Prefixes prefix, int maxSampleCount) {
    SortedSet<Long> values = new TreeSet<>();
    for (int sampleIndex = 0; sampleIndex < maxSampleCount; sampleIndex++) {
      List<Long> sample =
          source.sampleKeys(order, excludeValues(prefix, values), SAMPLE_SIZE).stream()
              .map(key -> Keys.getValue(key, prefix.length()))
              .toList();
      if (!values.addAll(sample)) {
        return new DistinctValues(values, true);
      }
    }
    return new DistinctValues(values, false);
  }

  private static List<KeyInterval> excludeValues(Prefixes prefix, SortedSet<Long> values) {
    List<KeyInterval> intervals = new ArrayList<>();
    long start = 1;
    for (long value : values) {
      if (start < value) {
        intervals.add(prefix.getInterval(start, value));
      }
      start = value + 1;
    }
    intervals.add(prefix.getInterval(start, Long.MAX_VALUE));
    return intervals;
  }
}
