package org.nunatak.query.planner;

import java.lang.ref.WeakReference;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.nunatak.gateway.read.RoundTrace;
import org.nunatak.query.access.StatementSource;
import org.nunatak.runtime.memory.AccountedCache;
import org.nunatak.runtime.memory.NodeMemory;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.KeyInterval;

/**
 * Recent row counts of key intervals. An old count of data on other nodes is still used while its
 * successor is measured, so that no query waits a round trip for it. Thread-safe.
 */
final class RowCounts {
  private static final long MAX_CACHE_BYTES = 32 << 20;
  private static final long INTERVAL_BYTES = 96;
  private static final long LIFETIME_NANOS = Duration.ofSeconds(5).toNanos();

  /** A count of this size rarely changes its magnitude. */
  private static final long LARGE_ROW_COUNT = 1_000;

  private static final long LARGE_COUNT_LIFETIME_NANOS = Duration.ofMinutes(1).toNanos();

  /** After this time a count is not used at all. */
  private static final long MAX_AGE_NANOS = Duration.ofMinutes(5).toNanos();

  /** The keys in sorted, disjoint intervals. A pattern is cheaper to compare than its interval. */
  interface KeySet {
    IndexOrder order();

    List<KeyInterval> intervals();
  }

  record Intervals(IndexOrder order, List<KeyInterval> intervals) implements KeySet {}

  /** {@code owner} is the only source for which the count is valid, if there is one. */
  private record Entry(
      long rowCount,
      long measuredNanos,
      AtomicLong lastRequestNanos,
      @Nullable WeakReference<StatementSource> owner) {}

  private final AccountedCache<KeySet, Entry> entries;

  RowCounts(NodeMemory memory) {
    entries =
        new AccountedCache<>(
            memory,
            "row counts",
            Math.min(MAX_CACHE_BYTES, memory.getHeapBytes() / 64),
            (keys, _) -> INTERVAL_BYTES * (1 + keys.intervals().size()));
  }

  /** Returns a count of data on other nodes if it is cached, or else -1. */
  long findRowCount(StatementSource source, KeySet keys) {
    Entry entry = findEntry(source, keys);
    return entry == null || System.nanoTime() - entry.measuredNanos > MAX_AGE_NANOS
        ? -1
        : entry.rowCount;
  }

  private @Nullable Entry findEntry(StatementSource source, KeySet keys) {
    Entry entry = entries.findValue(keys);
    return entry != null && (entry.owner == null || entry.owner.refersTo(source)) ? entry : null;
  }

  /**
   * Returns the count, which is incomplete only if it has to come from another node. Without {@code
   * cachesZero}, only the query of {@code source} reuses a count of zero.
   */
  CompletableFuture<Long> requestRowCount(StatementSource source, KeySet keys, boolean cachesZero) {
    Entry entry = findEntry(source, keys);
    long nowNanos = System.nanoTime();
    if (entry == null
        || nowNanos - entry.measuredNanos > (source.isLocal() ? LIFETIME_NANOS : MAX_AGE_NANOS)) {
      return measureRowCount(source, keys, cachesZero);
    }
    long lifetimeNanos =
        entry.rowCount < LARGE_ROW_COUNT ? LIFETIME_NANOS : LARGE_COUNT_LIFETIME_NANOS;
    long requestNanos = entry.lastRequestNanos.get();
    if (nowNanos - requestNanos > lifetimeNanos
        && entry.lastRequestNanos.compareAndSet(requestNanos, nowNanos)) {
      // The query does not wait for this round.
      new RoundTrace().traceRequest(() -> measureRowCount(source, keys, cachesZero));
    }
    return CompletableFuture.completedFuture(entry.rowCount);
  }

  CompletableFuture<Long> measureRowCount(StatementSource source, KeySet keys, boolean cachesZero) {
    return source
        .requestRowCount(keys.order(), keys.intervals())
        .thenApply(rowCount -> {
          long nowNanos = System.nanoTime();
          WeakReference<StatementSource> owner =
              rowCount > 0 || cachesZero ? null : new WeakReference<>(source);
          entries.putValue(keys, new Entry(rowCount, nowNanos, new AtomicLong(nowNanos), owner));
          return rowCount;
        });
  }
}
