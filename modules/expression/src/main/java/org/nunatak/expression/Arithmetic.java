package org.nunatak.expression;

import com.google.common.math.LongMath;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;
import org.apache.jena.sparql.expr.E_Add;
import org.apache.jena.sparql.expr.E_Divide;
import org.apache.jena.sparql.expr.E_Multiply;
import org.apache.jena.sparql.expr.E_Subtract;
import org.apache.jena.sparql.expr.Expr;
import org.apache.jena.sparql.expr.ExprFunction2;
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

  /** Longer integers and decimals overflow, which keeps repeated squaring cheap. */
  private static final int MAX_OPERAND_DIGITS = 2000;

  /** The fraction digits of a quotient that does not terminate, as in Jena. */
  private static final int QUOTIENT_SCALE = 24;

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

  /** Computes the operation into {@code result}. {@code function} is Jena's form of it. */
  @Nullable Value computeResult(ExprFunction2 function, Value left, Value right, Value result) {
    NumberType type = left.getNumberType().promote(right.getNumberType());
    if (type == NumberType.DOUBLE) {
      return result.setFloatingPoint(type, computeDouble(left.getDouble(), right.getDouble()));
    }
    if (type == NumberType.FLOAT
        && left.getNumberType() != NumberType.BIG
        && right.getNumberType() != NumberType.BIG) {
      // A double has enough digits that rounding its result gives the result in single precision.
      return result.setFloatingPoint(
          type, computeDouble((float) left.getDouble(), (float) right.getDouble()));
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
    } else if (left.isStringLiteral() || isOversized(left) || isOversized(right)) {
      return null;
    }
    if (id != TermIds.UNBOUND) {
      return result.setId(id);
    }
    boolean isDecimal =
        type == NumberType.DECIMAL
            || (type == NumberType.BIG && !(left.isInteger() && right.isInteger()));
    return isDecimal && this != DIVIDE
        ? result.setDecimal(computeDecimal(left.getDecimal(), right.getDecimal()))
        : JenaFunctions.callFunction(function, List.of(left, right), result);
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
    return factor == 1
        ? dividend.divide(divisor)
        : dividend.divide(divisor, QUOTIENT_SCALE, RoundingMode.HALF_EVEN);
  }

  /** Returns {@code number} in the unit of {@code type}, or Long.MAX_VALUE if that overflows. */
  private static long getInUnitOf(NumberType type, Value number) {
    if (number.getNumberType() == type) {
      return number.getExactValue();
    }
    return Math.abs(number.getExactValue()) < SCALE_LIMIT ? scale(number) : Long.MAX_VALUE;
  }

  private BigDecimal computeDecimal(BigDecimal left, BigDecimal right) {
    return this == ADD
        ? left.add(right)
        : this == SUBTRACT ? left.subtract(right) : left.multiply(right);
  }

  private static boolean isOversized(Value value) {
    if (value.getNumberType() != NumberType.BIG) {
      return false;
    }
    BigDecimal number = value.getDecimal();
    return Math.max(number.precision(), Math.abs((long) number.scale())) > MAX_OPERAND_DIGITS;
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
