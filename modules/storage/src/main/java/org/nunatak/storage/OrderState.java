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

  /** Returns views of the non-empty memtables, which a {@link MemtableSpiller} may replace. */
  List<MemtableReference> captureMemtables() {
    MemtableView current = active.getView();
    if (current.isEmpty()) {
      return frozen.isEmpty() ? List.of() : List.of(new MemtableReference(frozen));
    }
    return frozen.isEmpty()
        ? List.of(new MemtableReference(current))
        : List.of(new MemtableReference(current), new MemtableReference(frozen));
  }

  /** Returns the timestamp up to which all versions are in segments. */
  long getFlushedTimestamp() {
    return Math.min(active.getView().minTimestamp(), frozen.minTimestamp()) - 1;
  }
}
