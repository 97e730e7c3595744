package org.nunatak.storage;

import java.util.List;

/** Rows of a load in files that no view sees until {@link StatementStore#publishRuns}. */
public final class DetachedRun implements AutoCloseable {
  final IndexOrder order;

  final List<Slice> slices;

  DetachedRun(IndexOrder order, List<Slice> slices) {
    this.order = order;
    this.slices = slices;
  }

  /** Deletes the files, unless they were published. Call it once. */
  @Override
  public void close() {
    slices.forEach(slice -> slice.file().release());
  }
}
