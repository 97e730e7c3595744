package org.nunatak.expression;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.concurrent.Semaphore;

/**
 * Lets one thread of the process at a time hold the sort keys of large computed terms. The terms
 * can spill, but their keys are on the heap, and every thread of a sort has a batch of them.
 */
public final class SortKeyPermit implements AutoCloseable {
  private static final long MAX_SHARED_BYTES = 2 << 20;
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
    boolean isExclusive = byteCount > MAX_SHARED_BYTES;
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
