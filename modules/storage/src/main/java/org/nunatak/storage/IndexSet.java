package org.nunatak.storage;

import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/** The segment indexes of all orders at one time. It keeps their files until its last release. */
final class IndexSet {
  private final List<SegmentIndex> indexes;
  private final long collectedTimestamp;
  private final AtomicInteger referenceCount = new AtomicInteger(1);

  /**
   * Creates a set to which the caller owns one reference.
   *
   * @param indexes the index of each {@link IndexOrder}, by ordinal
   * @param collectedTimestamp the oldest snapshot that can still be read
   */
  IndexSet(List<SegmentIndex> indexes, long collectedTimestamp) {
    this.indexes = List.copyOf(indexes);
    this.collectedTimestamp = collectedTimestamp;
    forEachFile(SegmentFile::retain);
  }

  List<SegmentIndex> getIndexes() {
    return indexes;
  }

  SegmentIndex getIndex(IndexOrder order) {
    return indexes.get(order.ordinal());
  }

  long getCollectedTimestamp() {
    return collectedTimestamp;
  }

  void forEachFile(Consumer<SegmentFile> action) {
    indexes.forEach(index -> index.forEachFile(action));
  }

  /** Adds a reference, or returns false if the last one is already released. */
  boolean tryRetain() {
    return referenceCount.getAndUpdate(count -> count == 0 ? 0 : count + 1) > 0;
  }

  void release() {
    if (referenceCount.decrementAndGet() == 0) {
      forEachFile(SegmentFile::release);
    }
  }
}
