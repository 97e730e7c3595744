package org.nunatak.expression;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import net.sf.saxon.type.BuiltInAtomicType;
import net.sf.saxon.value.AtomicValue;
import net.sf.saxon.value.BooleanValue;
import net.sf.saxon.value.CalendarValue;
import net.sf.saxon.value.DurationValue;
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
    AtomicValue parsed = value.getXsdValue();
    if (parsed instanceof BooleanValue truth) {
      return createNumberKey(Section.BOOLEAN, truth.getBooleanValue() ? 1 : 0);
    }
    if (parsed instanceof CalendarValue time) {
      BuiltInAtomicType type = time.getPrimitiveType();
      Section section =
          type.equals(BuiltInAtomicType.DATE)
              ? Section.DATE
              : type.equals(BuiltInAtomicType.TIME) ? Section.TIME : Section.DATE_TIME;
      return createNumberKey(section, TemporalValues.getEpochSeconds(time).movePointRight(3));
    }
    if (parsed instanceof DurationValue duration) {
      return createNumberKey(Section.DURATION, TemporalValues.getAverageSeconds(duration));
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
    return startKey(section, 2 * Long.BYTES)
        .putLong(getOrderedBits(number == 0 ? 0 : number))
        .putLong(getOrderedBits(0))
        .array();
  }

  private static byte[] createNumberKey(Section section, BigDecimal number) {
    if (number.signum() == 0) {
      return createNumberKey(section, 0);
    }
    LongArrayList parts = new LongArrayList();
    BigDecimal remainder = number;
    double estimate = Math.abs(number.doubleValue());
    if (estimate == 0 || Double.isInfinite(estimate)) {
      // Beyond the range of doubles, the nearest bound, the exponent and the mantissa follow.
      int exponent = number.precision() - number.scale();
      parts.add(getOrderedBits(estimate == 0 ? 0 : number.signum() * Double.MAX_VALUE));
      parts.add(getOrderedBits(number.signum() * (0x1p32 + exponent)));
      remainder = number.scaleByPowerOfTen(-exponent);
    }
    for (double part = remainder.doubleValue(); part != 0; part = remainder.doubleValue()) {
      parts.add(getOrderedBits(part));
      remainder = remainder.subtract(BigDecimal.valueOf(part));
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
}
