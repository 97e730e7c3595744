package org.nunatak.expression;

import com.google.common.math.LongMath;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import net.sf.saxon.value.AtomicValue;
import org.apache.jena.sparql.expr.E_Add;
import org.apache.jena.sparql.expr.E_Divide;
import org.apache.jena.sparql.expr.E_Multiply;
import org.apache.jena.sparql.expr.E_Subtract;
import org.apache.jena.sparql.expr.Expr;
import org.jspecify.annotations.Nullable;
import org.nunatak.term.InlineDecimals;
import org.nunatak.term.InlineIntegers;
import org.nunatak.term.TermIds;

/** The binary arithmetic operators. */
enum Arithmetic {
  ADD,
  SUBTRACT,
  MULTIPLY,
  DIVIDE;

  /** The fraction digits of a quotient that does not terminate. */
  private static final int QUOTIENT_SCALE = 24;

  /** A quotient that is too small for this many digits at that scale has a larger scale. */
  private static final MathContext MIN_QUOTIENT_PRECISION =
      new MathContext(18, RoundingMode.HALF_EVEN);

  /** Beyond every inline decimal, and small enough to scale. */
  private static final long SCALE_LIMIT = 1_000_000_000_000L;

  /** Returns the operator at the root of {@code expr}, or null if it is none of these. */
  static @Nullable Arithmetic fromExpr(Expr expr) {
    return switch (expr) {
      case E_Add _ -> ADD;
      case E_Subtract _ -> SUBTRACT;
      case E_Multiply _ -> MULTIPLY;
      case E_Divide _ -> DIVIDE;
      default -> null;
    };
  }

  /** Returns an integer or decimal in millionths. An integer saturates far beyond all decimals. */
  static long scale(Value number) {
    return number.getNumberType() == NumberType.DECIMAL
        ? number.getExactValue()
        : Math.clamp(number.getExactValue(), -SCALE_LIMIT, SCALE_LIMIT) * InlineDecimals.ONE;
  }

  /** Returns the XPath form of the operator, which applies to dates, times and durations. */
  XPathCall createXPathCall() {
    return new XPathCall(
        switch (this) {
          case ADD -> "$a + $b";
          case SUBTRACT -> "$a - $b";
          case MULTIPLY -> "$a * $b";
          case DIVIDE -> "$a div $b";
        });
  }

  /** Computes the operation on any operands. {@code call} is from {@link #createXPathCall}. */
  @Nullable Value computeResult(XPathCall call, Value left, Value right, Value result) {
    if (left.getNumberType().promote(right.getNumberType()) != NumberType.NONE) {
      return computeNumber(left, right, result);
    }
    AtomicValue leftValue = left.isStringLiteral() ? null : left.getXsdValue();
    AtomicValue rightValue = right.isStringLiteral() ? null : right.getXsdValue();
    AtomicValue value =
        leftValue == null || rightValue == null
            ? null
            : TemporalValues.applyOperator(new TimeArithmetic(this, call), leftValue, rightValue);
    return value == null ? null : XsdValues.storeValue(value, result);
  }

