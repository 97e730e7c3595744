package org.nunatak.storage.compaction;

import java.util.Collection;
import org.nunatak.runtime.DiskAccount;
import org.nunatak.runtime.WorkClass;
import org.nunatak.storage.state.SegmentIndex;
import org.nunatak.storage.state.Slice;

/**
 * The slices of one index order to merge.
 *
 * @param inputs an index that holds only those slices
 * @param isMajor whether they are all the current slices of their partitions
 * @param priority below 1 for an optional job; otherwise at least the depth of its deepest
 *     partition
 */
public record CompactionJob(SegmentIndex inputs, boolean isMajor, double priority) {
  private static final double REQUIRED_PRIORITY = 1;
  private static final double OVERDUE_PRIORITY = 8;

  /** Only a merge that drops versions frees space, so no other takes that of the deletions. */
  static DiskAccount.Floor getDiskFloor(Collection<Slice> slices) {
    return slices.stream()
            .map(Slice::getSegment)
            .anyMatch(segment -> segment.getRetractionCount() + segment.getShadowedRowCount() > 0)
        ? DiskAccount.Floor.COMPACTION
        : DiskAccount.Floor.GROWTH;
  }

  WorkClass getWorkClass() {
    if (priority >= OVERDUE_PRIORITY) {
      return WorkClass.OVERDUE_COMPACTION;
    }
    return isRequired() ? WorkClass.COMPACTION : WorkClass.OPTIONAL_COMPACTION;
  }

  boolean isRequired() {
    return priority >= REQUIRED_PRIORITY;
  }
}
