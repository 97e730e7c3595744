package org.nunatak.storage;

/** Four non-negative term IDs in the column order of an index, compared lexicographically. */
public record Key(long first, long second, long third, long fourth) implements Comparable<Key> {
  public static final Key MIN = new Key(0, 0, 0, 0);

  /** Greater than every stored key: {@code Long.MAX_VALUE} is not a term ID. */
  public static final Key MAX = new Key(Long.MAX_VALUE, 0, 0, 0);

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
