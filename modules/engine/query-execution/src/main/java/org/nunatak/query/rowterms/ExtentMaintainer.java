package org.nunatak.query.rowterms;

import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nunatak.gateway.Gateway;
import org.nunatak.gateway.dictionary.RowTerms;
import org.nunatak.gateway.snapshot.Snapshot;
import org.nunatak.lexicon.TermCompressor;
import org.nunatak.protocol.Futures;
import org.nunatak.protocol.Keyspace;
import org.nunatak.protocol.RangeMap;
import org.nunatak.protocol.Span;
import org.nunatak.protocol.SpanSet;
import org.nunatak.replica.LocalRead;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.memory.MemoryAccount;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.Key;
import org.nunatak.storage.key.KeyInterval;

/**
 * Keeps extents for all SPO keys that the node serves, while queries ask for terms. It starts where
 * they read. Used by one thread.
 */
final class ExtentMaintainer {
  private static final int CHECKED_EXTENTS_PER_STEP = 64;
  private static final int MIN_ROW_LIMIT = 1 << 13;

  /** A fetch calls every replica group, so that small ones would consist of messages. */
  private static final int MAX_ROW_LIMIT = 1 << 17;

  private static final int HEAP_DIVISOR = 64;
  private static final long BUILD_BYTES_PER_ROW = 512;
  private static final int FETCHED_BYTES_PER_ROW = 64;

  private final Gateway gateway;
  private final PageFile file;
  private final ExtentTable extents;
  private final TermDemand demand;
  private final ExtentBuilder builder;
  private final MemoryAccount memory;
  private final int rowLimit;
  private Key nextCheckedKey = Key.MIN;

  ExtentMaintainer(
      Gateway gateway,
      PageFile file,
      ExtentTable extents,
      TermCompressor compressor,
      TermDemand demand,
      MemoryAccount memory,
      Deadline lifetime) {
    this.gateway = gateway;
    this.file = file;
    this.extents = extents;
    this.demand = demand;
    this.memory = memory;
    rowLimit =
        Math.clamp(
            gateway.getMemory().getHeapBytes() / HEAP_DIVISOR / BUILD_BYTES_PER_ROW,
            MIN_ROW_LIMIT,
            MAX_ROW_LIMIT);
    RowTerms terms = gateway.getTermResolver().getRowTerms();
    builder =
        new ExtentBuilder(
            file,
            compressor,
            ids ->
                Futures.await(terms.fetchTerms(ids, FETCHED_BYTES_PER_ROW * rowLimit), lifetime));
  }

  /** Builds one extent that is missing or stale, and returns whether it has found one. */
  boolean buildNextExtent() throws IOException {
    try (Snapshot snapshot = Futures.await(gateway.openPeerSnapshot(gateway.getKnownTimestamp()))) {
      LocalRead read = snapshot.getLocalRead();
      KeyInterval gap = findGap(read.getServedSpans());
      KeyInterval interval = gap != null ? gap : findStaleInterval(read);
      if (interval == null) {
        return false;
      }
      memory.forceSetBytes(getIndexBytes() + BUILD_BYTES_PER_ROW * rowLimit);
      // An extent may double before it is split, so that growth leaves no tiny remainders.
      boolean isKeptWhole =
          gap == null && read.getView().estimateRowCount(IndexOrder.SPO, interval) < 2L * rowLimit;
      extents.addExtent(
          builder.buildExtent(
              read,
              interval,
              isKeptWhole ? 2 * rowLimit : rowLimit,
              extents.findExtent(interval.start())));
      return true;
    } finally {
      memory.forceSetBytes(getIndexBytes());
    }
  }

  private long getIndexBytes() {
    return (long) Extent.HEAP_BYTES_PER_PAGE * file.getUsedPageCount();
  }

  private @Nullable KeyInterval findGap(SpanSet served) {
    SpanSet gaps = served.subtract(extents.getCoveredSpans());
    for (Key key = demand.pollUncoveredKey(); key != null; key = demand.pollUncoveredKey()) {
      if (gaps.contains(Keyspace.SPO, key)) {
        return gaps.intersect(Span.of(Keyspace.SPO, new Key(key.first(), 0, 0, 0), Key.MAX))
            .getFirst()
            .interval();
      }
    }
    List<Span> spans = gaps.intersect(Span.ofAll(Keyspace.SPO));
    return spans.isEmpty() ? null : spans.getFirst().interval();
  }

  /** Checks the next few extents, and removes those whose first key has moved to other nodes. */
  private @Nullable KeyInterval findStaleInterval(LocalRead read) {
    List<Extent> checked = extents.listExtents(nextCheckedKey, CHECKED_EXTENTS_PER_STEP);
    RangeMap rangeMap = gateway.getClusterState().getRangeMap();
    for (Extent extent : checked) {
      Key start = extent.interval().start();
      nextCheckedKey = start.getSuccessor();
      if (!rangeMap.findRange(Keyspace.SPO, start).isStoredOn(gateway.getNodeId())) {
        extents.removeExtent(extent);
      } else if (read.getServedSpans().contains(Keyspace.SPO, start)
          && extent.isStale(read.getView().estimateRowCount(IndexOrder.SPO, extent.interval()))) {
        return read.getServedSpans()
            .intersect(new Span(Keyspace.SPO, extent.interval()))
            .getFirst()
            .interval();
      }
    }
    if (checked.size() < CHECKED_EXTENTS_PER_STEP) {
      nextCheckedKey = Key.MIN;
    }
    return null;
  }
}
