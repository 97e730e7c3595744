package org.nunatak.expression;

import java.math.BigDecimal;
import java.time.LocalDate;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.OptionalInt;
import net.sf.saxon.type.BuiltInAtomicType;
import net.sf.saxon.value.AtomicValue;
import net.sf.saxon.value.CalendarValue;
import net.sf.saxon.value.DateTimeValue;
import net.sf.saxon.value.DayTimeDurationValue;
import net.sf.saxon.value.DurationValue;
import net.sf.saxon.value.YearMonthDurationValue;
import org.jspecify.annotations.Nullable;

/** The order of dates, times and durations, and the arithmetic on them. */
final class TemporalValues {
  private static final int SECONDS_PER_DAY = 86_400;
  static final int YEARS_PER_CYCLE = 400;
  private static final long DAYS_PER_CYCLE = 146_097;
  private static final BigDecimal AVERAGE_MONTH_SECONDS = BigDecimal.valueOf(2_629_746);
  private static final BigDecimal AVERAGE_YEAR_SECONDS =
      AVERAGE_MONTH_SECONDS.multiply(BigDecimal.valueOf(12));
  private static final BigDecimal MAX_ZONE_SECONDS = BigDecimal.valueOf(14 * 3600);

  /**
   * A million years. Saxon counts days and months in 32 bits, and does not detect all overflows.
   */
  private static final BigDecimal MAX_OPERAND_SECONDS =
      AVERAGE_MONTH_SECONDS.multiply(BigDecimal.valueOf(12_000_000));

  /** XML Schema 1.1, section 3.3.6.1, orders durations by adding them to these dates. */
  private static final List<LocalDate> REFERENCE_DATES =
      List.of(
          LocalDate.of(1696, 9, 1),
          LocalDate.of(1697, 2, 1),
          LocalDate.of(1903, 3, 1),
          LocalDate.of(1903, 7, 1));

  private TemporalValues() {}

  /** Returns the first instant of {@code time} in seconds since 1970. A missing zone is UTC. */
  static BigDecimal getEpochSeconds(TimeValue time) {
    BigDecimal seconds = getEpochSeconds(time.fields());
    return time.isShifted()
        ? seconds.add(new BigDecimal(time.yearOffset()).multiply(AVERAGE_YEAR_SECONDS))
        : seconds;
  }

  static BigDecimal getEpochSeconds(CalendarValue time) {
    DateTimeValue start = time.toDateTime();
    // The calendar repeats in cycles, and LocalDate has fewer years than XSD values do.
    long day =
        LocalDate.of(
                    Math.floorMod(start.getYear(), YEARS_PER_CYCLE),
                    start.getMonth(),
                    start.getDay())
                .toEpochDay()
            + Math.floorDiv(start.getYear(), YEARS_PER_CYCLE) * DAYS_PER_CYCLE;
    long minutes =
        (day * 24 + start.getHour()) * 60
            + start.getMinute()
            - (time.hasTimezone() ? time.getTimezoneInMinutes() : 0);
    return BigDecimal.valueOf(minutes * 60 + start.getSecond())
        .add(BigDecimal.valueOf(start.getNanosecond(), 9));
  }

  /** Returns a length that orders durations consistently with {@link #compareDurations}. */
  static BigDecimal getAverageSeconds(DurationValue duration) {
    return AVERAGE_MONTH_SECONDS
        .multiply(BigDecimal.valueOf(duration.getTotalMonths()))
        .add(duration.getTotalSeconds());
  }

  /**
   * Returns the order of two values of one primitive type. As the W3C tests require, two dates have
   * none if it depends on the zone that only one of them lacks.
   */
  static OptionalInt compareTimes(TimeValue left, TimeValue right) {
    return left.getPrimitiveType().equals(BuiltInAtomicType.DATE)
            && dependsOnMissingZone(left, right)
        ? OptionalInt.empty()
        : OptionalInt.of(getEpochSeconds(left).compareTo(getEpochSeconds(right)));
  }

  /** Returns whether the order of two values depends on the zone that only one of them lacks. */
  static boolean dependsOnMissingZone(TimeValue left, TimeValue right) {
    return left.fields().hasTimezone() != right.fields().hasTimezone()
        && getEpochSeconds(left).subtract(getEpochSeconds(right)).abs().compareTo(MAX_ZONE_SECONDS)
            <= 0;
  }

