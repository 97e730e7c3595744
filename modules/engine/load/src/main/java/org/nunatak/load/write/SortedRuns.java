package org.nunatak.load.write;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.nunatak.runtime.MappedFile;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.KeyInterval;
import org.nunatak.storage.segment.Segment;

/**
 * The runs that a {@link BulkWriter} had at one moment, mapped into memory until the last reference
 * is closed. Thread-safe.
 */
public final class SortedRuns implements AutoCloseable {
  private final MappedFile file;
  private final Map<IndexOrder, List<RunFile.Extent>> extentsByOrder =
      new EnumMap<>(IndexOrder.class);

  /** Opening a segment verifies its whole index, which costs more than a short merge. */
  private final Map<RunFile.Extent, Segment> segmentsByExtent = new ConcurrentHashMap<>();

  private final AtomicInteger referenceCount = new AtomicInteger(1);

  SortedRuns(MappedFile file, List<RunFile.Run> runs) {
    this.file = file;
    runs.forEach(run ->
        extentsByOrder.computeIfAbsent(run.order(), _ -> new ArrayList<>()).addAll(run.extents()));
  }

  List<RunFile.Extent> listExtents(IndexOrder order) {
    return extentsByOrder.getOrDefault(order, List.of());
  }

  /**
   * Returns the segments that may have keys in {@code interval}. The caller must hold a reference.
   */
  public List<Segment> findSegments(IndexOrder order, KeyInterval interval) {
    return listExtents(order).stream()
        .filter(extent ->
            extent.firstKey().compareTo(interval.end()) < 0
                && extent.lastKey().compareTo(interval.start()) >= 0)
        .map(extent -> segmentsByExtent.computeIfAbsent(extent, this::openSegment))
        .toList();
  }

  private Segment openSegment(RunFile.Extent extent) {
    return new Segment(file.getMemory().asSlice(extent.offset(), extent.length()), "sorted run");
  }

  /** Adds a reference, or returns false if the last one is closed. */
  public boolean tryRetain() {
    return referenceCount.getAndUpdate(count -> count == 0 ? 0 : count + 1) > 0;
  }

  @Override
  public void close() {
    if (referenceCount.decrementAndGet() == 0) {
      file.close();
    }
  }
}
