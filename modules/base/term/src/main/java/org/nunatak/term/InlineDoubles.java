package org.nunatak.term;

/**
 * Doubles and floats with up to 12 significant digits, as decimal floating point, so that the
 * written digits survive. The payload is a biased signed magnitude (49 bits; a magnitude is an
 * 8-bit exponent and a normalized 40-bit mantissa), the digit count (4 bits) and the notation (3
 * bits): 0.0015, 1.5E-3, 1.5e-3, 1.5E-03 or 1.5e-03. The last two write a plus sign too.
 */
public final class InlineDoubles {
  private static final int MAX_DIGITS = 12;
  private static final int MANTISSA_BITS = 40;
  private static final int EXPONENT_BIAS = 128;
  private static final int MAX_EXPONENT = 99;
  private static final int MAX_EXACT_POWER = 18;
  private static final int NOTATION_BITS = 3;
  private static final int FORMAT_BITS = NOTATION_BITS + 4;
  private static final long BIAS = 1L << 48;

  private static final int SCIENTIFIC = 1;
  private static final int LOWER_CASE = 2;
  private static final int PADDED = 4;

  private InlineDoubles() {}

  /** Returns the value of an inline double, or that of an inline float widened to a double. */
  public static double getValue(long id) {
    long signedMagnitude = getSignedMagnitude(id);
    long mantissa = getMantissa(signedMagnitude) * Long.signum(signedMagnitude);
    int exponent = getExponent(signedMagnitude) - (MAX_DIGITS - 1);
    boolean isFloat = TermIds.getTag(id) == TermIds.TAG_FLOAT;
    if (Math.abs(exponent) <= MAX_EXACT_POWER) {
      // Both operands are exact, so the one rounding is correct.
      double power = (double) Digits.getPowerOfTen(Math.abs(exponent));
      double value = exponent < 0 ? mantissa / power : mantissa * power;
      if (!isFloat) {
        return value;
      }
      // A second rounding can differ from a single one only from the midpoint of two floats.
      if ((Double.doubleToRawLongBits(value) & 0x1FFF_FFFF) != 0x1000_0000) {
        return (float) value;
      }
    }
    String text = mantissa + "E" + exponent;
    return isFloat ? Float.parseFloat(text) : Double.parseDouble(text);
  }

  /**
   * Returns the boundary between the IDs with {@code tag} whose written value is below {@code
   * bound} and the others, to a relative error of 1e-15.
   */
  public static long findLowerBound(int tag, double bound) {
    double size = Math.clamp(Math.abs(bound), 1e-110, 1e110);
    int exponent = (int) Math.floor(Math.log10(size));
    double mantissa = size / Math.pow(10, exponent - (MAX_DIGITS - 1));
    long magnitude =
        (long) (exponent + EXPONENT_BIAS) << MANTISSA_BITS
            | (long) (bound > 0 ? Math.ceil(mantissa) : Math.floor(mantissa));
    return TermIds.createId(tag, ((bound > 0 ? magnitude : -magnitude) + BIAS) << FORMAT_BITS);
  }

