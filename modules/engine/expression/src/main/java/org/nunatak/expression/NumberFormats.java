package org.nunatak.expression;

import java.math.BigDecimal;

/** The lexical forms of computed numbers. Equal numbers of one datatype have one form. */
final class NumberFormats {
  private NumberFormats() {}

  /** Returns the canonical form of XSD 1.0, which is also a decimal in Turtle: 1.0, not 1. */
  static String formatDecimal(BigDecimal number) {
    BigDecimal stripped = number.stripTrailingZeros();
    return stripped.toPlainString() + (stripped.scale() <= 0 ? ".0" : "");
  }

  /** Returns the shortest digits, with an exponent so that the form is also a double in Turtle. */
  static String formatDouble(double number) {
    String text = Double.toString(number).replace("Infinity", "INF");
    return Double.isFinite(number) && text.indexOf('E') < 0 ? text + "e0" : text;
  }

  static String formatFloat(float number) {
    return Float.toString(number).replace("Infinity", "INF");
  }
}
