package org.nunatak.expression;

import org.nunatak.term.InlineDates;
import org.nunatak.term.TermIds;
import org.nunatak.term.TermKind;

/**
 * Maps terms to integers that follow the order of {@code <}. If {@code a <= b} is true, the key of
 * {@code a} exceeds that of {@code b} by at most {@link #TOLERANCE}. Numbers and dates have
 * distinct keys; all other terms share one.
 */
public final class OrderKeys {
  /** A comparison rounds a number to xsd:float once, and its key is rounded twice. */
  public static final long TOLERANCE = 2;

  /** Keeps the tolerance from overflowing. */
  private static final long MAX_KEY = Long.MAX_VALUE / 2;

  private OrderKeys() {}

  /** Writes the key of each of the first {@code count} IDs. That of an unbound ID is arbitrary. */
  public static void computeKeys(long[] ids, int count, long[] keys, QueryTerms terms) {
    long[] decodedIds = new long[count];
    int[] decodedRows = new int[count];
    int decodedCount = 0;
    Value value = new Value();
    for (int row = 0; row < count; row++) {
      long id = ids[row];
      if (needsText(id)) {
        decodedRows[decodedCount] = row;
        decodedIds[decodedCount++] = id;
      } else {
        keys[row] = hasOrderedKind(id) ? computeKey(value.setId(id)) : 0;
      }
    }
    terms.decodeParts(
        decodedIds,
        decodedCount,
        (part, start) -> {
          for (int index = 0; index < part.getCount(); index++) {
            keys[decodedRows[start + index]] =
                computeKey(value.setTerm(decodedIds[start + index], part, index));
          }
          value.clear();
        });
  }

  private static boolean needsText(long id) {
    return hasOrderedKind(id) && !Value.isSelfContained(id);
  }

  private static boolean hasOrderedKind(long id) {
    return id != TermIds.UNBOUND
        && switch (TermIds.getKind(id)) {
          case NUMERIC, TEMPORAL, OTHER -> true;
          default -> false;
        };
  }

  private static long computeKey(Value value) {
    if (value.getNumberType() != NumberType.NONE) {
      int bits = Float.floatToIntBits((float) value.getDouble());
      return bits < 0 ? -(bits & Integer.MAX_VALUE) : bits;
    }
    if (value.getKind() == TermKind.TEMPORAL && TermIds.isInline(value.getId())) {
      return InlineDates.getEpochMillis(value.getId());
    }
    TimeValue time = TimeValue.fromTerm(value);
    return time != null
        ? Math.clamp(
            (long) TemporalValues.getEpochSeconds(time).movePointRight(3).doubleValue(),
            -MAX_KEY,
            MAX_KEY)
        : 0;
  }
}
