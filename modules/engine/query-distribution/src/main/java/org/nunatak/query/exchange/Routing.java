package org.nunatak.query.exchange;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.function.IntPredicate;

/**
 * Maps a term ID to one of the partitions of the next stage. Equal IDs have equal destinations,
 * which is all that correctness needs; a node that does not store a key reads it from one that
 * does.
 *
 * @param starts the first ID of each interval, from 0 on
 * @param destinations the partitions that share each interval
 * @param chunkBits IDs that differ only in this many low bits stay together
 * @param subdivisionCount the parts into which the hash of a second ID divides each destination
 */
public record Routing(long[] starts, int[][] destinations, int chunkBits, int subdivisionCount) {
  static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;

  public Routing(long[] starts, int[][] destinations, int chunkBits) {
    this(starts, destinations, chunkBits, 1);
  }

  /** Returns the routing that spreads all IDs over {@code partitions} by hash. */
  public static Routing fromPartitions(int... partitions) {
    return new Routing(new long[1], new int[][] {partitions}, 0);
  }

  int countDestinations() {
    return subdivisionCount
        * (int) Arrays.stream(destinations).flatMapToInt(Arrays::stream).distinct().count();
  }

  /** Returns a number above every partition. */
  public int getDestinationLimit() {
    return subdivisionCount
        * (Arrays.stream(destinations).flatMapToInt(Arrays::stream).max().orElse(0) + 1);
  }

  /**
   * Returns the bounds of the intervals of the partitions from {@code start} to {@code limit},
   * exclusive, which their task needs to sort its rows.
   */
  public Routing restrictTo(int start, int limit) {
    if (chunkBits == 0) {
      return fromPartitions(0);
    }
    IntPredicate isIncluded =
        index ->
            Arrays.stream(destinations[index])
                .anyMatch(partition -> partition >= start && partition < limit);
    LongArrayList bounds = LongArrayList.of(0);
    for (int index = 1; index < starts.length; index++) {
      if (isIncluded.test(index) || isIncluded.test(index - 1)) {
        bounds.add(starts[index]);
      }
    }
    return new Routing(bounds.toLongArray(), new int[0][], chunkBits);
  }

  void findDestinations(long[] ids, int count, int[] target) {
    findIntervals(ids, count, target);
    for (int row = 0; row < count; row++) {
      int[] partitions = destinations[target[row]];
      target[row] = partitions[hashToRange(ids[row] >>> chunkBits, partitions.length)];
    }
  }

  /** Bisects for all rows at once, so that no load waits for the previous one. */
  private void findIntervals(long[] ids, int count, int[] intervals) {
    long minId = Long.MAX_VALUE;
    long maxId = 0;
    for (int row = 0; row < count; row++) {
      minId = Math.min(minId, ids[row]);
      maxId = Math.max(maxId, ids[row]);
    }
    int first = findInterval(minId);
    Arrays.fill(intervals, 0, count, first);
    for (int length = findInterval(maxId) - first + 1; length > 1; length -= length / 2) {
      int half = length / 2;
      for (int row = 0; row < count; row++) {
        intervals[row] += half & ~(int) ((ids[row] - starts[intervals[row] + half]) >> 63);
      }
    }
  }

  /** Replaces each destination in {@code target} by its part for the row's second ID. */
  void subdivideDestinations(long[] secondIds, int count, int[] target) {
    for (int row = 0; row < count; row++) {
      target[row] = target[row] * subdivisionCount + hashToRange(secondIds[row], subdivisionCount);
    }
  }

  private static int hashToRange(long value, int limit) {
    return (int) ((((value * GOLDEN_RATIO) >>> 32) * limit) >>> 32);
  }

  /** Returns the first ID after the interval of {@code id}. */
  long findIntervalEnd(long id) {
    return getEnd(findInterval(id));
  }

  private long getEnd(int interval) {
    return interval + 1 < starts.length ? starts[interval + 1] : Long.MAX_VALUE;
  }

  private int findInterval(long id) {
    int first = 0;
    for (int length = starts.length; length > 1; length -= length / 2) {
      first += starts[first + length / 2] <= id ? length / 2 : 0;
    }
    return first;
  }
}
