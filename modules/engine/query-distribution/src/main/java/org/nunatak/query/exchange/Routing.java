package org.nunatak.query.exchange;

import com.google.common.primitives.Ints;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import org.nunatak.query.table.Buffers;

/**
 * Maps a term ID to one of the nodes of the next stage. Equal IDs have equal destinations, which is
 * all that correctness needs; a node that does not store a key reads it from one that does.
 *
 * @param starts the first ID of each interval, from 0 on
 * @param destinations the node indexes that share each interval
 * @param chunkBits IDs that differ only in this many low bits stay together
 */
public record Routing(long[] starts, int[][] destinations, int chunkBits) {
  private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;

  /** Returns the routing that spreads all IDs over {@code nodeIndexes} by hash. */
  public static Routing fromNodes(int... nodeIndexes) {
    return new Routing(new long[1], new int[][] {nodeIndexes}, 0);
  }

  /** Returns the distinct node indexes in ascending order. */
  public int[] listDestinations() {
    return Arrays.stream(destinations).flatMapToInt(Arrays::stream).sorted().distinct().toArray();
  }

  /** Returns a number above every node index. */
  public int getDestinationLimit() {
    return Arrays.stream(destinations).flatMapToInt(Arrays::stream).max().orElse(0) + 1;
  }

  /** Returns the bounds of the intervals of {@code node}, which it needs to sort its rows. */
  public Routing restrictTo(int node) {
    if (chunkBits == 0) {
      return fromNodes(0);
    }
    LongArrayList bounds = LongArrayList.of(0);
    for (int index = 1; index < starts.length; index++) {
      if (Ints.contains(destinations[index], node)
          || Ints.contains(destinations[index - 1], node)) {
        bounds.add(starts[index]);
      }
    }
    return new Routing(bounds.toLongArray(), new int[0][], chunkBits);
  }

  void findDestinations(long[] ids, int count, int[] target) {
    long start = 1;
    long end = 0;
    int[] nodes = Buffers.NO_INTS;
    for (int row = 0; row < count; row++) {
      long id = ids[row];
      if (id < start || id >= end) {
        int interval = findInterval(id);
        start = starts[interval];
        end = getEnd(interval);
        nodes = destinations[interval];
      }
      long hash = ((id >>> chunkBits) * GOLDEN_RATIO) >>> 32;
      target[row] = nodes[(int) ((hash * nodes.length) >>> 32)];
    }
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
