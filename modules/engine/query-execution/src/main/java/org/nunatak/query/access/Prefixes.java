package org.nunatak.query.access;

import java.util.Arrays;
import java.util.function.IntPredicate;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.Key;
import org.nunatak.storage.key.KeyInterval;

/**
 * Sorted, distinct key prefixes of equal length. Prefix {@code i} is {@code columns[0..length)[i]}.
 */
public record Prefixes(long[][] columns, int length, int count) {
  /** The one prefix of length 0, which every key has. */
  public static final Prefixes EMPTY_PREFIX = new Prefixes(new long[0][], 0, 1);

  /** Returns the keys that start with the IDs {@code prefix}. */
  public static KeyInterval createInterval(long[] prefix) {
    long[][] columns = new long[prefix.length][];
    Arrays.setAll(columns, column -> new long[] {prefix[column]});
    return new Prefixes(columns, prefix.length, 1).getInterval(0);
  }

  /** Returns the first key that has prefix {@code index}. */
  public Key getStart(int index) {
    return createKey(index, 0);
  }

  /** Returns the first key after those that have prefix {@code index}. */
  public Key getEnd(int index) {
    return length == 0 ? Key.MAX : createKey(index, 1);
  }

  public KeyInterval getInterval(int index) {
    return new KeyInterval(getStart(index), getEnd(index));
  }

  /** Returns the keys that have prefix 0 and then a value from {@code start} to {@code end}. */
  public KeyInterval getInterval(long start, long end) {
    long[] key = new long[IndexOrder.COLUMN_COUNT];
    for (int column = 0; column < length; column++) {
      key[column] = columns[column][0];
    }
    key[length] = start;
    Key startKey = Keys.fromArray(key);
    key[length] = end;
    return new KeyInterval(startKey, Keys.fromArray(key));
  }

  /** Returns the index of the first prefix that has a key at or after {@code key}, or the count. */
  int findFirstEndingAfter(Key key) {
    return findFirstIndex(index -> getEnd(index).compareTo(key) > 0);
  }

  /** Returns the index of the first prefix that has no key before {@code key}, or the count. */
  int findFirstStartingFrom(Key key) {
    return findFirstIndex(index -> getStart(index).compareTo(key) >= 0);
  }

  /** Returns a copy of the prefixes from {@code start} to {@code end}. */
  Prefixes copyRange(int start, int end) {
    long[][] copies = new long[length][];
    Arrays.setAll(copies, column -> Arrays.copyOfRange(columns[column], start, end));
    return new Prefixes(copies, length, end - start);
  }

  private int findFirstIndex(IntPredicate isAtOrAfter) {
    int low = 0;
    int high = count;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (isAtOrAfter.test(middle)) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }

  private Key createKey(int index, int increment) {
    return new Key(
        getValue(0, index, increment),
        getValue(1, index, increment),
        getValue(2, index, increment),
        getValue(3, index, increment));
  }

  private long getValue(int column, int index, int increment) {
    return column >= length ? 0 : columns[column][index] + (column == length - 1 ? increment : 0);
  }
}
