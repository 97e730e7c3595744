package org.nunatak.storage.file;

/** The destination of new segment files. */
public interface SegmentWriter {
  /**
   * Writes a file named by {@link SegmentNames}. Its name is durable after the next directory sync.
   * The caller owns one reference.
   */
  SegmentFile writeSegment(String label, byte[] data);

  /** Returns whether the cluster version permits compact segments. */
  boolean isCompact();
}
