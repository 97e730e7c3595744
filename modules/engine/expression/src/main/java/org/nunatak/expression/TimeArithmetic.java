package org.nunatak.expression;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.LocalDateTime;
import net.sf.saxon.type.BuiltInAtomicType;
import net.sf.saxon.value.AtomicValue;
import net.sf.saxon.value.CalendarValue;
import net.sf.saxon.value.DateTimeValue;
import net.sf.saxon.value.DateValue;
import net.sf.saxon.value.DayTimeDurationValue;
import net.sf.saxon.value.DecimalValue;
import net.sf.saxon.value.DurationValue;
import net.sf.saxon.value.NumericValue;
import org.jspecify.annotations.Nullable;

/**
 * One operator on dates, times and the subtypes of xsd:duration. Saxon miscounts days before 4713
 * BC and scales durations by doubles, so it computes only the other cases.
 */
record TimeArithmetic(Arithmetic operator, XPathCall fallback) {
  private static final int NANOSECOND_SCALE = 9;

  /** Saxon counts the days of a duration in 32 bits. */
  private static final BigDecimal MAX_DURATION_SECONDS =
      BigDecimal.valueOf(86_400L * Integer.MAX_VALUE);

  /** Returns the result, or null for an error. The operands are within a million years. */
  @Nullable AtomicValue computeValue(AtomicValue left, AtomicValue right) {
    boolean isCommutative = operator == Arithmetic.ADD || operator == Arithmetic.MULTIPLY;
    if (isCommutative
        && (left instanceof NumericValue
            ? right instanceof DurationValue
            : left instanceof DurationValue && right instanceof CalendarValue)) {
      return computeValue(right, left);
    }
    boolean isAdditive = operator == Arithmetic.ADD || operator == Arithmetic.SUBTRACT;
    if (isAdditive && hasDate(left) && right instanceof DayTimeDurationValue duration) {
      BigDecimal seconds = duration.getTotalSeconds();
      return addSeconds(
          (CalendarValue) left, operator == Arithmetic.ADD ? seconds : seconds.negate());
    }
    if (operator == Arithmetic.SUBTRACT
        && hasDate(left)
        && left.getPrimitiveType().equals(right.getPrimitiveType())) {
      return createDuration(
          TemporalValues.getEpochSeconds((CalendarValue) left)
              .subtract(TemporalValues.getEpochSeconds((CalendarValue) right)));
    }
    if (!isAdditive
        && left instanceof DayTimeDurationValue duration
        && right instanceof NumericValue number
        && Double.isFinite(number.getDoubleValue())) {
      return scaleDuration(
          duration.getTotalSeconds(),
          number instanceof DecimalValue decimal
              ? decimal.getDecimalValue()
              : new BigDecimal(number.getStringValue()));
    }
    return fallback.computeValue(left, right);
  }

  private static boolean hasDate(AtomicValue value) {
    return value instanceof DateValue || value instanceof DateTimeValue;
  }

  private static AtomicValue addSeconds(CalendarValue time, BigDecimal seconds) {
    DateTimeValue start = time.toDateTime();
    LocalDateTime end =
        LocalDateTime.of(
                start.getYear(),
                start.getMonth(),
                start.getDay(),
                start.getHour(),
                start.getMinute(),
                start.getSecond(),
                start.getNanosecond())
            .plusSeconds(seconds.longValue())
            .plusNanos(
                seconds.remainder(BigDecimal.ONE).movePointRight(NANOSECOND_SCALE).longValue());
    DateTimeValue result =
        new DateTimeValue(
            end.getYear(),
            (byte) end.getMonthValue(),
            (byte) end.getDayOfMonth(),
            (byte) end.getHour(),
            (byte) end.getMinute(),
            (byte) end.getSecond(),
            end.getNano(),
            /* hasNoYearZero= */ false,
            time.getTimezoneInMinutes(),
            BuiltInAtomicType.DATE_TIME);
    return time instanceof DateValue ? result.toDateValue() : result;
  }

  private @Nullable AtomicValue scaleDuration(BigDecimal seconds, BigDecimal number) {
    if (operator == Arithmetic.MULTIPLY) {
      return createDuration(
          seconds.multiply(number).setScale(NANOSECOND_SCALE, RoundingMode.HALF_EVEN));
    }
    return number.signum() == 0
        ? null
        : createDuration(seconds.divide(number, NANOSECOND_SCALE, RoundingMode.HALF_EVEN));
  }

  private static @Nullable AtomicValue createDuration(BigDecimal seconds) {
    return seconds.abs().compareTo(MAX_DURATION_SECONDS) > 0
        ? null
        : DayTimeDurationValue.fromSeconds(seconds);
  }
}
