package org.nunatak.expression;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.time.LocalDate;
import java.util.Objects;
import javax.xml.datatype.DatatypeConstants;
import javax.xml.datatype.Duration;
import javax.xml.datatype.XMLGregorianCalendar;
import org.apache.jena.sparql.expr.NodeValue;
import org.nunatak.term.InlineDates;
import org.nunatak.term.TermIds;

/**
 * Encodes terms as bytes whose unsigned order is that of ORDER BY. Equal values have equal keys.
 * Where SPARQL leaves the order open, it is that of {@link Section}.
 */
final class SortKeys {
  static final byte[] UNBOUND_KEY = new byte[0];

  private static final long MAX_EXACT = 1_000_000_000_000_000L;

  private enum Section {
    BLANK,
    IRI,
    STRING,
    LANGUAGE_STRING,
    NUMBER,
    BOOLEAN,
    DATE_TIME,
    DATE,
    TIME,
    DURATION,
    UNKNOWN
  }

  private SortKeys() {}

  static byte[] createKey(Value value) {
    return switch (value.getKind()) {
      case BLANK -> createTextKey(Section.BLANK, value);
      case IRI -> createTextKey(Section.IRI, value);
      case STRING -> createTextKey(Section.STRING, value);
      case LANGUAGE_STRING -> createTextKey(Section.LANGUAGE_STRING, value);
      default -> createTypedKey(value);
    };
  }

  private static byte[] createTypedKey(Value value) {
    long id = value.getId();
    int tag = TermIds.getTag(id);
    NumberType numberType = value.getNumberType();
    if (numberType != NumberType.NONE) {
      boolean fitsDouble =
          numberType == NumberType.FLOAT
              || numberType == NumberType.DOUBLE
              || (numberType != NumberType.BIG && Math.abs(value.getExactValue()) < MAX_EXACT);
      return fitsDouble
          ? createNumberKey(Section.NUMBER, value.getDouble())
          : createNumberKey(Section.NUMBER, value.getDecimal());
    }
    if (tag == TermIds.TAG_DATE || tag == TermIds.TAG_DATE_TIME) {
      return createNumberKey(
          tag == TermIds.TAG_DATE ? Section.DATE : Section.DATE_TIME,
          (double) InlineDates.getEpochMillis(id));
    }
    NodeValue parsed = value.getNodeValue();
    if (parsed.isBoolean()) {
      return createNumberKey(Section.BOOLEAN, parsed.getBoolean() ? 1 : 0);
    }
    if (parsed.hasDateTime()) {
      Section section =
          parsed.isDate() ? Section.DATE : parsed.isTime() ? Section.TIME : Section.DATE_TIME;
      return createNumberKey(section, getEpochMillis(parsed.getDateTime()));
    }
    if (parsed.isDuration()) {
      return createNumberKey(Section.DURATION, getAverageSeconds(parsed.getDuration()));
    }
    Text text = value.getText();
    Text suffix = value.getSuffix();
    return startKey(Section.UNKNOWN, text.getLength() + 2 + suffix.getLength())
        .put(text.data, text.start, text.getLength())
        .put((byte) 0)
        .put(value.getTypeByte())
        .put(suffix.data, suffix.start, suffix.getLength())
        .array();
  }

  private static byte[] createTextKey(Section section, Value value) {
    Text text = value.getText();
    Text tag = value.getSuffix();
    return startKey(section, tag.getLength() + 1 + text.getLength())
        .put(tag.data, tag.start, tag.getLength())
        .put((byte) 0)
        .put(text.data, text.start, text.getLength())
        .array();
  }

  /** A number is a series of doubles that sum to it and end with zero, so no digit is lost. */
  private static byte[] createNumberKey(Section section, double number) {
    ByteBuffer key = startKey(section, number == 0 ? Long.BYTES : 2 * Long.BYTES);
    return (number == 0 ? key : key.putLong(getOrderedBits(number)))
        .putLong(getOrderedBits(0))
        .array();
  }

  private static byte[] createNumberKey(Section section, BigDecimal number) {
    LongArrayList parts = new LongArrayList();
    BigDecimal remainder = number;
    for (double part = remainder.doubleValue(); part != 0; part = remainder.doubleValue()) {
      double finitePart = Math.clamp(part, -Double.MAX_VALUE, Double.MAX_VALUE);
      parts.add(getOrderedBits(finitePart));
      remainder =
          finitePart == part ? remainder.subtract(BigDecimal.valueOf(part)) : BigDecimal.ZERO;
    }
    ByteBuffer key = ByteBuffer.allocate(1 + (parts.size() + 1) * Long.BYTES);
    key.put((byte) section.ordinal());
    parts.forEach((long bits) -> key.putLong(bits));
    return key.putLong(getOrderedBits(0)).array();
  }

  static long getOrderedBits(double number) {
    long bits = Double.doubleToLongBits(number);
    return bits < 0 ? ~bits : bits | Long.MIN_VALUE;
  }

  private static ByteBuffer startKey(Section section, int length) {
    return ByteBuffer.allocate(1 + length).put((byte) section.ordinal());
  }

  /** Missing fields take their least value, and a missing zone is UTC. */
  private static BigDecimal getEpochMillis(XMLGregorianCalendar time) {
    int year = Math.clamp(getField(time.getYear(), 1972), -999_999_999, 999_999_999);
    long day =
        LocalDate.of(year, getField(time.getMonth(), 1), 1).toEpochDay()
            + getField(time.getDay(), 1)
            - 1;
    long minutes =
        (day * 24 + getField(time.getHour(), 0)) * 60
            + getField(time.getMinute(), 0)
            - getField(time.getTimezone(), 0);
    return BigDecimal.valueOf(minutes * 60 + getField(time.getSecond(), 0))
        .add(Objects.requireNonNullElse(time.getFractionalSecond(), BigDecimal.ZERO))
        .movePointRight(3);
  }

  private static int getField(int field, int defaultValue) {
    return field == DatatypeConstants.FIELD_UNDEFINED ? defaultValue : field;
  }

  private static double getAverageSeconds(Duration duration) {
    DatatypeConstants.Field[] fields = {
      DatatypeConstants.YEARS, DatatypeConstants.MONTHS, DatatypeConstants.DAYS,
      DatatypeConstants.HOURS, DatatypeConstants.MINUTES, DatatypeConstants.SECONDS
    };
    double[] fieldSeconds = {31_556_952, 2_629_746, 86_400, 3600, 60, 1};
    double seconds = 0;
    for (int index = 0; index < fields.length; index++) {
      Number amount = duration.getField(fields[index]);
      seconds += amount == null ? 0 : amount.doubleValue() * fieldSeconds[index];
    }
    return duration.getSign() * seconds;
  }
}
