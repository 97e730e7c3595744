package org.nunatak.storage;

import java.util.stream.Stream;

/**
 * The contents of a memtable at one time. Immutable, except that later additions set filter bits.
 *
 * @param runs sorted arrays of {@link Rows}, possibly empty
 * @param filter the {@link PrefixFilter} words of all runs
 * @param minTimestamp a lower bound of the timestamps
 */
record MemtableView(long[][] runs, long[] filter, long minTimestamp) {
  /** The runs that are merged on insertion. Any further ones are merged in the background. */
  static final int FOREGROUND_RUN_COUNT = 3;

  static final MemtableView EMPTY =
      new MemtableView(new long[FOREGROUND_RUN_COUNT][0], new long[1], Long.MAX_VALUE);

  long getByteCount() {
    long byteCount = 0;
    for (long[] run : runs) {
      byteCount += (long) run.length * Long.BYTES;
    }
    return byteCount;
  }

  boolean isEmpty() {
    return minTimestamp == Long.MAX_VALUE;
  }

  boolean mayContainPrefix(long prefixHash) {
    return prefixHash == PrefixFilter.NO_PREFIX
        || (PrefixFilter.getBits(prefixHash)
                & ~filter[PrefixFilter.getWordIndex(prefixHash, filter.length)])
            == 0;
  }

  MemtableView withRuns(long[][] newRuns) {
    return new MemtableView(newRuns, filter, minTimestamp);
  }

  MemtableView dropInterval(KeyInterval interval) {
    KeyRange range = KeyRange.of(interval);
    return withRuns(
        Stream.of(runs).map(run -> SortedRows.removeRange(run, range)).toArray(long[][]::new));
  }
}
