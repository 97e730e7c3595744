package org.nunatak.expression;

import org.nunatak.term.InlineDecimals;
import org.nunatak.term.InlineDoubles;
import org.nunatak.term.InlineIntegers;
import org.nunatak.term.TermIds;

/**
 * Packs the numbers that a query computes into local IDs, so that they need neither text nor a
 * table entry. These IDs are not canonical. The first tag is {@link TermIds#TAG_COMPUTED_NUMBER}.
 *
 * <pre>
 * quotient  4 tags  signed numerator (37)  denominator (23)
 * double    4 tags  sign (1)  exponent (7)  fraction (52)
 * float     1 tag   IEEE 754 bits (32)
 * </pre>
 */
final class ComputedNumbers {
  private static final int WIDE_PAYLOAD_BITS = TermIds.PAYLOAD_BITS + 2;
  private static final long FIRST_QUOTIENT = TermIds.createId(TermIds.TAG_COMPUTED_NUMBER, 0);
  private static final long FIRST_DOUBLE = FIRST_QUOTIENT + (1L << WIDE_PAYLOAD_BITS);
  private static final long FIRST_FLOAT = FIRST_DOUBLE + (1L << WIDE_PAYLOAD_BITS);
  private static final int DENOMINATOR_BITS = 23;
  private static final long NUMERATOR_BIAS = 1L << (WIDE_PAYLOAD_BITS - DENOMINATOR_BITS - 1);
  private static final long SIGN_BIT = 1L << (WIDE_PAYLOAD_BITS - 1);

  /** The bits of 2^-64. Doubles above that and below 2^64, and zeros, have an ID. */
  private static final long MAGNITUDE_OFFSET = Double.doubleToRawLongBits(0x1p-64);

  /** The relative difference from which two estimates have the order of their numbers. */
  private static final double ESTIMATE_MARGIN = 1e-12;

  private ComputedNumbers() {}

  /** Returns the ID of the xsd:double {@code value}, or 0 if it does not fit. */
  static long createDoubleId(double value) {
    long bits = Double.doubleToRawLongBits(value);
    long magnitude = value == 0 ? 0 : (bits & Long.MAX_VALUE) - MAGNITUDE_OFFSET;
    return value == 0 || (magnitude > 0 && magnitude < SIGN_BIT)
        ? FIRST_DOUBLE + (bits < 0 ? SIGN_BIT : 0) + magnitude
        : TermIds.UNBOUND;
  }

  static long createFloatId(float value) {
    return FIRST_FLOAT + Integer.toUnsignedLong(Float.floatToIntBits(value));
  }

  /**
   * Returns the ID of an xsd:decimal quotient, or 0 if it does not fit. The divisor is positive.
   */
  static long createQuotientId(long dividend, long divisor) {
    long numerator = dividend;
    long denominator = divisor;
    while (!fitsQuotient(numerator, denominator)) {
      if (numerator % 10 != 0 || denominator % 10 != 0) {
        return TermIds.UNBOUND;
      }
      numerator /= 10;
      denominator /= 10;
    }
    return FIRST_QUOTIENT + ((numerator + NUMERATOR_BIAS) << DENOMINATOR_BITS | denominator);
  }

  static NumberType getType(long id) {
    return id < FIRST_DOUBLE
        ? NumberType.BIG
        : id < FIRST_FLOAT ? NumberType.DOUBLE : NumberType.FLOAT;
  }

  static boolean isQuotient(long id) {
    return id >= FIRST_QUOTIENT && id < FIRST_DOUBLE;
  }

  static long getNumerator(long quotientId) {
    return ((quotientId - FIRST_QUOTIENT) >>> DENOMINATOR_BITS) - NUMERATOR_BIAS;
  }

  static long getDenominator(long quotientId) {
    return quotientId & ((1L << DENOMINATOR_BITS) - 1);
  }

  /** Returns the value of a double or a float, or the nearest double to a quotient. */
  static double getDouble(long id) {
    if (id >= FIRST_FLOAT) {
      return Float.intBitsToFloat((int) id);
    }
    if (id < FIRST_DOUBLE) {
      return (double) getNumerator(id) / getDenominator(id);
    }
    long magnitude = id & (SIGN_BIT - 1);
    return Double.longBitsToDouble(
        ((id & SIGN_BIT) == 0 ? 0 : Long.MIN_VALUE)
            | (magnitude == 0 ? 0 : magnitude + MAGNITUDE_OFFSET));
  }

  /** Returns the approximate value of an inline or computed number, and NaN for any other ID. */
  static double estimateValue(long id) {
    return switch (TermIds.getTag(id)) {
      case TermIds.TAG_INTEGER, TermIds.TAG_DERIVED_INTEGER -> (double) InlineIntegers.getValue(id);
      case TermIds.TAG_DECIMAL -> (double) InlineDecimals.getUnscaledValue(id) / InlineDecimals.ONE;
      case TermIds.TAG_DOUBLE, TermIds.TAG_FLOAT -> InlineDoubles.getValue(id);
      default -> TermIds.isComputedNumber(id) ? getDouble(id) : Double.NaN;
    };
  }

  /** Returns the order of two numbers from their IDs, or 0 if that does not decide it. */
  static int compareEstimates(long leftId, long rightId) {
    double left = estimateValue(leftId);
    double difference = left - estimateValue(rightId);
    double margin = Math.abs(left) * ESTIMATE_MARGIN;
    return difference > margin ? 1 : difference < -margin ? -1 : 0;
  }

  private static boolean fitsQuotient(long numerator, long denominator) {
    return numerator >= -NUMERATOR_BIAS
        && numerator < NUMERATOR_BIAS
        && denominator < 1L << DENOMINATOR_BITS;
  }
}
