package org.nunatak.query.rowterms;

import com.google.common.collect.EvictingQueue;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.time.Duration;
import java.util.Queue;
import org.jspecify.annotations.Nullable;
import org.nunatak.storage.key.Key;

/** What recent replies have asked of the row terms, and lacked. Thread-safe. */
final class TermDemand {
  private static final long LIFETIME_NANOS = Duration.ofMinutes(1).toNanos();
  private static final int MAX_MISSING_ID_COUNT = 4096;
  private static final int MAX_UNCOVERED_KEY_COUNT = 64;

  private volatile long expiryNanos = System.nanoTime();

  // Guarded by this.
  private final LongOpenHashSet missingIds = new LongOpenHashSet();
  private final Queue<Key> uncoveredKeys = EvictingQueue.create(MAX_UNCOVERED_KEY_COUNT);

  void recordRequest() {
    expiryNanos = System.nanoTime() + LIFETIME_NANOS;
  }

  boolean hasRecentRequest() {
    return System.nanoTime() - expiryNanos < 0;
  }

  /** Records a term that its page lacks, and returns false if it is already to be fetched. */
  synchronized boolean addMissingId(long id) {
    return missingIds.size() >= MAX_MISSING_ID_COUNT || missingIds.add(id);
  }

  synchronized long[] takeMissingIds() {
    long[] ids = missingIds.toLongArray();
    missingIds.clear();
    return ids;
  }

  /** Records the key of a row that has no page. */
  synchronized void addUncoveredKey(Key key) {
    uncoveredKeys.add(key);
  }

  synchronized @Nullable Key pollUncoveredKey() {
    return uncoveredKeys.poll();
  }
}
