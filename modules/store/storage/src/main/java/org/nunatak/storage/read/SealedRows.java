package org.nunatak.storage.read;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.nunatak.storage.file.SegmentFile;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.state.SegmentIndex;
import org.nunatak.storage.state.Slice;

/**
 * The rows of a sealed load, for one reader. It keeps their files until it is closed. Thread-safe.
 */
public final class SealedRows implements AutoCloseable {
  private final Map<IndexOrder, List<SegmentFile>> runsByOrder;
  private final Map<IndexOrder, SegmentIndex> indexesByOrder = new ConcurrentHashMap<>();

  /** Adds a reference to each file. The files of a run are in key order, and do not overlap. */
  public SealedRows(Function<IndexOrder, List<SegmentFile>> getRun) {
    runsByOrder = Maps.toMap(List.of(IndexOrder.values()), getRun::apply);
    runsByOrder.values().forEach(run -> run.forEach(SegmentFile::retain));
  }

  SegmentIndex getIndex(IndexOrder order) {
    return indexesByOrder.computeIfAbsent(
        order,
        _ -> SegmentIndex.EMPTY.addRun(Slice.ofAll(requireNonNull(runsByOrder.get(order)), 0)));
  }

  @Override
  public void close() {
    runsByOrder.values().forEach(run -> run.forEach(SegmentFile::release));
  }
}
