package org.nunatak.protocol;

/** Negative numbers that stand in quads for the terms of a batch whose IDs are not known yet. */
public final class Placeholders {
  private Placeholders() {}

  /** Returns the placeholder of the term at {@code termIndex}. */
  public static long create(int termIndex) {
    return -1L - termIndex;
  }

  public static int getTermIndex(long placeholder) {
    return (int) (-1 - placeholder);
  }

  /** Returns a copy of {@code quads} with {@code ids[i]} in place of the placeholder of term i. */
  public static long[] resolve(long[] quads, long[] ids) {
    long[] resolved = new long[quads.length];
    for (int cell = 0; cell < quads.length; cell++) {
      resolved[cell] = quads[cell] < 0 ? ids[getTermIndex(quads[cell])] : quads[cell];
    }
    return resolved;
  }
}