  /** Returns the order of two durations, or none if it depends on the lengths of months. */
  static OptionalInt compareDurations(DurationValue left, DurationValue right) {
    BigDecimal seconds = left.getTotalSeconds().subtract(right.getTotalSeconds());
    if (left.getTotalMonths() == right.getTotalMonths()) {
      return OptionalInt.of(seconds.signum());
    }
    int[] orders =
        REFERENCE_DATES.stream()
            .mapToLong(date ->
                ChronoUnit.DAYS.between(
                    date.plusMonths(right.getTotalMonths()),
                    date.plusMonths(left.getTotalMonths())))
            .mapToInt(days -> seconds.add(BigDecimal.valueOf(days * SECONDS_PER_DAY)).signum())
            .distinct()
            .toArray();
    // Durations with different months are never equal, not even 400 years and 146,097 days.
    return orders.length == 1 && orders[0] != 0 ? OptionalInt.of(orders[0]) : OptionalInt.empty();
  }

  /**
   * Applies the XPath {@code operator}. XPath defines it only on the two subtypes of xsd:duration,
   * so an xsd:duration takes part with its months first, and then with its seconds.
   */
  static @Nullable AtomicValue applyOperator(
      TimeArithmetic operator, AtomicValue left, AtomicValue right) {
    if (isTooLarge(left) || isTooLarge(right)) {
      return null;
    }
    if (!left.getItemType().equals(BuiltInAtomicType.DURATION)
        && !right.getItemType().equals(BuiltInAtomicType.DURATION)) {
      return operator.computeValue(left, right);
    }
    if (left instanceof CalendarValue || right instanceof CalendarValue) {
      AtomicValue time = left instanceof CalendarValue ? left : right;
      DurationValue duration = (DurationValue) (left instanceof CalendarValue ? right : left);
      if (duration.getTotalMonths() != 0) {
        AtomicValue months = extractMonths(duration);
        time =
            left instanceof CalendarValue
                ? operator.computeValue(time, months)
                : operator.computeValue(months, time);
      }
      if (time == null) {
        return null;
      }
      return left instanceof CalendarValue
          ? operator.computeValue(time, extractSeconds(right))
          : operator.computeValue(extractSeconds(left), time);
    }
    AtomicValue months = operator.computeValue(extractMonths(left), extractMonths(right));
    AtomicValue seconds = operator.computeValue(extractSeconds(left), extractSeconds(right));
    if (months instanceof DurationValue monthPart && seconds instanceof DurationValue secondPart) {
      return combineDurations(monthPart, secondPart);
    }
    // A quotient of two durations is defined if both have only months, or both only seconds.
    if (left instanceof DurationValue dividend && right instanceof DurationValue divisor) {
      if (dividend.getTotalMonths() == 0 && divisor.getTotalMonths() == 0) {
        return seconds;
      }
      if (dividend.getTotalSeconds().signum() == 0 && divisor.getTotalSeconds().signum() == 0) {
        return months;
      }
    }
    return null;
  }

  private static boolean isTooLarge(AtomicValue operand) {
    BigDecimal seconds =
        switch (operand) {
          case CalendarValue time -> getEpochSeconds(time);
          case DurationValue duration -> getAverageSeconds(duration);
          default -> BigDecimal.ZERO;
        };
    return seconds.abs().compareTo(MAX_OPERAND_SECONDS) > 0;
  }

  private static AtomicValue extractMonths(AtomicValue operand) {
    return operand instanceof DurationValue duration
        ? YearMonthDurationValue.fromMonths(duration.getTotalMonths())
        : operand;
  }

  private static AtomicValue extractSeconds(AtomicValue operand) {
    return operand instanceof DurationValue duration
        ? DayTimeDurationValue.fromSeconds(duration.getTotalSeconds())
        : operand;
  }

  /** Returns null if the parts have opposite signs, which no duration can express. */
  private static @Nullable DurationValue combineDurations(
      DurationValue months, DurationValue seconds) {
    return months.signum() * seconds.signum() < 0
        ? null
        : new DurationValue(
            0,
            months.getTotalMonths(),
            0,
            0,
            0,
            seconds.getTotalSeconds().longValue(),
            seconds.signum() * Math.abs(seconds.getNanoseconds()),
            BuiltInAtomicType.DURATION);
  }
}
