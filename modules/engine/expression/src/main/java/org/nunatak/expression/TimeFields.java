package org.nunatak.expression;

import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.Set;
import net.sf.saxon.type.BuiltInAtomicType;
import net.sf.saxon.value.CalendarValue;
import net.sf.saxon.value.DateTimeValue;
import net.sf.saxon.value.DayTimeDurationValue;
import org.apache.jena.sparql.expr.E_DateTimeDay;
import org.apache.jena.sparql.expr.E_DateTimeHours;
import org.apache.jena.sparql.expr.E_DateTimeMinutes;
import org.apache.jena.sparql.expr.E_DateTimeMonth;
import org.apache.jena.sparql.expr.E_DateTimeSeconds;
import org.apache.jena.sparql.expr.E_DateTimeTZ;
import org.apache.jena.sparql.expr.E_DateTimeTimezone;
import org.apache.jena.sparql.expr.E_DateTimeYear;
import org.apache.jena.sparql.expr.Expr;
import org.jspecify.annotations.Nullable;
import org.nunatak.term.InlineDates;
import org.nunatak.term.TermBytes;
import org.nunatak.term.TermIds;

/** The accessors of dateTimes. Each also applies to the other types that have its field. */
enum TimeFields {
  YEAR,
  MONTH,
  DAY,
  HOURS,
  MINUTES,
  SECONDS,
  TIMEZONE,
  TZ;

  private static final int MILLIS_PER_MINUTE = 60_000;
  private static final int OFFSET_LENGTH = "+00:00".length();

  /** Returns the accessor at the root of {@code expr}, or null if it is none of these. */
  static @Nullable TimeFields fromExpr(Expr expr) {
    return switch (expr) {
      case E_DateTimeYear _ -> YEAR;
      case E_DateTimeMonth _ -> MONTH;
      case E_DateTimeDay _ -> DAY;
      case E_DateTimeHours _ -> HOURS;
      case E_DateTimeMinutes _ -> MINUTES;
      case E_DateTimeSeconds _ -> SECONDS;
      case E_DateTimeTimezone _ -> TIMEZONE;
      case E_DateTimeTZ _ -> TZ;
      default -> null;
    };
  }

  /** Stores the field of {@code time} in {@code result} and returns that, or null on error. */
  @Nullable Value getField(Value time, Value result) {
    long id = time.getId();
    int tag = TermIds.getTag(id);
    if (tag != TermIds.TAG_DATE_TIME && (tag != TermIds.TAG_DATE || compareTo(DAY) > 0)) {
      return getParsedField(time, result);
    }
    return switch (this) {
      case YEAR -> result.setInteger(InlineDates.getLocalDate(id).getYear());
      case MONTH -> result.setInteger(InlineDates.getLocalDate(id).getMonthValue());
      case DAY -> result.setInteger(InlineDates.getLocalDate(id).getDayOfMonth());
      case HOURS -> result.setInteger(InlineDates.getLocalMillisOfDay(id) / MILLIS_PER_MINUTE / 60);
      case MINUTES ->
          result.setInteger(InlineDates.getLocalMillisOfDay(id) / MILLIS_PER_MINUTE % 60);
      case SECONDS ->
          result.setQuotient(InlineDates.getLocalMillisOfDay(id) % MILLIS_PER_MINUTE, 1000);
      case TIMEZONE, TZ -> getParsedField(time, result);
    };
  }

  /** Like {@link #getField}, but a {@code time} of another primitive type is an error. */
  @Nullable Value getFieldOfType(BuiltInAtomicType type, Value time, Value result) {
    TimeValue parsed = TimeValue.fromTerm(time);
    return parsed != null && parsed.getPrimitiveType().equals(type) ? getField(time, result) : null;
  }

  private @Nullable Value getParsedField(Value time, Value result) {
    TimeValue parsed = TimeValue.fromTerm(time);
    if (parsed == null || !isFieldOf(parsed.getPrimitiveType())) {
      return null;
    }
    CalendarValue value = parsed.fields();
    DateTimeValue fields = value.toDateTime();
    return switch (this) {
      case YEAR -> result.setInteger(new BigDecimal(parsed.getYear()));
      case MONTH -> result.setInteger(fields.getMonth());
      case DAY -> result.setInteger(fields.getDay());
      case HOURS -> result.setInteger(fields.getHour());
      case MINUTES -> result.setInteger(fields.getMinute());
      case SECONDS ->
          result.setDecimal(
              BigDecimal.valueOf(fields.getSecond() * 1_000_000_000L + fields.getNanosecond(), 9));
      case TIMEZONE ->
          value.hasTimezone()
              ? XsdValues.storeValue(
                  DayTimeDurationValue.fromSeconds(
                      BigDecimal.valueOf(60L * value.getTimezoneInMinutes())),
                  result)
              : null;
      case TZ -> {
        byte[] text = time.getText().toString().strip().getBytes(StandardCharsets.UTF_8);
        int length = !value.hasTimezone() ? 0 : text[text.length - 1] == 'Z' ? 1 : OFFSET_LENGTH;
        yield result.setText(TermBytes.STRING, text, text.length - length, text.length);
      }
    };
  }

  boolean isFieldOf(BuiltInAtomicType type) {
    return type.equals(BuiltInAtomicType.DATE_TIME)
        || switch (this) {
          case YEAR ->
              Set.of(
                      BuiltInAtomicType.DATE,
                      BuiltInAtomicType.G_YEAR,
                      BuiltInAtomicType.G_YEAR_MONTH)
                  .contains(type);
          case MONTH ->
              Set.of(
                      BuiltInAtomicType.DATE,
                      BuiltInAtomicType.G_YEAR_MONTH,
                      BuiltInAtomicType.G_MONTH,
                      BuiltInAtomicType.G_MONTH_DAY)
                  .contains(type);
          case DAY ->
              Set.of(BuiltInAtomicType.DATE, BuiltInAtomicType.G_MONTH_DAY, BuiltInAtomicType.G_DAY)
                  .contains(type);
          case HOURS, MINUTES, SECONDS -> type.equals(BuiltInAtomicType.TIME);
          case TIMEZONE, TZ -> true;
        };
  }
}
