package org.nunatak.expression;

import com.google.common.base.CharMatcher;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Reads and compares integers and decimals of any length in linear time. Converting all digits to
 * binary would take quadratic time, and could not be cancelled.
 */
final class LongNumerals {
  /** More than the digits of any computed number, so that comparisons with those are exact. */
  static final int MAX_EXACT_DIGIT_COUNT = 8192;

  private static final Pattern NUMERAL =
      Pattern.compile("[ \t\r\n]*+([+-]?)(?=\\.?[0-9])([0-9]*+)(?:\\.([0-9]*+))?[ \t\r\n]*+");

  private static final CharMatcher ZERO = CharMatcher.is('0');

  private LongNumerals() {}

  /**
   * Returns the value of {@code numeral}, or null if it is malformed. Significant digits beyond
   * {@link #MAX_EXACT_DIGIT_COUNT} are replaced by one nonzero digit.
   */
  static @Nullable BigDecimal parseNumeral(Text numeral, boolean allowsFraction) {
    Matcher parts = NUMERAL.matcher(numeral.toString());
    if (!parts.matches() || (parts.group(3) != null && !allowsFraction)) {
      return null;
    }
    String fraction = parts.group(3) == null ? "" : parts.group(3);
    String allDigits = ZERO.trimLeadingFrom(parts.group(2) + fraction);
    String digits = ZERO.trimTrailingFrom(allDigits);
    if (digits.length() > MAX_EXACT_DIGIT_COUNT) {
      digits = digits.substring(0, MAX_EXACT_DIGIT_COUNT) + "1";
    }
    return digits.isEmpty()
        ? BigDecimal.ZERO
        : new BigDecimal(
            new BigInteger(parts.group(1) + digits),
            fraction.length() - (allDigits.length() - digits.length()));
  }

  /** Returns the exact order of two integers or decimals. */
  static int compareNumbers(Value left, Value right) {
    BigDecimal number = left.getDecimal();
    int order = number.compareTo(right.getDecimal());
    return order != 0 || number.precision() <= MAX_EXACT_DIGIT_COUNT
        ? order
        : number.signum()
            * Integer.signum(getSignificantDigits(left).compareTo(getSignificantDigits(right)));
  }

  /** Returns the digits of an integer or decimal, without leading and trailing zeros. */
  static String getSignificantDigits(Value number) {
    return number.getDecimal().precision() <= MAX_EXACT_DIGIT_COUNT
        ? getSignificantDigits(number.getDecimal())
        : ZERO.trimFrom(CharMatcher.inRange('0', '9').retainFrom(number.getText().toString()));
  }

  static String getSignificantDigits(BigDecimal number) {
    return ZERO.trimFrom(number.unscaledValue().abs().toString());
  }
}
