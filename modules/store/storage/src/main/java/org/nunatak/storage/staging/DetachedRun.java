package org.nunatak.storage.staging;

import java.util.List;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.state.Slice;

/** Rows of a load in files that no view sees until {@code StatementStore.publishRuns}. */
public final class DetachedRun implements AutoCloseable {
  public final IndexOrder order;

  public final List<Slice> slices;

  public DetachedRun(IndexOrder order, List<Slice> slices) {
    this.order = order;
    this.slices = slices;
  }

  /** Deletes the files, unless they were published. Call it once. */
  @Override
  public void close() {
    slices.forEach(slice -> slice.file().release());
  }
}
