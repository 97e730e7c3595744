package org.nunatak.verification.history;

import java.util.BitSet;

/**
 * The statements of one group, as bits of a long. A group is a small set of new terms that {@link
 * #SLOT_COUNT} writes use concurrently. Each write alone adds the two marker statements of its
 * slot, and any write may add or retract the shared statements.
 *
 * <p>The second marker of slot k has the same object as the first marker of slot k + 1, so that two
 * clients race to create each object and a join must find both statements.
 */
public final class Statements {
  public static final int SLOT_COUNT = 24;
  public static final int SHARED_COUNT = 6;
  public static final int COUNT = 2 * SLOT_COUNT + SHARED_COUNT;
  public static final int SUBJECT_COUNT = 3;
  public static final int PREDICATE_COUNT = 2;
  public static final int OBJECT_COUNT = SLOT_COUNT + SHARED_COUNT / SUBJECT_COUNT;
  public static final long SHARED = ((1L << SHARED_COUNT) - 1) << (2 * SLOT_COUNT);
  private static final long FIRST_MARKERS = (1L << SLOT_COUNT) - 1;

  private Statements() {}

  public static long getMarkers(int slot) {
    return 1L << slot | 1L << (SLOT_COUNT + slot);
  }

  public static int getSubject(int statement) {
    return statement % SUBJECT_COUNT;
  }

  public static int getPredicate(int statement) {
    return statement / SLOT_COUNT == 1 ? 1 : 0;
  }

  public static int getObject(int statement) {
    return switch (statement / SLOT_COUNT) {
      case 0 -> statement;
      case 1 -> (statement + 1) % SLOT_COUNT;
      default -> SLOT_COUNT + statement % SLOT_COUNT / SUBJECT_COUNT;
    };
  }

  /** Returns the first markers in {@code statements} whose object a second marker also has. */
  static long computeJoin(long statements) {
    long second = statements >>> SLOT_COUNT & FIRST_MARKERS;
    return statements & FIRST_MARKERS & (second << 1 | second >>> (SLOT_COUNT - 1));
  }

  static String format(long statements) {
    return BitSet.valueOf(new long[] {statements}).toString();
  }
}
