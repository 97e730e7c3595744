package org.nunatak.query.rowterms;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nunatak.gateway.Gateway;
import org.nunatak.gateway.dictionary.RowTerms;
import org.nunatak.gateway.snapshot.Snapshot;
import org.nunatak.protocol.Futures;
import org.nunatak.protocol.Keyspace;
import org.nunatak.protocol.RangeMap;
import org.nunatak.protocol.Span;
import org.nunatak.protocol.SpanSet;
import org.nunatak.replica.LocalRead;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.DerivedSpace;
import org.nunatak.runtime.memory.MemoryAccount;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.Key;
import org.nunatak.storage.key.KeyInterval;

/**
 * Builds extents where replies have lacked terms, and evicts those that exceed the disk budget.
 * Used by one thread.
 */
final class ExtentMaintainer {
  private static final int CHECKED_EXTENTS_PER_STEP = 64;
  private static final int MIN_ROW_LIMIT = 1 << 13;

  /** A fetch calls every replica group, so that small ones would consist of messages. */
  private static final int MAX_ROW_LIMIT = 1 << 17;

  private static final int HEAP_DIVISOR = 64;
  private static final long BUILD_BYTES_PER_ROW = 512;
  private static final int FETCHED_BYTES_PER_ROW = 64;

  /** Each reply that lacks terms pays for this many bytes, about a fifth of its own extra cost. */
  private static final int BYTES_PER_MISS = 2048;

  /** The most bytes that are built ahead of such payments. */
  private static final long MAX_CREDIT_BYTES = 16 << 20;

  /** The charge for scanning a row, whether or not it has a term to store. */
  private static final int BYTES_PER_SCANNED_ROW = 1;

  /**
   * With a full budget, an extent is replaced only if it was not read during this many misses. A
   * miss says little about the demand for its extent, of which a large node lacks thousands.
   */
  private static final long REPLACEMENT_MISS_COUNT = 1 << 16;

  /** Building stops this share below the budget, so that its small changes evict nothing. */
  private static final int BUDGET_MARGIN_DIVISOR = 8;

  private final Gateway gateway;
  private final Path directory;
  private final DerivedSpace space;
  private final ExtentTable extents;
  private final TermDemand demand;
  private final ExtentBuilder builder;
  private final MemoryAccount memory;
  private final int rowLimit;
  private Key nextCheckedKey = Key.MIN;
  private long creditedMissCount;
  private long creditBytes = MAX_CREDIT_BYTES;

