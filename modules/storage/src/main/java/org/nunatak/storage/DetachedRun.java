package org.nunatak.storage;

import java.util.List;

/** Rows of a load in a file that no view sees until {@link StatementStore#publishRuns}. */
public final class DetachedRun implements AutoCloseable {
  final IndexOrder order;

  /** One file, or none if there are no rows. */
  final List<SegmentFile> files;

  DetachedRun(IndexOrder order, List<SegmentFile> files) {
    this.order = order;
    this.files = files;
  }

  /** Deletes the file, unless it was published. Call it once. */
  @Override
  public void close() {
    files.forEach(SegmentFile::release);
  }
}
