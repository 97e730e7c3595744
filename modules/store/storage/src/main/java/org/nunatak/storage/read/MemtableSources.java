package org.nunatak.storage.read;

import org.jspecify.annotations.Nullable;
import org.nunatak.storage.memtable.MemtableReference;
import org.nunatak.storage.row.KeyRange;
import org.nunatak.storage.row.VersionFilter;

/** The sources of the runs of one memtable view, created when its filter first admits a range. */
final class MemtableSources {
  private final MemtableReference memtable;
  private final VersionFilter filter;
  private ArraySource @Nullable [] sources;

  /** Whether no seek has gone backward since the sources were last positioned. */
  private boolean isAheadOfSources;

  private boolean isCandidate;

  MemtableSources(MemtableReference memtable, VersionFilter filter) {
    this.memtable = memtable;
    this.filter = filter;
  }

  /** Precedes {@link #addSources} for the same range. */
  void testFilter(KeyRange range) {
    isCandidate = memtable.mayContainPrefix(range.prefixHash);
  }

  /** Adds the sources that have rows in {@code range}; see {@link SegmentSource#seek}. */
  void addSources(KeyRange range, boolean isAhead, SourceHeap heap) {
    isAheadOfSources &= isAhead;
    if (isCandidate) {
      for (ArraySource source : getSources()) {
        if (source.seek(range, isAheadOfSources)) {
          heap.addSource(source);
        }
      }
      isAheadOfSources = true;
    }
  }

  private ArraySource[] getSources() {
    if (sources == null) {
      sources = new ArraySource[memtable.getRunCount()];
      for (int i = 0; i < sources.length; i++) {
        sources[i] = new ArraySource(filter, memtable, i);
      }
    }
    return sources;
  }
}
