package org.nunatak.storage.read;

import java.util.Arrays;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.nunatak.storage.key.Key;
import org.nunatak.storage.key.KeyInterval;
import org.nunatak.storage.memtable.MemtableReference;
import org.nunatak.storage.row.KeyRange;
import org.nunatak.storage.row.Rows;
import org.nunatak.storage.row.VersionFilter;
import org.nunatak.storage.state.HistorySlice;
import org.nunatak.storage.state.SegmentIndex;
import org.nunatak.storage.state.Slice;

/**
 * Finds the sources that hold the versions of a key range, one partition at a time, and adds them
 * to a heap. Sources are reused, so a seek does not allocate once they exist.
 */
public final class SourceSelector {
  private final SourceHeap heap = new SourceHeap();
  private final SegmentIndex index;
  private final VersionFilter filter;
  private final long[] boundaries;
  private final MemtableSources[] memtableSources;
  private final List<HistorySlice> history;
  private final @Nullable SegmentSource[] historySources;
  private Slice[] slices = {};

  /** The source of each slice, created when its filter first admits a range. */
  private @Nullable SegmentSource[] sliceSources = {};

  /** Whether each source is on its slice, and no seek has gone backward since it was positioned. */
  private boolean[] isAheadOfSource = {};

  /** Whether the filter of each slice admits the current range. */
  private boolean[] isCandidate = {};

  /** The part of the requested range that is in the current partition. */
  private final KeyRange range = new KeyRange();

  private final long[] end = new long[Rows.KEY_WIDTH];
  private int partitionIndex = -1;
  private boolean hasNextPartition;

  /** Creates a selector over {@code index} and non-empty {@code memtables}. */
  public SourceSelector(
      SegmentIndex index, List<MemtableReference> memtables, VersionFilter filter) {
    this.index = index;
    this.filter = filter;
    boundaries = index.getBoundaries();
    memtableSources = new MemtableSources[memtables.size()];
    for (int i = 0; i < memtableSources.length; i++) {
      memtableSources[i] = new MemtableSources(memtables.get(i), filter);
    }
    history = selectHistory(index.getHistory(), filter);
    historySources = new SegmentSource[history.size()];
  }

  SourceHeap getHeap() {
    return heap;
  }

  /** Replaces the heap's contents by the sources of [start, end) in its first partition. */
  void seek(long[] start, long[] newEnd) {
    boolean isAhead = Rows.compareKeys(start, 0, range.start, 0) >= 0;
    if (partitionIndex < 0
        || Rows.compareKeys(start, 0, boundaries, (partitionIndex + 1) * Rows.KEY_WIDTH) >= 0
        || (!isAhead
            && Rows.compareKeys(start, 0, boundaries, partitionIndex * Rows.KEY_WIDTH) < 0)) {
      selectPartition(index.findPartition(start));
    }
    Rows.copyKey(newEnd, 0, end, 0);
    addSources(start, 0, isAhead);
  }

  /** Replaces the heap's contents by the sources of the next partition, or returns false. */
  boolean advancePartition() {
    if (!hasNextPartition) {
      return false;
    }
    selectPartition(partitionIndex + 1);
    addSources(boundaries, partitionIndex * Rows.KEY_WIDTH, true);
    return true;
  }

  /** Opens a cursor over the versions in {@code interval}, which takes over this selector. */
  public VersionCursor openVersionCursor(KeyInterval interval) {
    seek(interval.start().toArray(), interval.end().toArray());
    heap.buildHeap();
    return new VersionCursor(heap, this::advancePartition);
  }

  /** Returns the code of the newest selected version of {@code key}, or -1 if there is none. */
  public long findNewestVersion(long[] key) {
    Rows.copyKey(key, 0, end, 0);
    end[Rows.KEY_WIDTH - 1]++;
    seek(key, end);
    heap.buildHeap();
    return heap.getSize() == 0 ? -1 : heap.getFirst().getVersion();
  }

