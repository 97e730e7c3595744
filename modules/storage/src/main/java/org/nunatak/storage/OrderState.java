package org.nunatak.storage;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The versions of one index order. Only the active memtable changes.
 *
 * @param frozen the memtable that a checkpoint is flushing
 */
record OrderState(SegmentIndex index, MemtableView active, @Nullable MemtableView frozen) {
  OrderState withIndex(SegmentIndex newIndex) {
    return new OrderState(newIndex, active, frozen);
  }

  /** Returns immutable views of the non-empty memtables. */
  List<MemtableView> captureMemtables() {
    MemtableView current = active.refresh();
    if (frozen == null) {
      return current.isEmpty() ? List.of() : List.of(current);
    }
    return current.isEmpty() ? List.of(frozen) : List.of(current, frozen);
  }

  /** Returns the timestamp up to which all versions are in segments. */
  long getFlushedTimestamp() {
    long frozenTimestamp = frozen == null ? Long.MAX_VALUE : frozen.memtable().getMinTimestamp();
    return Math.min(active.memtable().getMinTimestamp(), frozenTimestamp) - 1;
  }
}
