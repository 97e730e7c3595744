package org.nunatak.query.rowterms;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;
import org.nunatak.protocol.Keyspace;
import org.nunatak.protocol.Span;
import org.nunatak.protocol.SpanSet;
import org.nunatak.storage.key.Key;

/** The disjoint {@link Extent}s of a node. One thread changes them, and any thread reads. */
final class ExtentTable {
  /** Each extent is one of the process's memory mappings. */
  private static final int MAX_EXTENT_COUNT = 1 << 13;

  private final NavigableMap<Key, Extent> extentsByStart = new ConcurrentSkipListMap<>();
  private SpanSet coveredSpans = SpanSet.EMPTY;

  private long diskBytes;
  private long heapBytes;

  @Nullable Extent findExtent(Key key) {
    Map.Entry<Key, Extent> entry = extentsByStart.floorEntry(key);
    return entry != null && entry.getValue().interval().contains(key) ? entry.getValue() : null;
  }

  /** Returns up to {@code limit} extents that start at or after {@code start}. */
  List<Extent> listExtents(Key start, int limit) {
    return ImmutableList.copyOf(Iterables.limit(extentsByStart.tailMap(start).values(), limit));
  }

  SpanSet getCoveredSpans() {
    return coveredSpans;
  }

  long getDiskBytes() {
    return diskBytes;
  }

  long getHeapBytes() {
    return heapBytes;
  }

  boolean isFull(long limitBytes) {
    return diskBytes >= limitBytes || extentsByStart.size() >= MAX_EXTENT_COUNT;
  }

  /** Adds {@code extent}, which overlaps no other, or is a prefix of one that it replaces. */
  void addExtent(Extent extent) {
    Extent replaced = extentsByStart.put(extent.interval().start(), extent);
    if (replaced != null) {
      releaseExtent(replaced);
    }
    diskBytes += extent.getDiskBytes();
    heapBytes += extent.getHeapBytes();
    coveredSpans = coveredSpans.add(List.of(new Span(Keyspace.SPO, extent.interval())));
  }

  /** Removes the least recently read extents until {@code limitBytes} remain at most. */
  void evictExtents(long limitBytes) {
    if (diskBytes <= limitBytes) {
      return;
    }
    // Readers change the order meanwhile.
    Queue<Map.Entry<Extent, Long>> victims = new PriorityQueue<>(Map.Entry.comparingByValue());
    extentsByStart
        .values()
        .forEach(extent -> victims.add(Map.entry(extent, extent.lastReadTick().get())));
    while (diskBytes > limitBytes && !victims.isEmpty()) {
      removeExtent(victims.remove().getKey());
    }
  }

  boolean hasExtentUnreadSince(long tick) {
    return extentsByStart.values().stream().anyMatch(extent -> extent.lastReadTick().get() < tick);
  }

  void removeExtent(Extent extent) {
    extentsByStart.remove(extent.interval().start());
    releaseExtent(extent);
  }

  private void releaseExtent(Extent extent) {
    extent.file().close();
    diskBytes -= extent.getDiskBytes();
    heapBytes -= extent.getHeapBytes();
    coveredSpans =
        coveredSpans.subtract(SpanSet.of(List.of(new Span(Keyspace.SPO, extent.interval()))));
  }
}