  ExtentMaintainer(
      Gateway gateway,
      Path directory,
      DerivedSpace space,
      ExtentTable extents,
      TermDemand demand,
      MemoryAccount memory,
      Deadline lifetime) {
    this.gateway = gateway;
    this.directory = directory;
    this.space = space;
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
            directory,
            ids ->
                Futures.await(terms.fetchTerms(ids, FETCHED_BYTES_PER_ROW * rowLimit), lifetime));
  }

  /** Removes the extents that exceed the budget, and some of those whose keys have moved away. */
  void removeExtents() {
    if (extents.getDiskBytes() > 0) {
      extents.evictExtents(computeBudgetBytes());
    }
    List<Extent> checked = extents.listExtents(nextCheckedKey, CHECKED_EXTENTS_PER_STEP);
    nextCheckedKey = Key.MIN;
    for (Extent extent : checked) {
      Key start = extent.interval().start();
      nextCheckedKey = start.getSuccessor();
      RangeMap rangeMap = gateway.getClusterState().getRangeMap();
      if (!rangeMap.findRange(Keyspace.SPO, start).isStoredOn(gateway.getNodeId())) {
        extents.removeExtent(extent);
      }
    }
    memory.forceSetBytes(extents.getHeapBytes());
  }

  private long computeBudgetBytes() {
    return space.updateLimit(DerivedSpace.Kind.ROW_TERMS, extents.getDiskBytes());
  }

  /** Builds one extent that is missing or stale, and returns whether it has found one. */
  boolean buildNextExtent() throws IOException {
    long missCount = demand.getMissCount();
    creditBytes =
        Math.min(MAX_CREDIT_BYTES, creditBytes + BYTES_PER_MISS * (missCount - creditedMissCount));
    creditedMissCount = missCount;
    if (creditBytes <= 0 || !demand.hasMissedKey()) {
      return false;
    }
    Files.createDirectories(directory);
    long budgetBytes = computeBudgetBytes();
    if (budgetBytes <= 0) {
      return false;
    }
    boolean isFull = extents.isFull(budgetBytes - budgetBytes / BUDGET_MARGIN_DIVISOR);
    try (Snapshot snapshot = Futures.await(gateway.openPeerSnapshot(gateway.getKnownTimestamp()))) {
      LocalRead read = snapshot.getLocalRead();
      TermColumns columns = demand.selectColumns();
      KeyInterval interval =
          findMissedInterval(
              read,
              columns,
              !isFull || extents.hasExtentUnreadSince(missCount - REPLACEMENT_MISS_COUNT));
      if (interval == null) {
        return false;
      }
      Extent previous = extents.findExtent(interval.start());
      if (previous == null && isFull) {
        extents.evictExtents(extents.getDiskBytes() - 1);
      }
      memory.forceSetBytes(extents.getHeapBytes() + BUILD_BYTES_PER_ROW * rowLimit);
      // An extent may double before it is split, so that growth leaves no tiny remainders.
      long rowCount = read.getView().estimateRowCount(IndexOrder.SPO, interval);
      boolean isKeptWhole = rowCount < 2L * rowLimit;
      creditBytes -= BYTES_PER_SCANNED_ROW * (isKeptWhole ? rowCount : rowLimit);
      Extent extent =
          builder.buildExtent(
              read, interval, columns, isKeptWhole ? 2 * rowLimit : rowLimit, previous);
      creditBytes -= extent.getDiskBytes();
      extent.lastReadTick().set(missCount);
      extents.addExtent(extent);
      return true;
    } finally {
      memory.forceSetBytes(extents.getHeapBytes());
    }
  }

  /** Returns the keys of a stale extent or of a gap that a reply has read. */
  private @Nullable KeyInterval findMissedInterval(
      LocalRead read, TermColumns columns, boolean includesGaps) {
    SpanSet served = read.getServedSpans();
    List<Span> gaps =
        includesGaps
            ? served.subtract(extents.getCoveredSpans()).intersect(Span.ofAll(Keyspace.SPO))
            : List.of();
    for (Key key = demand.pollMissedKey(); key != null; key = demand.pollMissedKey()) {
      if (!columns.containsSubject(key) && !columns.containsObject(key)) {
        continue;
      }
      Extent extent = extents.findExtent(key);
      if (extent != null
          && served.contains(Keyspace.SPO, extent.interval().start())
          && (columns.addsColumn(extent.columns(), key)
              || extent.isStale(
                  read.getView().estimateRowCount(IndexOrder.SPO, extent.interval())))) {
        return served.intersect(new Span(Keyspace.SPO, extent.interval())).getFirst().interval();
      }
      for (Span gap : gaps) {
        if (gap.interval().contains(key)) {
          return selectSuffix(read, gap.interval(), key);
        }
      }
    }
    return null;
  }

  /** Starts at the subject of {@code key}, unless that would leave a small gap before it. */
  private KeyInterval selectSuffix(LocalRead read, KeyInterval gap, Key key) {
    Key start = new Key(key.first(), 0, 0, 0);
    return start.compareTo(gap.start()) > 0
            && read.getView().estimateRowCount(IndexOrder.SPO, new KeyInterval(gap.start(), start))
                > rowLimit / 2
        ? new KeyInterval(start, gap.end())
        : gap;
  }
}
