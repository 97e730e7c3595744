package org.nunatak.expression;

import java.math.BigDecimal;
import java.math.RoundingMode;
import org.apache.jena.sparql.expr.E_NumAbs;
import org.apache.jena.sparql.expr.E_NumCeiling;
import org.apache.jena.sparql.expr.E_NumFloor;
import org.apache.jena.sparql.expr.E_NumRound;
import org.apache.jena.sparql.expr.E_UnaryMinus;
import org.apache.jena.sparql.expr.E_UnaryPlus;
import org.apache.jena.sparql.expr.Expr;
import org.jspecify.annotations.Nullable;
import org.nunatak.term.InlineDecimals;

/** The functions of one number. A result has the primitive type of its operand. */
enum NumberFunctions {
  PLUS,
  NEGATE,
  ABS,
  FLOOR,
  CEIL,
  ROUND;

  /** Returns the function at the root of {@code expr}, or null if it is none of these. */
  static @Nullable NumberFunctions fromExpr(Expr expr) {
    return switch (expr) {
      case E_UnaryPlus _ -> PLUS;
      case E_UnaryMinus _ -> NEGATE;
      case E_NumAbs _ -> ABS;
      case E_NumFloor _ -> FLOOR;
      case E_NumCeiling _ -> CEIL;
      case E_NumRound _ -> ROUND;
      default -> null;
    };
  }

  /** Implements fn:round: a tie goes toward positive infinity, and a zero keeps the sign. */
  static double roundDouble(double value) {
    double floor = Math.floor(value);
    return Math.copySign(value - floor >= 0.5 ? floor + 1 : floor, value);
  }

  /** Stores the function's value in {@code result} and returns that, or null on error. */
  @Nullable Value computeResult(Value number, Value result) {
    long id = number.getId();
    NumberType type = number.getNumberType();
    return switch (type) {
      case NONE -> null;
      case INTEGER -> result.setInteger(computeNumerator(number.getExactValue(), 1));
      case DECIMAL -> computeQuotient(number.getExactValue(), InlineDecimals.ONE, result);
      case FLOAT, DOUBLE -> result.setFloatingPoint(type, computeDouble(number.getDouble()));
      case BIG -> {
        if (ComputedNumbers.isQuotient(id)) {
          yield computeQuotient(
              ComputedNumbers.getNumerator(id), ComputedNumbers.getDenominator(id), result);
        }
        if (number.isOversized()) {
          yield null;
        }
        BigDecimal value = computeDecimal(number.getDecimal());
        yield number.isInteger() ? result.setInteger(value) : result.setDecimal(value);
      }
    };
  }

  private Value computeQuotient(long numerator, long denominator, Value result) {
    boolean isRounding = compareTo(FLOOR) >= 0;
    return result.setQuotient(
        computeNumerator(numerator, denominator), isRounding ? 1 : denominator);
  }

  /** The denominator of the result is 1 for a function that rounds, and otherwise unchanged. */
  private long computeNumerator(long numerator, long denominator) {
    return switch (this) {
      case PLUS -> numerator;
      case NEGATE -> -numerator;
      case ABS -> Math.abs(numerator);
      case FLOOR -> Math.floorDiv(numerator, denominator);
      case CEIL -> Math.ceilDiv(numerator, denominator);
      case ROUND -> Math.floorDiv(2 * numerator + denominator, 2 * denominator);
    };
  }

  private double computeDouble(double value) {
    return switch (this) {
      case PLUS -> value;
      case NEGATE -> -value;
      case ABS -> Math.abs(value);
      case FLOOR -> Math.floor(value);
      case CEIL -> Math.ceil(value);
      case ROUND -> roundDouble(value);
    };
  }

  private BigDecimal computeDecimal(BigDecimal value) {
    return switch (this) {
      case PLUS -> value;
      case NEGATE -> value.negate();
      case ABS -> value.abs();
      case FLOOR -> value.setScale(0, RoundingMode.FLOOR);
      case CEIL -> value.setScale(0, RoundingMode.CEILING);
      case ROUND ->
          value.setScale(0, value.signum() < 0 ? RoundingMode.HALF_DOWN : RoundingMode.HALF_UP);
    };
  }
}
