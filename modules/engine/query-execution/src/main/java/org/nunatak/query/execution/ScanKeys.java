package org.nunatak.query.execution;

import java.util.Arrays;
import java.util.List;
import org.nunatak.query.access.AccessPath;
import org.nunatak.storage.key.Key;
import org.nunatak.storage.key.KeyInterval;

/** The sorted, disjoint intervals of {@code path} that a scan reads. */
public record ScanKeys(AccessPath path, List<KeyInterval> intervals) {
  /** Returns the first key that has the prefix of the first interval and then {@code value}. */
  public Key createKey(long value) {
    long[] key = intervals.getFirst().start().toArray();
    Arrays.fill(key, path.prefixLength(), key.length, 0);
    key[path.prefixLength()] = value;
    return Key.of(key, 0);
  }

  /** Returns the parts of the intervals that are within {@code bounds}. */
  public List<KeyInterval> selectIntervals(KeyInterval bounds) {
    return intervals.stream().filter(bounds::overlaps).map(bounds::intersect).toList();
  }
}
