package org.nunatak.query.rowterms;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;
import org.nunatak.protocol.Keyspace;
import org.nunatak.protocol.Span;
import org.nunatak.protocol.SpanSet;
import org.nunatak.storage.key.Key;

/** The disjoint {@link Extent}s of a node. One thread changes them, and any thread reads. */
final class ExtentTable {
  private final PageFile file;
  private final NavigableMap<Key, Extent> extentsByStart = new ConcurrentSkipListMap<>();
  private SpanSet coveredSpans = SpanSet.EMPTY;

  ExtentTable(PageFile file) {
    this.file = file;
  }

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

  /** Adds {@code extent}, which overlaps no other or is a prefix of one. */
  void addExtent(Extent extent) {
    Key end = extent.interval().end();
    Extent replaced = extentsByStart.get(extent.interval().start());
    boolean hasRemainder = replaced != null && replaced.interval().contains(end);
    if (replaced != null && hasRemainder) {
      extentsByStart.put(end, replaced.createRemainder(end));
    }
    extentsByStart.put(extent.interval().start(), extent);
    if (replaced != null && !hasRemainder) {
      file.freePages(replaced.pageNumbers());
    }
    coveredSpans = coveredSpans.add(List.of(new Span(Keyspace.SPO, extent.interval())));
  }

  void removeExtent(Extent extent) {
    extentsByStart.remove(extent.interval().start());
    file.freePages(extent.pageNumbers());
    coveredSpans =
        coveredSpans.subtract(SpanSet.of(List.of(new Span(Keyspace.SPO, extent.interval()))));
  }
}
