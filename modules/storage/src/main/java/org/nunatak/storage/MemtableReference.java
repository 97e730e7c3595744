package org.nunatak.storage;

/** A reader's only path to a memtable view, so that a {@link MemtableSpiller} can replace it. */
final class MemtableReference {
  private volatile MemtableView view;

  MemtableReference(MemtableView view) {
    this.view = view;
  }

  MemtableView getView() {
    return view;
  }

  /** Replaces the view by one with the same rows at the same positions. */
  void setView(MemtableView newView) {
    view = newView;
  }
}
