package org.nunatak.storage;

import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/** The files and memtables of a store at one time. It keeps its files until its last release. */
final class StoreState {
  private final List<OrderState> orders;
  private final long collectedTimestamp;
  private final AtomicInteger referenceCount = new AtomicInteger(1);

  /**
   * Creates a state to which the caller owns one reference.
   *
   * @param orders the state of each {@link IndexOrder}, by ordinal
   * @param collectedTimestamp the oldest snapshot that can still be read
   */
  StoreState(List<OrderState> orders, long collectedTimestamp) {
    this.orders = List.copyOf(orders);
    this.collectedTimestamp = collectedTimestamp;
    forEachFile(SegmentFile::retain);
  }

  List<OrderState> getOrders() {
    return orders;
  }

  OrderState getOrder(IndexOrder order) {
    return orders.get(order.ordinal());
  }

  long getCollectedTimestamp() {
    return collectedTimestamp;
  }

  void forEachFile(Consumer<SegmentFile> action) {
    orders.forEach(order -> order.index().forEachFile(action));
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
