package org.nunatak.expression;

/** How a value takes part in arithmetic. Numeric types are in promotion order. */
enum NumberType {
  NONE,
  /** An integer that fits an inline ID. */
  INTEGER,
  /** A decimal that fits an inline ID. */
  DECIMAL,
  /** Any other integer or decimal. */
  BIG,
  FLOAT,
  DOUBLE;

  /** Returns the type of an operation on this type and {@code other}. */
  NumberType promote(NumberType other) {
    if (this == NONE || other == NONE) {
      return NONE;
    }
    return ordinal() >= other.ordinal() ? this : other;
  }
}
