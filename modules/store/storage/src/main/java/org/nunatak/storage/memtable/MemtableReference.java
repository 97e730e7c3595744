package org.nunatak.storage.memtable;

import static java.util.Objects.requireNonNull;

import java.nio.LongBuffer;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nunatak.storage.row.MemtableRun;

/** A reader's only path to a memtable view, so that a {@code MemtableSpiller} can replace it. */
public final class MemtableReference {
  private volatile @Nullable MemtableView view;

  /** Published by the write that clears {@link #view}. */
  private List<MemtableRun> spilledRuns = List.of();

  public MemtableReference(MemtableView view) {
    this.view = view;
  }

  /** Requires that the memtable is not spilled. */
  public MemtableView getView() {
    return requireNonNull(view);
  }

  public boolean mayContainPrefix(long prefixHash) {
    MemtableView current = view;
    return current == null || current.mayContainPrefix(prefixHash);
  }

  public int getRunCount() {
    MemtableView current = view;
    return current == null ? spilledRuns.size() : current.runs().length;
  }

  public MemtableRun getRun(int index) {
    MemtableView current = view;
    return current == null
        ? spilledRuns.get(index)
        : new MemtableRun.HeapRun(current.runs()[index]);
  }

  /** Replaces each run by one that is not on the heap. */
  public void replaceRuns(Function<LongBuffer, MemtableRun> findCopy) {
    spilledRuns = Stream.of(getView().runs()).map(findCopy).toList();
    view = null;
  }
}
