package org.nunatak.storage.staging;

import java.util.Arrays;

/**
 * The segments of one load that a store has.
 *
 * @param segmentIds in ascending order
 * @param isSealed whether a seal has begun, after which no segment can be added
 */
public record StagedSegments(long[] segmentIds, boolean isSealed) {
  public boolean hasSegment(long segmentId) {
    return Arrays.binarySearch(segmentIds, segmentId) >= 0;
  }
}
