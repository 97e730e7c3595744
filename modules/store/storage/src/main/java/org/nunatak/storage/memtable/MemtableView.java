package org.nunatak.storage.memtable;

import java.nio.LongBuffer;
import java.util.Collections;
import java.util.stream.Stream;
import org.nunatak.storage.key.KeyInterval;
import org.nunatak.storage.row.KeyRange;
import org.nunatak.storage.row.PrefixFilter;
import org.nunatak.storage.row.SortedRows;

/**
 * The contents of a memtable at one time. Immutable, except that later additions set filter bits.
 *
 * @param runs sorted {@code Rows}, possibly none
 * @param filter the {@link PrefixFilter} words of all runs
 * @param minTimestamp a lower bound of the timestamps
 */
public record MemtableView(LongBuffer[] runs, long[] filter, long minTimestamp) {
  /** The runs that are merged on insertion. Any further ones are merged in the background. */
  static final int FOREGROUND_RUN_COUNT = 3;

  public static final MemtableView EMPTY =
      new MemtableView(
          Collections.nCopies(FOREGROUND_RUN_COUNT, SortedRows.EMPTY).toArray(LongBuffer[]::new),
          new long[1],
          Long.MAX_VALUE);

  public long getByteCount() {
    long byteCount = 0;
    for (LongBuffer run : runs) {
      byteCount += (long) run.limit() * Long.BYTES;
    }
    return byteCount;
  }

  public boolean isEmpty() {
    return minTimestamp == Long.MAX_VALUE;
  }

  boolean mayContainPrefix(long prefixHash) {
    return PrefixFilter.mayContainPrefix(filter, prefixHash);
  }

  MemtableView withRuns(LongBuffer[] newRuns) {
    return new MemtableView(newRuns, filter, minTimestamp);
  }

  public MemtableView dropInterval(KeyInterval interval) {
    KeyRange range = KeyRange.of(interval);
    return withRuns(
        Stream.of(runs).map(run -> SortedRows.removeRange(run, range)).toArray(LongBuffer[]::new));
  }
}
