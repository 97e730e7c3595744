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
  /** The ID of no term. */
  private static final long UNKNOWN_GRAPH_ID = Long.MAX_VALUE;

  /** Returns what stands for all replacements through {@code timestamp}, whose log is lost. */
  public static GraphReplacement createUnknown(long timestamp) {
    return new GraphReplacement(timestamp, timestamp, new long[] {UNKNOWN_GRAPH_ID});
  }

  /** Returns whether this is a result of {@link #createUnknown}. */
  public boolean isUnknown() {
    return graphIds.length == 1 && graphIds[0] == UNKNOWN_GRAPH_ID;
  }

  /** Returns the part that concerns the ascending {@code otherGraphIds}. */
  public GraphReplacement restrictTo(long[] otherGraphIds) {
    if (isUnknown()) {
      return this;
    }
    return new GraphReplacement(
        timestamp,
        baseSnapshot,
        Arrays.stream(otherGraphIds)
            .filter(id -> Arrays.binarySearch(graphIds, id) >= 0)
            .toArray());
  }
}
