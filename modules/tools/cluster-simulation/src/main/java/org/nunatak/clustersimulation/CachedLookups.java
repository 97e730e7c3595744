package org.nunatak.clustersimulation;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.List;
import org.nunatak.gateway.cache.RowCache;
import org.nunatak.gateway.read.RangeReader;
import org.nunatak.protocol.Span;
import org.nunatak.runtime.Empty;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.Key;

/** Looks up nodes through a node's {@link RowCache} as queries do, and checks each hit. */
record CachedLookups(RunContext context, Checkers checkers, TermGenerator vocabulary) {
  private static final int QUADS_PER_READ = 3;

  /** Looks up both ends of a few quads. Misses are filled in the background. */
  void lookUpNodes(Session session, long snapshot) {
    RowCache cache = session.getNode().getGateway().getReadCopies().getRowCache();
    if (cache == null) {
      return;
    }
    for (Key quad : vocabulary.pickKnownQuads(QUADS_PER_READ)) {
      long[] ids = quad.toArray();
      lookUpNode(session, cache, IndexOrder.SPO, ids[0], ids[1], snapshot);
      lookUpNode(session, cache, IndexOrder.POS, ids[2], ids[1], snapshot);
    }
  }

  private void lookUpNode(
      Session session, RowCache cache, IndexOrder order, long node, long predicate, long snapshot) {
    Span span = RowCache.createSpan(order, node, predicate);
    long[] rows = cache.findRows(order, node, predicate, snapshot);
    if (rows == null) {
      session
          .getScan()
          .read(snapshot, List.of(span), _ -> Empty.INSTANCE, Readers.TIMEOUT)
          .thenAccept(parts -> cache.addRows(order, node, predicate, snapshot, collectRows(parts)));
      return;
    }
    long[] prefix = span.getStart().toArray();
    LongArrayList keys = new LongArrayList();
    for (int offset = 0; offset < rows.length; offset += RowCache.ROW_WIDTH) {
      keys.addAll(LongArrayList.of(prefix[0], prefix[1], rows[offset], rows[offset + 1]));
    }
    context.recorder().countEvent("row cache hit");
    checkers
        .snapshotContents()
        .checkKeys("a row cache hit on " + session, snapshot, List.of(span), keys.toLongArray());
  }

  private static long[] collectRows(List<RangeReader.Part<long[]>> parts) {
    return parts.stream()
        .flatMap(part -> Quads.toKeys(part.response()).stream())
        .sorted()
        .flatMapToLong(
            key -> Arrays.stream(key.toArray()).skip(IndexOrder.COLUMN_COUNT - RowCache.ROW_WIDTH))
        .toArray();
  }
}
