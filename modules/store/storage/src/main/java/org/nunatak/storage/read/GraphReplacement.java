package org.nunatak.storage.read;

import java.util.Arrays;

/**
 * A commit that retracted all statements of some graphs, and wrote no version for those that it
 * added again. They count as changed nevertheless.
 *
 * @param baseSnapshot the snapshot at which it read the graphs
 * @param graphIds the graphs, in ascending order
 */
public record GraphReplacement(long timestamp, long baseSnapshot, long[] graphIds) {
  /** Returns the part that concerns the ascending {@code otherGraphIds}. */
  public GraphReplacement restrictTo(long[] otherGraphIds) {
    return new GraphReplacement(
        timestamp,
        baseSnapshot,
        Arrays.stream(otherGraphIds)
            .filter(id -> Arrays.binarySearch(graphIds, id) >= 0)
            .toArray());
  }
}