  /**
   * Passes the selected versions of {@code key} to {@code action}, newest first, with duplicates.
   */
  public void forEachVersion(long[] key, LongConsumer action) {
    for (findNewestVersion(key); heap.getSize() > 0; heap.skipRow()) {
      action.accept(heap.getFirst().getVersion());
    }
  }

  /** Returns a prefetcher if the page cache is missing data, or else null. */
  @Nullable BlockPrefetcher createPrefetcher() {
    return index.isCacheCold() ? new BlockPrefetcher(index) : null;
  }

  private void selectPartition(int newPartitionIndex) {
    partitionIndex = newPartitionIndex;
    slices = index.getSlices(newPartitionIndex);
    if (sliceSources.length < slices.length) {
      sliceSources = Arrays.copyOf(sliceSources, slices.length);
      isAheadOfSource = new boolean[slices.length];
      isCandidate = new boolean[slices.length];
    }
    Arrays.fill(isAheadOfSource, false);
  }

  private void addSliceSource(int sliceIndex) {
    Slice slice = slices[sliceIndex];
    SegmentSource source = sliceSources[sliceIndex];
    if (source == null) {
      source = new SegmentSource(filter, slice.getSegment());
      sliceSources[sliceIndex] = source;
    }
    if (!isAheadOfSource[sliceIndex]) {
      isAheadOfSource[sliceIndex] = true;
      source.selectSlice(slice);
    }
    if (source.seek(range, true)) {
      heap.addSource(source);
    }
  }

  private void addSources(long[] startKeys, int startOffset, boolean isAhead) {
    int boundaryOffset = (partitionIndex + 1) * Rows.KEY_WIDTH;
    hasNextPartition =
        Rows.compareKeys(boundaries, boundaryOffset, end, 0) < 0
            && boundaryOffset + Rows.KEY_WIDTH < boundaries.length;
    if (hasNextPartition) {
      range.setBounds(startKeys, startOffset, boundaries, boundaryOffset);
    } else {
      range.setBounds(startKeys, startOffset, end, 0);
    }
    heap.clear();
    // Testing all filters before any search overlaps their cache misses.
    for (MemtableSources sources : memtableSources) {
      sources.testFilter(range);
    }
    for (int i = 0; i < slices.length; i++) {
      isAheadOfSource[i] &= isAhead;
      isCandidate[i] = slices[i].getSegment().mayContainPrefix(range.prefixHash);
    }
    for (int i = 0; i < slices.length; i++) {
      if (isCandidate[i]) {
        addSliceSource(i);
      }
    }
    for (MemtableSources sources : memtableSources) {
      sources.addSources(range, isAhead, heap);
    }
    if (historySources.length > 0) {
      addHistorySources();
    }
  }

  private void addHistorySources() {
    KeyInterval interval = new KeyInterval(Key.of(range.start, 0), Key.of(range.end, 0));
    for (int i = 0; i < historySources.length; i++) {
      Slice slice = history.get(i).slice();
      if (!history.get(i).bounds().overlaps(interval)
          || !slice.getSegment().mayContainPrefix(range.prefixHash)) {
        continue;
      }
      SegmentSource source = historySources[i];
      if (source == null) {
        source = new SegmentSource(filter, slice.getSegment());
        source.selectSlice(slice);
        historySources[i] = source;
      }
      if (source.seek(range, false)) {
        heap.addSource(source);
      }
    }
  }

  private static List<HistorySlice> selectHistory(
      List<HistorySlice> history, VersionFilter filter) {
    // The versions in a history slice are no newer than its obsolete timestamp.
    long timestamp = filter.isNewestOnly() ? filter.throughTimestamp() : filter.afterTimestamp();
    int firstIndex = history.size();
    while (firstIndex > 0 && history.get(firstIndex - 1).obsoleteTimestamp() > timestamp) {
      firstIndex--;
    }
    return firstIndex == history.size()
        ? List.of()
        : history.subList(firstIndex, history.size()).stream()
            .filter(entry ->
                filter.overlapsTimestamps(
                    entry.slice().getMinTimestamp(), entry.slice().getMaxTimestamp()))
            .toList();
  }
}
