package org.nunatak.term;

import java.time.LocalDate;
import java.time.Month;
import java.time.Year;

/**
 * Dates and dateTimes of the years 1 to 9999.
 *
 * <pre>
 * date      local day (22)                                         zone (7)
 * dateTime  milliseconds in UTC (49)   fraction digit count (2)    zone (7)
 * </pre>
 *
 * The zone is absent, Z, or an offset in quarter hours. A value with no zone is ordered as UTC.
 */
public final class InlineDates {
  public static final long MILLIS_PER_DAY = 86_400_000;

  private static final long FIRST_EPOCH_DAY = LocalDate.of(1, 1, 1).toEpochDay() - 1;
  private static final int DATE_LENGTH = 10;
  private static final int DATE_TIME_LENGTH = 19;
  private static final int ZONE_BITS = 7;
  private static final int FORMAT_BITS = ZONE_BITS + 2;
  private static final int ZONE_ABSENT = 0;
  private static final int ZONE_Z = 1;
  private static final int MAX_QUARTER_HOURS = 56;
  private static final int ZONE_ZERO_OFFSET = 2 + MAX_QUARTER_HOURS;

  private InlineDates() {}

  public static boolean hasZone(long id) {
    return getZone(id) != ZONE_ABSENT;
  }

  /** Returns the first instant of the value, in milliseconds since 1970. */
  public static long getEpochMillis(long id) {
    return getInstant(id) + FIRST_EPOCH_DAY * MILLIS_PER_DAY;
  }

  private static long getInstant(long id) {
    long payload = TermIds.getPayload(id);
    return TermIds.getTag(id) == TermIds.TAG_DATE
        ? (payload >>> ZONE_BITS) * MILLIS_PER_DAY - getOffsetMillis(getZone(id))
        : payload >>> FORMAT_BITS;
  }

  /** Returns the date as written. */
  public static LocalDate getLocalDate(long id) {
    return LocalDate.ofEpochDay(getLocalMillis(id) / MILLIS_PER_DAY + FIRST_EPOCH_DAY);
  }

  /** Returns the time of a dateTime as written, in milliseconds since midnight. */
  public static int getLocalMillisOfDay(long id) {
    return (int) (getLocalMillis(id) % MILLIS_PER_DAY);
  }

  /** Returns the first ID with {@code tag} at {@code epochMillis}; a date ignores its zone. */
  public static long findLowerBound(int tag, long epochMillis) {
    long clamped = Math.max(0, epochMillis - FIRST_EPOCH_DAY * MILLIS_PER_DAY);
    return TermIds.createId(
        tag,
        tag == TermIds.TAG_DATE ? (clamped / MILLIS_PER_DAY) << ZONE_BITS : clamped << FORMAT_BITS);
  }

  static long encodeDate(byte[] data, int start, int end) {
    long day = end - start >= DATE_LENGTH ? parseDay(data, start) : -1;
    int zone = day >= 0 ? parseZone(data, start + DATE_LENGTH, end) : -1;
    return zone < 0 ? TermIds.UNBOUND : TermIds.createId(TermIds.TAG_DATE, day << ZONE_BITS | zone);
  }

  static long encodeDateTime(byte[] data, int start, int end) {
    if (end - start < DATE_TIME_LENGTH || data[start + 10] != 'T' || data[start + 16] != ':') {
      return TermIds.UNBOUND;
    }
    long day = parseDay(data, start);
    long minutes = parseMinutes(data, start + 11);
    long seconds = Digits.parseDigits(data, start + 17, start + DATE_TIME_LENGTH);
    int zoneStart = start + DATE_TIME_LENGTH;
    int fractionCount = 0;
    long fraction = 0;
    if (zoneStart < end && data[zoneStart] == '.') {
      int fractionStart = zoneStart + 1;
      zoneStart = Digits.skipDigits(data, fractionStart, end);
      fractionCount = zoneStart - fractionStart;
      fraction = fractionCount <= 3 ? Digits.parseDigits(data, fractionStart, zoneStart) : -1;
    }
    int zone = parseZone(data, zoneStart, end);
    if (day < 0 || minutes < 0 || seconds < 0 || seconds > 59 || fraction < 0 || zone < 0) {
      return TermIds.UNBOUND;
    }
    long instant =
        day * MILLIS_PER_DAY
            + (minutes * 60 + seconds) * 1000
            + fraction * Digits.getPowerOfTen(3 - fractionCount)
            - getOffsetMillis(zone);
    return TermIds.createId(
        TermIds.TAG_DATE_TIME, instant << FORMAT_BITS | (long) fractionCount << ZONE_BITS | zone);
  }

