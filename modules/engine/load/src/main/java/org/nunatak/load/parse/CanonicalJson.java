package org.nunatak.load.parse;

import com.google.common.escape.Escaper;
import com.google.common.escape.Escapers;
import jakarta.json.JsonArray;
import jakarta.json.JsonNumber;
import jakarta.json.JsonObject;
import jakarta.json.JsonString;
import jakarta.json.JsonValue;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.TreeMap;

/**
 * Writes JSON literals as RFC 8785 prescribes; Titanium's writer rounds their numbers. Unlike that
 * RFC, it keeps all digits of an integer below 1e21 and of a number outside the range of a double.
 */
final class CanonicalJson {
  private static final int MAX_PLAIN_EXPONENT = 20;
  private static final int MIN_PLAIN_EXPONENT = -6;
  private static final Escaper ESCAPER = createEscaper();

  private CanonicalJson() {}

  private static Escaper createEscaper() {
    Escapers.Builder builder = Escapers.builder();
    for (char control = 0; control < ' '; control++) {
      builder.addEscape(control, "\\u%04x".formatted((int) control));
    }
    String characters = "\b\t\n\f\r\"\\";
    for (int index = 0; index < characters.length(); index++) {
      builder.addEscape(characters.charAt(index), "\\" + "btnfr\"\\".charAt(index));
    }
    return builder.build();
  }

  static String formatValue(JsonValue value) {
    StringBuilder text = new StringBuilder();
    appendValue(value, text);
    return text.toString();
  }

  private static void appendValue(JsonValue value, StringBuilder text) {
    int start = text.length();
    switch (value) {
      case JsonString string -> appendString(string.getString(), text);
      case JsonNumber number -> text.append(formatNumber(number.bigDecimalValue()));
      case JsonArray array -> {
        text.append('[');
        array.forEach(item -> appendValue(item, text.append(text.length() > start + 1 ? "," : "")));
        text.append(']');
      }
      case JsonObject object -> {
        text.append('{');
        new TreeMap<>(object)
            .forEach((key, item) -> {
              appendString(key, text.append(text.length() > start + 1 ? "," : ""));
              appendValue(item, text.append(':'));
            });
        text.append('}');
      }
      default -> text.append(value);
    }
  }

  private static void appendString(String string, StringBuilder text) {
    text.append('"').append(ESCAPER.escape(string)).append('"');
  }

  private static String formatNumber(BigDecimal original) {
    BigDecimal exact = original.stripTrailingZeros();
    if (exact.scale() <= 0 && getExponent(exact) <= MAX_PLAIN_EXPONENT) {
      return exact.toPlainString();
    }
    BigDecimal number = roundToDouble(exact);
    // Double.toString gives two digits also where one identifies the double, as for 5e-324.
    BigDecimal oneDigit = number.round(new MathContext(1));
    if (isInDoubleRange(number) && oneDigit.doubleValue() == number.doubleValue()) {
      number = oneDigit;
    }
    long exponent = getExponent(number);
    if (exponent >= MIN_PLAIN_EXPONENT && exponent <= MAX_PLAIN_EXPONENT) {
      return number.toPlainString();
    }
    return new BigDecimal(number.unscaledValue(), number.precision() - 1).toPlainString()
        + (exponent < 0 ? "e" : "e+")
        + exponent;
  }

  /** Returns the shortest form of the nearest double, or {@code number} outside their range. */
  static BigDecimal roundToDouble(BigDecimal number) {
    return isInDoubleRange(number)
        ? BigDecimal.valueOf(number.doubleValue()).stripTrailingZeros()
        : number;
  }

  private static boolean isInDoubleRange(BigDecimal number) {
    return Double.isFinite(number.doubleValue()) && number.doubleValue() != 0;
  }

  private static long getExponent(BigDecimal number) {
    return number.precision() - 1L - number.scale();
  }
}
