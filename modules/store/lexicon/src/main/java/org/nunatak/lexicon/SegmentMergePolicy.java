package org.nunatak.lexicon;

import java.util.List;
import java.util.stream.IntStream;

/**
 * Chooses consecutive segments to merge. A lookup of a new term probes the filter of every segment,
 * so their number is kept logarithmic in the size of the lexicon, up to {@link #MAX_OUTPUT_BYTES}
 * each.
 */
final class SegmentMergePolicy {
  private static final long MAX_OUTPUT_BYTES = 2L << 30;

  /** Smaller segments count as this size, so that they merge promptly. */
  private static final long MIN_TIER_BYTES = 1 << 20;

  /** A segment is rewritten only into one at least this many times as large. */
  private static final int GROWTH_FACTOR = 3;

  /** The size of a segment's runs, and of those whose shards have not been dropped. */
  record Size(long totalBytes, long liveBytes) {}

  private SegmentMergePolicy() {}

  /**
   * Returns the indexes to merge, given the sizes of the segments from oldest to newest. The inputs
   * stay until the output is complete, so it may take a quarter of {@code freeBytes}, or half if it
   * releases dropped shards.
   */
  static IntStream selectInputs(List<Size> sizes, long freeBytes) {
    for (int first = 0; first < sizes.size(); first++) {
      if (4 * sizes.get(first).liveBytes < 3 * sizes.get(first).totalBytes
          && sizes.get(first).liveBytes <= freeBytes / 2) {
        return IntStream.of(first);
      }
    }
    for (int first = 0; first < sizes.size(); first++) {
      long sum = 0;
      long maximum = 0;
      for (Size size : sizes.subList(first, sizes.size())) {
        long tierBytes = Math.max(MIN_TIER_BYTES, size.liveBytes);
        sum += tierBytes;
        maximum = Math.max(maximum, tierBytes);
      }
      if (sum >= GROWTH_FACTOR * maximum && sum <= Math.min(MAX_OUTPUT_BYTES, freeBytes / 4)) {
        return IntStream.range(first, sizes.size());
      }
    }
    return IntStream.empty();
  }
}