  static long encode(int tag, byte[] data, int start, int end) {
    boolean negative = data[start] == '-';
    int integerStart = negative ? start + 1 : start;
    int integerEnd = Digits.skipDigits(data, integerStart, end);
    long integer = Digits.parseUnpadded(data, integerStart, integerEnd);
    int fractionEnd = integerEnd;
    int fractionCount = 0;
    long fraction = 0;
    if (integerEnd < end && data[integerEnd] == '.') {
      fractionEnd = Digits.skipDigits(data, integerEnd + 1, end);
      fractionCount = fractionEnd - integerEnd - 1;
      fraction = Digits.parseDigits(data, integerEnd + 1, fractionEnd);
    }
    int integerCount = integerEnd - integerStart;
    if (integer < 0 || fraction < 0 || integerCount + fractionCount > Digits.MAX_COUNT) {
      return TermIds.UNBOUND;
    }
    long digits = integer * Digits.getPowerOfTen(fractionCount) + fraction;
    int digitCount = digits == 0 ? 1 + fractionCount : Digits.countDigits(digits);
    int exponent = digitCount - 1 - fractionCount;
    int notation = 0;
    if (fractionEnd < end) {
      if ((data[fractionEnd] | 0x20) != 'e' || integerCount != 1 || exponent != 0) {
        return TermIds.UNBOUND;
      }
      int signIndex = fractionEnd + 1;
      byte sign = signIndex < end ? data[signIndex] : 0;
      int exponentStart = sign == '-' || sign == '+' ? signIndex + 1 : signIndex;
      boolean padded = exponentStart > signIndex && end - exponentStart == 2;
      long written =
          padded
              ? Digits.parseDigits(data, exponentStart, end)
              : Digits.parseUnpadded(data, exponentStart, end);
      if (written < (sign == '-' ? 1 : 0)
          || written > (digits == 0 ? 0 : MAX_EXPONENT)
          || (sign == '+' && !padded)) {
        return TermIds.UNBOUND;
      }
      exponent = (int) (sign == '-' ? -written : written);
      notation = SCIENTIFIC | (data[fractionEnd] == 'e' ? LOWER_CASE : 0) | (padded ? PADDED : 0);
    }
    // Floats stay in the normal range, where they neither overflow nor round to zero.
    int exponentLimit = tag == TermIds.TAG_FLOAT ? 37 : MAX_EXPONENT;
    if (digitCount > MAX_DIGITS
        || Math.abs(exponent) > exponentLimit
        || (negative && digits == 0)) {
      return TermIds.UNBOUND;
    }
    long mantissa = digits * Digits.getPowerOfTen(MAX_DIGITS - digitCount);
    long magnitude =
        digits == 0 ? 0 : (long) (exponent + EXPONENT_BIAS) << MANTISSA_BITS | mantissa;
    long biased = (negative ? -magnitude : magnitude) + BIAS;
    return TermIds.createId(
        tag, biased << FORMAT_BITS | (long) digitCount << NOTATION_BITS | notation);
  }

  static void appendText(TermBatchBuilder builder, long id) {
    long signedMagnitude = getSignedMagnitude(id);
    int digitCount = ((int) id & ((1 << FORMAT_BITS) - 1)) >>> NOTATION_BITS;
    long digits = getMantissa(signedMagnitude) / Digits.getPowerOfTen(MAX_DIGITS - digitCount);
    int exponent = getExponent(signedMagnitude);
    boolean scientific = (id & SCIENTIFIC) != 0;
    int fractionCount = digitCount - 1 - (scientific ? 0 : exponent);
    long divisor = Digits.getPowerOfTen(fractionCount);
    if (signedMagnitude < 0) {
      builder.appendByte('-');
    }
    builder.appendDigits(digits / divisor, 1);
    if (fractionCount > 0) {
      builder.appendByte('.').appendDigits(digits % divisor, fractionCount);
    }
    if (scientific) {
      boolean padded = (id & PADDED) != 0;
      builder.appendByte((id & LOWER_CASE) != 0 ? 'e' : 'E');
      if (exponent < 0 || padded) {
        builder.appendByte(exponent < 0 ? '-' : '+');
      }
      builder.appendDigits(Math.abs(exponent), padded ? 2 : 1);
    }
  }

  private static long getSignedMagnitude(long id) {
    return (TermIds.getPayload(id) >>> FORMAT_BITS) - BIAS;
  }

  private static long getMantissa(long signedMagnitude) {
    return Math.abs(signedMagnitude) & ((1L << MANTISSA_BITS) - 1);
  }

  private static int getExponent(long signedMagnitude) {
    return signedMagnitude == 0
        ? 0
        : (int) (Math.abs(signedMagnitude) >>> MANTISSA_BITS) - EXPONENT_BIAS;
  }
}