  /** Stores the result for two numbers in {@code result} and returns that, or null on error. */
  @Nullable Value computeNumber(Value left, Value right, Value result) {
    NumberType type = left.getNumberType().promote(right.getNumberType());
    if (type == NumberType.DOUBLE) {
      return result.setFloatingPoint(type, computeDouble(left.getDouble(), right.getDouble()));
    }
    if (type == NumberType.FLOAT) {
      // A double has enough digits that rounding its result gives the result in single precision.
      return result.setFloatingPoint(type, computeDouble(left.getFloat(), right.getFloat()));
    }
    if (this == DIVIDE && (type == NumberType.INTEGER || type == NumberType.DECIMAL)) {
      long dividend = getInUnitOf(type, left);
      long divisor = getInUnitOf(type, right);
      if (dividend != Long.MAX_VALUE && divisor != Long.MAX_VALUE) {
        return divisor == 0 ? null : result.setQuotient(dividend, divisor);
      }
    }
    long id = TermIds.UNBOUND;
    if (type == NumberType.INTEGER && this != DIVIDE) {
      id = InlineIntegers.createId(computeExact(left.getExactValue(), right.getExactValue()));
    } else if (type == NumberType.DECIMAL && (this == ADD || this == SUBTRACT)) {
      id = InlineDecimals.createId(computeExact(scale(left), scale(right)));
    } else if (type == NumberType.DECIMAL && this == MULTIPLY) {
      long product = computeExact(left.getExactValue(), right.getExactValue());
      long divisor = left.getNumberType() == right.getNumberType() ? InlineDecimals.ONE : 1;
      id = product % divisor == 0 ? InlineDecimals.createId(product / divisor) : TermIds.UNBOUND;
    } else if (left.isOversized() || right.isOversized()) {
      return null;
    }
    if (id != TermIds.UNBOUND) {
      return result.setId(id);
    }
    if (this == DIVIDE && right.getDecimal().signum() == 0) {
      return null;
    }
    BigDecimal value = computeDecimal(left.getDecimal(), right.getDecimal());
    return this != DIVIDE && left.isInteger() && right.isInteger()
        ? result.setInteger(value)
        : result.setDecimal(value);
  }

  /** Returns the exact quotient if it has finitely many digits, and otherwise a rounded one. */
  static BigDecimal divideLongs(long numerator, long positiveDenominator) {
    long factor = positiveDenominator / LongMath.gcd(Math.abs(numerator), positiveDenominator);
    factor >>= Long.numberOfTrailingZeros(factor);
    while (factor % 5 == 0) {
      factor /= 5;
    }
    BigDecimal dividend = BigDecimal.valueOf(numerator);
    BigDecimal divisor = BigDecimal.valueOf(positiveDenominator);
    return factor == 1 ? dividend.divide(divisor) : roundQuotient(dividend, divisor);
  }

  /** Returns what {@link #divideLongs} does, for any divisor but zero. */
  static BigDecimal divideDecimals(BigDecimal dividend, BigDecimal divisor) {
    try {
      return dividend.divide(divisor);
    } catch (ArithmeticException nonTerminating) {
      return roundQuotient(dividend, divisor);
    }
  }

  private static BigDecimal roundQuotient(BigDecimal dividend, BigDecimal divisor) {
    BigDecimal quotient = dividend.divide(divisor, QUOTIENT_SCALE, RoundingMode.HALF_EVEN);
    return quotient.precision() >= MIN_QUOTIENT_PRECISION.getPrecision()
        ? quotient
        : dividend.divide(divisor, MIN_QUOTIENT_PRECISION);
  }

  /** Returns {@code number} in the unit of {@code type}, or Long.MAX_VALUE if that overflows. */
  private static long getInUnitOf(NumberType type, Value number) {
    if (number.getNumberType() == type) {
      return number.getExactValue();
    }
    return Math.abs(number.getExactValue()) < SCALE_LIMIT ? scale(number) : Long.MAX_VALUE;
  }

  private BigDecimal computeDecimal(BigDecimal left, BigDecimal right) {
    return switch (this) {
      case ADD -> left.add(right);
      case SUBTRACT -> left.subtract(right);
      case MULTIPLY -> left.multiply(right);
      case DIVIDE -> divideDecimals(left, right);
    };
  }

  private double computeDouble(double left, double right) {
    return switch (this) {
      case ADD -> left + right;
      case SUBTRACT -> left - right;
      case MULTIPLY -> left * right;
      case DIVIDE -> left / right;
    };
  }

  /** Returns the result, or a value too large for an ID on overflow. Operands are below 2^61. */
  long computeExact(long left, long right) {
    if (this != MULTIPLY) {
      return this == ADD ? left + right : left - right;
    }
    long product = left * right;
    return Math.multiplyHigh(left, right) == product >> 63 ? product : Long.MAX_VALUE;
  }
}
