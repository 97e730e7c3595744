package org.nunatak.query.access;

import java.util.List;
import org.nunatak.gateway.snapshot.PreviewSnapshot;
import org.nunatak.protocol.RangeMap;
import org.nunatak.runtime.Deadline;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.Key;
import org.nunatak.storage.key.KeyInterval;

/**
 * The statements of a {@link PreviewSnapshot}. It reads pages only, since no other read of a
 * replica includes the held load.
 */
public final class PreviewSource implements StatementSource {
  private final StatementSource base;

  public PreviewSource(
      SpanOperations operations, PreviewSnapshot preview, RangeMap rangeMap, Deadline deadline) {
    base =
        preview.read().getServedSpans().isComplete()
            ? new LocalSource(preview.read())
            : new ClusterSource(
                operations.selectPreview(preview.loadId()),
                preview.read(),
                null,
                null,
                rangeMap,
                deadline);
  }

  @Override
  public boolean isLocal() {
    return base.isLocal();
  }

  @Override
  public RowReader openReader(IndexOrder order) {
    return base.openReader(order);
  }

  @Override
  public long[] estimateRowCounts(IndexOrder order, Prefixes prefixes) {
    return base.estimateRowCounts(order, prefixes);
  }

  @Override
  public long estimateRowCount(IndexOrder order, List<KeyInterval> intervals) {
    return base.estimateRowCount(order, intervals);
  }

  @Override
  public long estimateObjectCount(long predicate) {
    return base.estimateObjectCount(predicate);
  }

  @Override
  public List<Key> sampleKeys(IndexOrder order, List<KeyInterval> intervals, int count) {
    return base.sampleKeys(order, intervals, count);
  }
}
