package org.nunatak.storage.staging;

import java.util.Arrays;

/**
 * The segments of one load that a store has.
 *
 * @param segmentIds in ascending order
 * @param isSealed whether a seal has begun, after which no segment can be added
 */
public record StagedSegments(long[] segmentIds, boolean isSealed) {
  /** The run ID of a segment that may overlap any other. The segments of one run are disjoint. */
  public static final long NO_RUN_ID = 0;

  public boolean hasSegment(long segmentId) {
    return Arrays.binarySearch(segmentIds, segmentId) >= 0;
  }
}
