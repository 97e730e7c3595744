package org.nunatak.expression;

import java.math.BigDecimal;
import java.util.List;
import org.apache.jena.sparql.expr.E_NumAbs;
import org.apache.jena.sparql.expr.E_NumCeiling;
import org.apache.jena.sparql.expr.E_NumFloor;
import org.apache.jena.sparql.expr.E_NumRound;
import org.apache.jena.sparql.expr.E_UnaryMinus;
import org.apache.jena.sparql.expr.Expr;
import org.apache.jena.sparql.expr.ExprFunction;
import org.jspecify.annotations.Nullable;
import org.nunatak.term.InlineDecimals;
import org.nunatak.term.TermIds;

/** The functions of one number. Operands that do not fit an ID go to Jena. */
enum NumberFunctions {
  NEGATE,
  ABS,
  FLOOR,
  CEIL,
  ROUND;

  /** Returns the function at the root of {@code expr}, or null if it is none of these. */
  static @Nullable NumberFunctions fromExpr(Expr expr) {
    return switch (expr) {
      case E_UnaryMinus _ -> NEGATE;
      case E_NumAbs _ -> ABS;
      case E_NumFloor _ -> FLOOR;
      case E_NumCeiling _ -> CEIL;
      case E_NumRound _ -> ROUND;
      default -> null;
    };
  }

  /** Computes the function into {@code result}. {@code function} is Jena's form of it. */
  @Nullable Value computeResult(ExprFunction function, Value number, Value result) {
    long id = number.getId();
    NumberType type = number.getNumberType();
    if (TermIds.getTag(id) == TermIds.TAG_INTEGER) {
      return changesSign() ? result.setInteger(applySign(number.getExactValue())) : number;
    }
    if (type == NumberType.DECIMAL) {
      long value = number.getExactValue();
      return changesSign()
          ? result.setId(InlineDecimals.createId(applySign(value)))
          : setWholeDecimal(roundQuotient(value, InlineDecimals.ONE), result);
    }
    if (ComputedNumbers.isQuotient(id)) {
      long numerator = ComputedNumbers.getNumerator(id);
      long denominator = ComputedNumbers.getDenominator(id);
      return changesSign()
          ? result.setQuotient(applySign(numerator), denominator)
          : setWholeDecimal(roundQuotient(numerator, denominator), result);
    }
    if (type == NumberType.DOUBLE || type == NumberType.FLOAT) {
      double value = number.getDouble();
      if (this != ROUND || (value > 0 && value < Integer.MAX_VALUE)) {
        return result.setFloatingPoint(type, computeDouble(value));
      }
    }
    return JenaFunctions.callFunction(function, List.of(number), result);
  }

  private boolean changesSign() {
    return this == NEGATE || this == ABS;
  }

  private long applySign(long value) {
    return this == NEGATE ? -value : Math.abs(value);
  }

  private long roundQuotient(long numerator, long denominator) {
    return switch (this) {
      case FLOOR -> Math.floorDiv(numerator, denominator);
      case CEIL -> Math.ceilDiv(numerator, denominator);
      default -> Math.floorDiv(2 * numerator + denominator, 2 * denominator);
    };
  }

  private double computeDouble(double value) {
    return switch (this) {
      case NEGATE -> -value;
      case ABS -> Math.abs(value);
      case FLOOR -> Math.floor(value);
      case CEIL -> Math.ceil(value);
      case ROUND -> (double) Math.round(value);
    };
  }

  private static Value setWholeDecimal(long value, Value result) {
    long id = InlineDecimals.createId(value * InlineDecimals.ONE);
    return id != TermIds.UNBOUND ? result.setId(id) : result.setDecimal(BigDecimal.valueOf(value));
  }
}
