package org.nunatak.log;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import org.jspecify.annotations.Nullable;

/** Maps positions to the segment records that hold their current entries. Thread-safe. */
final class RecordIndex {
  /** A record, whose entries from {@code endPosition} on, if any, are superseded. */
  record Location(long segmentNumber, long offset, long endPosition) {}

  private static final int OFFSET_BITS = 32;

  private final LongArrayList firstPositions = new LongArrayList();
  private final LongArrayList packedLocations = new LongArrayList();
  private long endPosition;

  synchronized void addRecord(long firstPosition, int entryCount, long segmentNumber, long offset) {
    while (!firstPositions.isEmpty() && firstPositions.topLong() >= firstPosition) {
      firstPositions.popLong();
      packedLocations.popLong();
    }
    firstPositions.add(firstPosition);
    packedLocations.add(segmentNumber << OFFSET_BITS | Math.toIntExact(offset));
    endPosition = firstPosition + entryCount;
  }

  synchronized @Nullable Location findRecord(long position) {
    int recordIndex = countValuesBelow(firstPositions, position + 1) - 1;
    if (recordIndex < 0 || position >= endPosition) {
      return null;
    }
    long packed = packedLocations.getLong(recordIndex);
    boolean isLast = recordIndex == firstPositions.size() - 1;
    return new Location(
        packed >>> OFFSET_BITS,
        (int) packed,
        isLast ? endPosition : firstPositions.getLong(recordIndex + 1));
  }

  synchronized void removeSegmentsBefore(long segmentNumber) {
    int recordCount = countValuesBelow(packedLocations, segmentNumber << OFFSET_BITS);
    firstPositions.removeElements(0, recordCount);
    packedLocations.removeElements(0, recordCount);
  }

  private static int countValuesBelow(LongArrayList sortedValues, long limit) {
    int index = LongArrays.binarySearch(sortedValues.elements(), 0, sortedValues.size(), limit);
    return index >= 0 ? index : -index - 1;
  }
}
