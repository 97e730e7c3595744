package org.nunatak.query.rowterms;

import java.util.concurrent.atomic.AtomicLong;
import org.nunatak.storage.key.Key;
import org.nunatak.storage.key.KeyInterval;

/**
 * The pages that hold the terms of an interval of SPO keys.
 *
 * @param firstTriples the subject, predicate and object of the first row of each page
 * @param rowCount the store's estimate for the interval when the pages were built
 * @param missCount the terms that replies have lacked since then
 */
record Extent(
    KeyInterval interval,
    long[] firstTriples,
    int[] pageNumbers,
    long rowCount,
    AtomicLong missCount) {
  static final int TRIPLE_LENGTH = 3;
  static final int HEAP_BYTES_PER_PAGE = TRIPLE_LENGTH * Long.BYTES + Integer.BYTES;

  /** Rebuilding after this share of the rows has changed bounds the bytes written per change. */
  private static final int STALE_ROW_DIVISOR = 64;

  /** Returns the number of the page for {@code key}, which must be in the interval. */
  int findPageNumber(Key key) {
    int low = 0;
    int high = pageNumbers.length - 1;
    while (low < high) {
      int middle = (low + high + 1) >>> 1;
      int offset = TRIPLE_LENGTH * middle;
      if (new Key(firstTriples[offset], firstTriples[offset + 1], firstTriples[offset + 2], 0)
              .compareTo(key)
          <= 0) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return pageNumbers[low];
  }

  boolean isStale(long currentRowCount) {
    return Math.abs(currentRowCount - rowCount) + missCount.get() > rowCount / STALE_ROW_DIVISOR;
  }

  /** Returns a stale extent with the same pages, for the keys from {@code start} on. */
  Extent createRemainder(Key start) {
    return new Extent(
        new KeyInterval(start, interval.end()), firstTriples, pageNumbers, 0, new AtomicLong(1));
  }
}
