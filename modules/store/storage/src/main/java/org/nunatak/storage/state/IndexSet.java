package org.nunatak.storage.state;

import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.nunatak.storage.file.SegmentFile;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.row.Retention;

/** The segment indexes of all orders at one time. It keeps their files until its last release. */
public final class IndexSet {
  private final List<SegmentIndex> indexes;
  private final Retention retention;
  private final AtomicInteger referenceCount = new AtomicInteger(1);

  /**
   * Creates a set to which the caller owns one reference.
   *
   * @param indexes the index of each {@link IndexOrder}, by ordinal
   * @param retention the snapshots that can still be read
   */
  public IndexSet(List<SegmentIndex> indexes, Retention retention) {
    this.indexes = List.copyOf(indexes);
    this.retention = retention;
    forEachFile(SegmentFile::retain);
  }

  public List<SegmentIndex> getIndexes() {
    return indexes;
  }

  public SegmentIndex getIndex(IndexOrder order) {
    return indexes.get(order.ordinal());
  }

  public Retention getRetention() {
    return retention;
  }

  public void forEachFile(Consumer<SegmentFile> action) {
    indexes.forEach(index -> index.forEachFile(action));
  }

  /** Adds a reference, or returns false if the last one is already released. */
  boolean tryRetain() {
    return referenceCount.getAndUpdate(count -> count == 0 ? 0 : count + 1) > 0;
  }

  public void release() {
    if (referenceCount.decrementAndGet() == 0) {
      forEachFile(SegmentFile::release);
    }
  }
}
