package org.nunatak.expression;

import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import net.sf.saxon.type.BuiltInAtomicType;
import net.sf.saxon.value.AtomicValue;
import net.sf.saxon.value.CalendarValue;
import org.jspecify.annotations.Nullable;

/**
 * A date, time or partial date with a year of any size. Saxon's years have 32 bits, so a larger one
 * is shifted by whole cycles of the calendar, which changes no other field.
 *
 * @param yearOffset the true year minus that of {@code fields}
 */
record TimeValue(CalendarValue fields, BigInteger yearOffset) {
  private static final Pattern LONG_YEAR =
      Pattern.compile(
          "\\s*+(-?[1-9][0-9]{8,%d}+)(?![0-9])(.*)".formatted(Value.MAX_DIGIT_COUNT - 1),
          Pattern.DOTALL);
  private static final int FIRST_SHIFTED_YEAR = 2000;
  private static final int SHIFTED_YEAR_LENGTH = 4;

  /** Returns the value of {@code term}, or null if it has no date or time. */
  static @Nullable TimeValue fromTerm(Value term) {
    AtomicValue value = term.getXsdValue();
    if (value != null) {
      return value instanceof CalendarValue time ? new TimeValue(time, BigInteger.ZERO) : null;
    }
    BuiltInAtomicType type = term.isLiteral() ? XsdValues.findType(term) : null;
    return type == null ? null : parseLongYear(term.getText(), type);
  }

  /**
   * Returns the value of {@code text}, or null unless it is valid and has nine or more year digits.
   */
  static @Nullable TimeValue parseLongYear(Text text, BuiltInAtomicType type) {
    if (!TimeFields.YEAR.isFieldOf(type.getPrimitiveAtomicType())) {
      return null;
    }
    Matcher parts = LONG_YEAR.matcher(text.toString());
    if (!parts.matches()) {
      return null;
    }
    BigInteger year = new BigInteger(parts.group(1));
    int shiftedYear =
        FIRST_SHIFTED_YEAR
            + year.mod(BigInteger.valueOf(TemporalValues.YEARS_PER_CYCLE)).intValue();
    byte[] shiftedText = (shiftedYear + parts.group(2)).getBytes(StandardCharsets.UTF_8);
    return XsdValues.parseText(Text.wrapBytes(shiftedText), type) instanceof CalendarValue time
        ? new TimeValue(time, year.subtract(BigInteger.valueOf(shiftedYear)))
        : null;
  }

  boolean isShifted() {
    return yearOffset.signum() != 0;
  }

  BuiltInAtomicType getPrimitiveType() {
    return fields.getPrimitiveType();
  }

  BigInteger getYear() {
    return yearOffset.add(BigInteger.valueOf(fields.toDateTime().getYear()));
  }

  /**
   * Returns the cast of this shifted value to {@code type}, in {@code result}, or null for an
   * error.
   */
  @Nullable Value castTo(BuiltInAtomicType type, Value result) {
    AtomicValue cast = XsdValues.castValue(fields, type);
    if (cast == null) {
      return null;
    }
    String text = cast.getStringValue();
    boolean hasYear =
        !(cast instanceof CalendarValue) || TimeFields.YEAR.isFieldOf(cast.getPrimitiveType());
    return XsdValues.storeText(
        hasYear ? getYear() + text.substring(SHIFTED_YEAR_LENGTH) : text, type, result);
  }
}
