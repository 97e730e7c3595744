package org.nunatak.expression;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.concurrent.Semaphore;

/**
 * Lets one thread of the process at a time hold the sort keys of large terms. The terms are on disk
 * or can spill, but their keys are on the heap, and every thread of a sort has a batch of them.
 */
public final class SortKeyPermit implements AutoCloseable {
  /** A thread holds terms and their keys, so such batches fill a quarter of the heap at most. */
  private static final long MAX_SHARED_BYTES =
      Runtime.getRuntime().maxMemory() / 8 / Runtime.getRuntime().availableProcessors();

  private static final Duration DEADLINE_CHECK_INTERVAL = Duration.ofMillis(20);
  private static final Semaphore LARGE_BATCH = new Semaphore(1, true);

  private final boolean isExclusive;

  private SortKeyPermit(boolean isExclusive) {
    this.isExclusive = isExclusive;
  }

  /** Waits until the keys of the first {@code count} IDs may be created, or fails the query. */
  public static SortKeyPermit acquirePermit(QueryTerms terms, long[] ids, int count) {
    long byteCount = terms.countLocalBytes(ids, count);
    QueryTerms.checkBatchSize(byteCount);
    // The size of stored terms is estimated from the keys that the query has created so far.
    boolean isExclusive =
        Math.max(byteCount, count * terms.getSortedTermLength()) > MAX_SHARED_BYTES;
    while (isExclusive
        && !Uninterruptibles.tryAcquireUninterruptibly(LARGE_BATCH, DEADLINE_CHECK_INTERVAL)) {
      terms.getDeadline().checkActive();
    }
    return new SortKeyPermit(isExclusive);
  }

  @Override
  public void close() {
    if (isExclusive) {
      LARGE_BATCH.release();
    }
  }
}
