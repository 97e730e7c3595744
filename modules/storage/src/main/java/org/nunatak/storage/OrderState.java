package org.nunatak.storage;

import java.util.List;

/**
 * The versions of one index order. Only the active memtable changes.
 *
 * @param frozen the memtable that a checkpoint is flushing, or else an empty one
 */
record OrderState(SegmentIndex index, Memtable active, MemtableView frozen) {
  OrderState withIndex(SegmentIndex newIndex) {
    return new OrderState(newIndex, active, frozen);
  }

  /** Returns views of the non-empty memtables. */
  List<MemtableView> captureMemtables() {
    MemtableView current = active.getView();
    if (frozen.isEmpty()) {
      return current.isEmpty() ? List.of() : List.of(current);
    }
    return current.isEmpty() ? List.of(frozen) : List.of(current, frozen);
  }

  /** Returns the timestamp up to which all versions are in segments. */
  long getFlushedTimestamp() {
    return Math.min(active.getView().minTimestamp(), frozen.minTimestamp()) - 1;
  }
}
