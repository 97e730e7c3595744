package org.nunatak.storage.compaction;

import org.nunatak.runtime.WorkClass;
import org.nunatak.storage.state.SegmentIndex;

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
