package org.nunatak.query.access;

import org.nunatak.storage.key.Key;
import org.nunatak.storage.key.KeyInterval;
import org.nunatak.storage.read.StatementCursor;

/** Converts keys to and from column values. */
public final class Keys {
  private Keys() {}

  public static long getValue(Key key, int column) {
    return switch (column) {
      case 0 -> key.first();
      case 1 -> key.second();
      case 2 -> key.third();
      default -> key.fourth();
    };
  }

  static long[] toArray(Key key) {
    return new long[] {key.first(), key.second(), key.third(), key.fourth()};
  }

  static Key fromArray(long[] values) {
    return new Key(values[0], values[1], values[2], values[3]);
  }

  static Key readKey(long[][] columns, int row) {
    return new Key(columns[0][row], columns[1][row], columns[2][row], columns[3][row]);
  }

  static Key getSuccessor(Key key) {
    return new Key(key.first(), key.second(), key.third(), key.fourth() + 1);
  }

  /** Positions {@code cursor} on {@code interval}. */
  static void seekInterval(StatementCursor cursor, KeyInterval interval) {
    cursor.seek(toArray(interval.start()), toArray(interval.end()));
  }
}
