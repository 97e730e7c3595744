package org.nunatak.term;

/**
 * Canonical integers. The payload of an xsd:integer is its biased value; that of a derived type is
 * its biased value (54 bits) and its {@link XsdType} (4 bits).
 */
public final class InlineIntegers {
  private static final int TYPE_BITS = 4;
  private static final long BIAS = 1L << (TermIds.PAYLOAD_BITS - 1);
  private static final long DERIVED_BIAS = BIAS >> TYPE_BITS;

  private InlineIntegers() {}

  public static boolean isInteger(long id) {
    int tag = TermIds.getTag(id);
    return tag == TermIds.TAG_INTEGER || tag == TermIds.TAG_DERIVED_INTEGER;
  }

  /** Returns the ID of the xsd:integer {@code value}, or 0 if it does not fit. */
  public static long createId(long value) {
    return value >= -BIAS && value < BIAS
        ? TermIds.createId(TermIds.TAG_INTEGER, value + BIAS)
        : TermIds.UNBOUND;
  }

  /** Returns the value of an ID for which {@link #isInteger} holds. */
  public static long getValue(long id) {
    long payload = TermIds.getPayload(id);
    return TermIds.getTag(id) == TermIds.TAG_INTEGER
        ? payload - BIAS
        : (payload >>> TYPE_BITS) - DERIVED_BIAS;
  }

  /**
   * Returns an ID that is at most every ID with {@code tag} and a value of {@code bound} or more.
   */
  public static long findLowerBound(int tag, double bound) {
    int shift = tag == TermIds.TAG_INTEGER ? 0 : TYPE_BITS;
    long value = Math.clamp((long) Math.ceil(bound), -(BIAS >> shift), BIAS >> shift);
    return TermIds.createId(tag, 0) + (value << shift) + BIAS;
  }

  static XsdType getDerivedType(long id) {
    return XsdType.fromOrdinal((int) id & ((1 << TYPE_BITS) - 1));
  }

  static long encode(XsdType type, byte[] data, int start, int end) {
    boolean negative = data[start] == '-';
    long magnitude = Digits.parseUnpadded(data, negative ? start + 1 : start, end);
    if (magnitude < (negative ? 1 : 0)) {
      return TermIds.UNBOUND;
    }
    long value = negative ? -magnitude : magnitude;
    if (type == XsdType.INTEGER) {
      return createId(value);
    }
    return magnitude < DERIVED_BIAS && type.containsInteger(value)
        ? TermIds.createId(
            TermIds.TAG_DERIVED_INTEGER, (value + DERIVED_BIAS) << TYPE_BITS | type.ordinal())
        : TermIds.UNBOUND;
  }

  static void appendText(TermBatchBuilder builder, long id) {
    long value = getValue(id);
    if (value < 0) {
      builder.appendByte('-');
    }
    builder.appendDigits(Math.abs(value), 1);
  }
}
