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

  /**
   * Returns the XPath cast to xsd:string of a finite, non-zero float or double.
   *
   * @param number the shortest decimal that identifies it
   */
  static String formatAsXPathString(BigDecimal number) {
    BigDecimal stripped = number.stripTrailingZeros();
    int exponent = stripped.precision() - stripped.scale() - 1;
    return exponent >= -6 && exponent < 6
        ? stripped.toPlainString()
        : formatDecimal(stripped.movePointLeft(exponent)) + "E" + exponent;
  }

  static String formatFloat(float number) {
    return Float.toString(number).replace("Infinity", "INF");
  }
}
