package org.nunatak.storage.row;

import org.nunatak.storage.key.KeyInterval;

/** A reusable, mutable counterpart of {@link KeyInterval}, for seeks that must not allocate. */
public final class KeyRange {
  public final long[] start = new long[Rows.KEY_WIDTH];
  public final long[] end = new long[Rows.KEY_WIDTH];

  /** The {@link PrefixFilter} hash of the prefix that all keys of the range share. */
  public long prefixHash;

  public static KeyRange of(KeyInterval interval) {
    KeyRange range = new KeyRange();
    range.setBounds(interval.start().toArray(), 0, interval.end().toArray(), 0);
    return range;
  }

  public void setBounds(long[] startKeys, int startOffset, long[] endKeys, int endOffset) {
    Rows.copyKey(startKeys, startOffset, start, 0);
    Rows.copyKey(endKeys, endOffset, end, 0);
    prefixHash = PrefixFilter.hashCommonPrefix(start, end);
  }
}
