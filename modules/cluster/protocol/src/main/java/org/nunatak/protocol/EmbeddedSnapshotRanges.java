package org.nunatak.protocol;

import java.util.Collection;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.nunatak.protocol.LeaderMethods.SnapshotRange;

/**
 * Adds untimed ranges to a list of untimed positions, for cluster version 4, which has no component
 * for them. A range is the bitwise complements of its two ends. Those are negative, so they match
 * no position in release 0.4.0, which only copies and searches such a list.
 */
public final class EmbeddedSnapshotRanges {
  private EmbeddedSnapshotRanges() {}

  /** Returns {@code positions}, followed by the encoding of {@code ranges}. */
  public static LongStream embedRanges(LongStream positions, Collection<SnapshotRange> ranges) {
    return LongStream.concat(
        positions,
        ranges.stream()
            .flatMapToLong(range -> LongStream.of(~range.firstPosition(), ~range.lastPosition())));
  }

  /** Returns the positions in a result of {@link #embedRanges}, or a concatenation of those. */
  public static LongStream extractPositions(long[] values) {
    return LongStream.of(values).filter(value -> value >= 0);
  }

  /** Like {@link #extractPositions}, for the ranges. */
  public static List<SnapshotRange> extractRanges(long[] values) {
    long[] ends = LongStream.of(values).filter(value -> value < 0).toArray();
    return IntStream.range(0, ends.length / 2)
        .mapToObj(index -> new SnapshotRange(~ends[2 * index], ~ends[2 * index + 1]))
        .toList();
  }
}
