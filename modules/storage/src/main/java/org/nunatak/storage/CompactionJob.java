package org.nunatak.storage;

/**
 * The slices of one index order to merge.
 *
 * @param inputs an index that holds only those slices
 * @param isMajor whether they are all the current slices of their partitions
 * @param priority greater is more urgent; below {@link #REQUIRED_PRIORITY} the job is optional
 */
record CompactionJob(SegmentIndex inputs, boolean isMajor, double priority) {
  static final double REQUIRED_PRIORITY = 1;

  boolean isRequired() {
    return priority >= REQUIRED_PRIORITY;
  }
}
