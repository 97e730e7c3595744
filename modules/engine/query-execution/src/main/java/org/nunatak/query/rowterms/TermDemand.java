package org.nunatak.query.rowterms;

import com.google.common.collect.EvictingQueue;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.nunatak.storage.key.Key;

/** The row terms that recent replies have lacked. Thread-safe. */
final class TermDemand {

  private static final int MAX_MISSING_ID_COUNT = 4096;
  private static final int MAX_MISSED_KEY_COUNT = 256;

  // Guarded by this.
  private final LongOpenHashSet missingIds = new LongOpenHashSet();
  private final Queue<Key> missedKeys = EvictingQueue.create(MAX_MISSED_KEY_COUNT);

  private final AtomicLong missCount = new AtomicLong();

  /** Records a term that its page lacks, and returns false if it is already to be fetched. */
  synchronized boolean addMissingId(long id) {
    return missingIds.size() >= MAX_MISSING_ID_COUNT || missingIds.add(id);
  }

  synchronized long[] takeMissingIds() {
    long[] ids = missingIds.toLongArray();
    missingIds.clear();
    return ids;
  }

  /** Records the key of a row whose term a reply lacks. */
  synchronized void addMissedKey(Key key) {
    missedKeys.add(key);
    missCount.incrementAndGet();
  }

  synchronized @Nullable Key pollMissedKey() {
    return missedKeys.poll();
  }

  synchronized boolean hasMissedKey() {
    return !missedKeys.isEmpty();
  }

  /** Returns the number of replies that have lacked a term. */
  long getMissCount() {
    return missCount.get();
  }
}
