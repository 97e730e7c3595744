package org.nunatak.storage;

/** A reusable, mutable counterpart of {@link KeyInterval}, for seeks that must not allocate. */
final class KeyRange {
  final long[] start = new long[Rows.KEY_WIDTH];
  final long[] end = new long[Rows.KEY_WIDTH];

  /** The {@link PrefixFilter} hash of the prefix that all keys of the range share. */
  long prefixHash;

  static KeyRange of(KeyInterval interval) {
    KeyRange range = new KeyRange();
    range.setBounds(interval.start().toArray(), 0, interval.end().toArray(), 0);
    return range;
  }

  void setBounds(long[] startKeys, int startOffset, long[] endKeys, int endOffset) {
    Rows.copyKey(startKeys, startOffset, start, 0);
    Rows.copyKey(endKeys, endOffset, end, 0);
    prefixHash = PrefixFilter.hashCommonPrefix(start, end);
  }
}
