package org.nunatak.storage.key;

/** Four non-negative term IDs in the column order of an index, compared lexicographically. */
public record Key(long first, long second, long third, long fourth) implements Comparable<Key> {
  public static final Key MIN = new Key(0, 0, 0, 0);

  /** Greater than every stored key: {@code Long.MAX_VALUE} is not a term ID. */
  public static final Key MAX = new Key(Long.MAX_VALUE, 0, 0, 0);

  /** Returns the key that starts at {@code values[offset]}. */
  public static Key of(long[] values, int offset) {
    return new Key(values[offset], values[offset + 1], values[offset + 2], values[offset + 3]);
  }

  public long[] toArray() {
    return new long[] {first, second, third, fourth};
  }

  /** Returns the least key that is greater than this one. */
  public Key getSuccessor() {
    return new Key(first, second, third, fourth + 1);
  }

  @Override
  public int compareTo(Key other) {
    if (first != other.first) {
      return Long.compare(first, other.first);
    }
    if (second != other.second) {
      return Long.compare(second, other.second);
    }
    return third != other.third
        ? Long.compare(third, other.third)
        : Long.compare(fourth, other.fourth);
  }
}