  static void appendText(TermBatchBuilder builder, long id) {
    LocalDate date = getLocalDate(id);
    builder.appendDigits(date.getYear(), 4).appendByte('-');
    builder.appendDigits(date.getMonthValue(), 2).appendByte('-');
    builder.appendDigits(date.getDayOfMonth(), 2);
    if (TermIds.getTag(id) == TermIds.TAG_DATE_TIME) {
      long millis = getLocalMillis(id) % MILLIS_PER_DAY;
      appendMinutes(builder.appendByte('T'), millis / 60_000);
      builder.appendByte(':').appendDigits(millis / 1000 % 60, 2);
      int fractionCount = (int) (id >>> ZONE_BITS) & 3;
      if (fractionCount > 0) {
        long fraction = millis % 1000 / Digits.getPowerOfTen(3 - fractionCount);
        builder.appendByte('.').appendDigits(fraction, fractionCount);
      }
    }
    int zone = getZone(id);
    if (zone == ZONE_Z) {
      builder.appendByte('Z');
    } else if (zone != ZONE_ABSENT) {
      builder.appendByte(zone < ZONE_ZERO_OFFSET ? '-' : '+');
      appendMinutes(builder, Math.abs(zone - ZONE_ZERO_OFFSET) * 15L);
    }
  }

  private static void appendMinutes(TermBatchBuilder builder, long minutes) {
    builder.appendDigits(minutes / 60, 2).appendByte(':').appendDigits(minutes % 60, 2);
  }

  private static long getLocalMillis(long id) {
    return getInstant(id) + getOffsetMillis(getZone(id));
  }

  private static int getZone(long id) {
    return (int) id & ((1 << ZONE_BITS) - 1);
  }

  private static long getOffsetMillis(int zone) {
    return zone <= ZONE_Z ? 0 : (zone - ZONE_ZERO_OFFSET) * 900_000L;
  }

  /** Parses YYYY-MM-DD, or returns -1. */
  private static long parseDay(byte[] data, int start) {
    int year = (int) Digits.parseDigits(data, start, start + 4);
    int month = (int) Digits.parseDigits(data, start + 5, start + 7);
    int day = (int) Digits.parseDigits(data, start + 8, start + DATE_LENGTH);
    boolean valid =
        data[start + 4] == '-'
            && data[start + 7] == '-'
            && year >= 1
            && month >= 1
            && month <= 12
            && day >= 1
            && day <= Month.of(month).length(Year.isLeap(year));
    return valid ? LocalDate.of(year, month, day).toEpochDay() - FIRST_EPOCH_DAY : -1;
  }

  /** Parses hh:mm, or returns -1. */
  private static long parseMinutes(byte[] data, int start) {
    long hours = Digits.parseDigits(data, start, start + 2);
    long minutes = Digits.parseDigits(data, start + 3, start + 5);
    boolean valid =
        data[start + 2] == ':' && hours >= 0 && hours <= 23 && minutes >= 0 && minutes <= 59;
    return valid ? hours * 60 + minutes : -1;
  }

  /** Returns the zone code of {@code data[start, end)}, or -1. */
  private static int parseZone(byte[] data, int start, int end) {
    if (start == end) {
      return ZONE_ABSENT;
    }
    if (end - start == 1 && data[start] == 'Z') {
      return ZONE_Z;
    }
    boolean negative = data[start] == '-';
    if (end - start != 6 || !(negative || data[start] == '+')) {
      return -1;
    }
    int minutes = (int) parseMinutes(data, start + 1);
    if (minutes < (negative ? 1 : 0) || minutes % 15 != 0 || minutes / 15 > MAX_QUARTER_HOURS) {
      return -1;
    }
    return ZONE_ZERO_OFFSET + (negative ? -minutes : minutes) / 15;
  }
}
