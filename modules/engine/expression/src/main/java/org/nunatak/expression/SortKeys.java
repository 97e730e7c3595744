package org.nunatak.expression;

import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.function.Supplier;
import net.sf.saxon.type.BuiltInAtomicType;
import net.sf.saxon.value.AtomicValue;
import net.sf.saxon.value.BooleanValue;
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

  /**
   * Returns a key in the same order, in which equal values follow their lexical form and datatype.
   */
  static byte[] createUniqueKey(Value value) {
    byte[] key = createKey(value);
    // Only these sections have equal values, and none of their keys is a prefix of another.
    boolean isNumberKey = key[0] >= Section.NUMBER.ordinal() && key[0] < Section.UNKNOWN.ordinal();
    return isNumberKey ? appendTerm(key, value) : key;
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
          : createNumberKey(
              Section.NUMBER, value.getDecimal(), () -> LongNumerals.getSignificantDigits(value));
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
    TimeValue time = TimeValue.fromTerm(value);
    if (time != null) {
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
    return appendTerm(new byte[] {(byte) Section.UNKNOWN.ordinal()}, value);
  }

  private static byte[] appendTerm(byte[] prefix, Value value) {
    Text text = value.getText();
    Text suffix = value.getSuffix();
    return ByteBuffer.allocate(prefix.length + text.getLength() + 2 + suffix.getLength())
        .put(prefix)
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

  private static byte[] createNumberKey(Section section, double number) {
    return startNumberKey(section, number, 0, 0).array();
  }

  private static byte[] createNumberKey(Section section, BigDecimal number) {
    return createNumberKey(section, number, () -> LongNumerals.getSignificantDigits(number));
  }

  /**
   * The key has the nearest double and the side of it on which {@code number} lies. Unless they are
   * equal, the exponent, all significant digits and a terminator follow, inverted if it is
   * negative.
   */
  private static byte[] createNumberKey(
      Section section, BigDecimal number, Supplier<String> significantDigits) {
    double nearest = Math.clamp(number.doubleValue(), -Double.MAX_VALUE, Double.MAX_VALUE);
    int side = number.compareTo(BigDecimal.valueOf(nearest));
    if (side == 0) {
      return createNumberKey(section, nearest);
    }
    byte[] digits = significantDigits.get().getBytes(StandardCharsets.US_ASCII);
    int mask = number.signum() < 0 ? -1 : 0;
    for (int index = 0; index < digits.length; index++) {
      digits[index] = (byte) (digits[index] ^ mask);
    }
    return startNumberKey(section, nearest, side, Integer.BYTES + digits.length + 1)
        .putInt((number.precision() - number.scale()) ^ Integer.MIN_VALUE ^ mask)
        .put(digits)
        .put((byte) mask)
        .array();
  }

  private static ByteBuffer startNumberKey(
      Section section, double nearest, int side, int suffixLength) {
    return startKey(section, Long.BYTES + 1 + suffixLength)
        .putLong(getOrderedBits(nearest == 0 ? 0 : nearest))
        .put((byte) (side + 1));
  }

  static long getOrderedBits(double number) {
    long bits = Double.doubleToLongBits(number);
    return bits < 0 ? ~bits : bits | Long.MIN_VALUE;
  }

  private static ByteBuffer startKey(Section section, int length) {
    return ByteBuffer.allocate(1 + length).put((byte) section.ordinal());
  }
}
