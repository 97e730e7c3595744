package org.nunatak.storage.state;

import java.util.List;
import org.nunatak.storage.memtable.Memtable;
import org.nunatak.storage.memtable.MemtableReference;
import org.nunatak.storage.memtable.MemtableView;

/**
 * The versions of one index order. Only the active memtable changes.
 *
 * @param frozen the memtable that a checkpoint is flushing, or else an empty one
 */
public record OrderState(SegmentIndex index, Memtable active, MemtableView frozen) {
  OrderState withIndex(SegmentIndex newIndex) {
    return new OrderState(newIndex, active, frozen);
  }

  /** Returns views of the non-empty memtables, which a {@code MemtableSpiller} may replace. */
  public List<MemtableReference> captureMemtables() {
    MemtableView current = active.getView();
    if (current.isEmpty()) {
      return frozen.isEmpty() ? List.of() : List.of(new MemtableReference(frozen));
    }
    return frozen.isEmpty()
        ? List.of(new MemtableReference(current))
        : List.of(new MemtableReference(current), new MemtableReference(frozen));
  }

  /** Returns the timestamp up to which all versions are in segments. */
  public long getFlushedTimestamp() {
    return Math.min(active.getView().minTimestamp(), frozen.minTimestamp()) - 1;
  }
}
