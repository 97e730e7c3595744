package org.nunatak.query.rowterms;

import java.util.concurrent.atomic.AtomicLong;
import org.nunatak.lexicon.TermCompressor;
import org.nunatak.storage.key.Key;
import org.nunatak.storage.key.KeyInterval;

/**
 * The pages that hold the terms of {@code columns} in an interval of SPO keys.
 *
 * @param firstTriples the subject, predicate and object of the first row of each page
 * @param rowCount the store's estimate for the interval when the pages were built
 * @param missCount the terms that replies have lacked since then
 * @param lastReadTick the {@link TermDemand#getMissCount} at the build or at the last read
 */
record Extent(
    KeyInterval interval,
    TermColumns columns,
    long[] firstTriples,
    PageFile file,
    TermCompressor.Decoder decoder,
    long rowCount,
    AtomicLong missCount,
    AtomicLong lastReadTick) {
  static final int TRIPLE_LENGTH = 3;

  /** Mostly the decoder's tables. */
  private static final int FIXED_HEAP_BYTES = 7 << 10;

  /** Rebuilding after this share of the rows has changed bounds the bytes written per change. */
  private static final int STALE_ROW_DIVISOR = 64;

  Extent(
      KeyInterval interval,
      TermColumns columns,
      long[] firstTriples,
      PageFile file,
      TermCompressor.Decoder decoder,
      long rowCount) {
    this(
        interval,
        columns,
        firstTriples,
        file,
        decoder,
        rowCount,
        new AtomicLong(),
        new AtomicLong());
  }

  /** Returns the index of the page for {@code key}, which must be in the interval. */
  int findPageIndex(Key key) {
    int low = 0;
    int high = file.getPageCount() - 1;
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
    return low;
  }

  boolean isStale(long currentRowCount) {
    return Math.abs(currentRowCount - rowCount) + missCount.get() > rowCount / STALE_ROW_DIVISOR;
  }

  long getDiskBytes() {
    return (long) TermPage.PAGE_BYTES * file.getPageCount();
  }

  long getHeapBytes() {
    return FIXED_HEAP_BYTES + (long) Long.BYTES * firstTriples.length;
  }
}
