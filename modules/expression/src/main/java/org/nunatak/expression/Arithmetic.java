package org.nunatak.expression;

import java.util.List;
import org.apache.jena.sparql.expr.ExprFunction2;
import org.apache.jena.sparql.expr.NodeValue;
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

  /** Beyond every inline decimal, and small enough to scale. */
  private static final long SCALE_LIMIT = 1_000_000_000_000L;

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
      return result.setNodeValue(
          NodeValue.makeDouble(computeDouble(left.getDouble(), right.getDouble())));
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
    return id != TermIds.UNBOUND
        ? result.setId(id)
        : JenaFunctions.callFunction(function, List.of(left, right), result);
  }

  private static boolean isOversized(Value value) {
    return value.getNumberType() == NumberType.BIG
        && value.getText().getLength() > MAX_OPERAND_DIGITS;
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
  private long computeExact(long left, long right) {
    if (this != MULTIPLY) {
      return this == ADD ? left + right : left - right;
    }
    long product = left * right;
    return Math.multiplyHigh(left, right) == product >> 63 ? product : Long.MAX_VALUE;
  }
}
