package org.nunatak.query.rowterms;

import com.google.common.collect.EvictingQueue;
import com.google.common.primitives.Ints;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.nunatak.storage.key.Key;

/**
 * The columns that recent replies have needed, and the terms that they have lacked. Thread-safe.
 */
final class TermDemand {

  private static final int MAX_MISSING_ID_COUNT = 4096;
  private static final int MAX_MISSED_KEY_COUNT = 256;

  /** A column is stored if at most this many times as many replies need the most needed one. */
  private static final int MAX_REPLY_COUNT_RATIO = 256;

  /** All counts are halved when one reaches this, so that they follow the workload. */
  private static final int MAX_REPLY_COUNT = 1 << 14;

  // Guarded by this.
  private final int[] replyCountsByColumn = new int[TermColumns.INDEX_COUNT];
  private final LongOpenHashSet missingIds = new LongOpenHashSet();
  private final Queue<Key> missedKeys = EvictingQueue.create(MAX_MISSED_KEY_COUNT);

  private final AtomicLong missCount = new AtomicLong();

  /** Records the distinct {@link TermColumns#computeIndex} values of the terms of one reply. */
  synchronized void addReply(IntSet columnIndexes) {
    for (int columnIndex : columnIndexes.toIntArray()) {
      if (++replyCountsByColumn[columnIndex] == MAX_REPLY_COUNT) {
        Arrays.setAll(replyCountsByColumn, index -> replyCountsByColumn[index] / 2);
      }
    }
  }

  /** Returns the columns whose terms are worth storing. */
  synchronized TermColumns selectColumns() {
    int minCount = Math.max(1, Ints.max(replyCountsByColumn) / MAX_REPLY_COUNT_RATIO);
    BitSet indexes = new BitSet();
    for (int index = 0; index < replyCountsByColumn.length; index++) {
      indexes.set(index, replyCountsByColumn[index] >= minCount);
    }
    return new TermColumns(indexes);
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
