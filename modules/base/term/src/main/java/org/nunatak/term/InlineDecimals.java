package org.nunatak.term;

/**
 * Decimals with up to 10 integer digits and 6 fraction digits. The payload is the biased value in
 * millionths (55 bits) and the number of fraction digits as written (3 bits).
 */
public final class InlineDecimals {
  /** The number of fraction digits of an unscaled value. */
  public static final int SCALE = 6;

  /** The unscaled value of 1. */
  public static final long ONE = 1_000_000;

  private static final long INTEGER_LIMIT = 10_000_000_000L;
  private static final int COUNT_BITS = 3;
  private static final long BIAS = 1L << (TermIds.PAYLOAD_BITS - COUNT_BITS - 1);

  private InlineDecimals() {}

  /** Returns the value of the inline decimal {@code id} in millionths. */
  public static long getUnscaledValue(long id) {
    return (TermIds.getPayload(id) >>> COUNT_BITS) - BIAS;
  }

  /** Returns the ID of {@code unscaledValue} in XSD 1.0 canonical form, or 0 if it does not fit. */
  public static long createId(long unscaledValue) {
    if (Math.abs(unscaledValue / ONE) >= INTEGER_LIMIT) {
      return TermIds.UNBOUND;
    }
    int fractionCount = SCALE;
    for (long rest = unscaledValue; fractionCount > 1 && rest % 10 == 0; rest /= 10) {
      fractionCount--;
    }
    return packId(unscaledValue, fractionCount);
  }

  /** Returns an ID that is at most every decimal ID with a value of {@code bound} or more. */
  public static long findLowerBound(double bound) {
    return packId(Math.clamp((long) Math.ceil(bound * ONE), -BIAS, BIAS - 1), 0);
  }

  static long encode(byte[] data, int start, int end) {
    boolean negative = data[start] == '-';
    int integerStart = negative ? start + 1 : start;
    int integerEnd = Digits.skipDigits(data, integerStart, end);
    long integer = Digits.parseUnpadded(data, integerStart, integerEnd);
    int fractionCount = Math.max(0, end - integerEnd - 1);
    long fraction = 0;
    if (integerEnd < end) {
      fraction = data[integerEnd] == '.' ? Digits.parseDigits(data, integerEnd + 1, end) : -1;
    }
    if (integer < 0 || integer >= INTEGER_LIMIT || fraction < 0 || fractionCount > SCALE) {
      return TermIds.UNBOUND;
    }
    long magnitude = integer * ONE + fraction * Digits.getPowerOfTen(SCALE - fractionCount);
    return negative && magnitude == 0
        ? TermIds.UNBOUND
        : packId(negative ? -magnitude : magnitude, fractionCount);
  }

  static void appendText(TermBatchBuilder builder, long id) {
    long value = getUnscaledValue(id);
    if (value < 0) {
      builder.appendByte('-');
    }
    builder.appendDigits(Math.abs(value) / ONE, 1);
    int fractionCount = (int) id & ((1 << COUNT_BITS) - 1);
    if (fractionCount > 0) {
      long fraction = Math.abs(value) % ONE / Digits.getPowerOfTen(SCALE - fractionCount);
      builder.appendByte('.').appendDigits(fraction, fractionCount);
    }
  }

  private static long packId(long unscaledValue, int fractionCount) {
    return TermIds.createId(
        TermIds.TAG_DECIMAL, (unscaledValue + BIAS) << COUNT_BITS | fractionCount);
  }
}
