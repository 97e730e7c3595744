package org.nunatak.storage.key;

/** The keys from {@code start}, inclusive, to {@code end}, exclusive. */
public record KeyInterval(Key start, Key end) {
  public static final KeyInterval ALL = new KeyInterval(Key.MIN, Key.MAX);

  public boolean contains(Key key) {
    return start.compareTo(key) <= 0 && key.compareTo(end) < 0;
  }

  public boolean encloses(KeyInterval other) {
    return start.compareTo(other.start) <= 0 && other.end.compareTo(end) <= 0;
  }

  public boolean overlaps(KeyInterval other) {
    return start.compareTo(other.end) < 0 && other.start.compareTo(end) < 0;
  }

  /** Returns the smallest interval that encloses both. */
  public KeyInterval span(KeyInterval other) {
    return new KeyInterval(
        start.compareTo(other.start) <= 0 ? start : other.start,
        end.compareTo(other.end) >= 0 ? end : other.end);
  }

  /** Returns the keys in both intervals, which must overlap. */
  public KeyInterval intersect(KeyInterval other) {
    return new KeyInterval(
        start.compareTo(other.start) >= 0 ? start : other.start,
        end.compareTo(other.end) <= 0 ? end : other.end);
  }
}
