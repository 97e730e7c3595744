package org.nunatak.expression;

import java.util.OptionalInt;
import net.sf.saxon.value.AtomicValue;
import net.sf.saxon.value.BooleanValue;
import net.sf.saxon.value.DurationValue;
import org.apache.jena.sparql.expr.E_Equals;
import org.apache.jena.sparql.expr.E_GreaterThan;
import org.apache.jena.sparql.expr.E_GreaterThanOrEqual;
import org.apache.jena.sparql.expr.E_LessThan;
import org.apache.jena.sparql.expr.E_LessThanOrEqual;
import org.apache.jena.sparql.expr.Expr;
import org.jspecify.annotations.Nullable;
import org.nunatak.term.InlineDates;
import org.nunatak.term.InlineLiterals;
import org.nunatak.term.TermIds;
import org.nunatak.term.TermKind;

/** A comparison operator of SPARQL. {@code !=} is the negation of {@link #EQUAL}. */
public enum Comparison {
  LESS(true, false, false),
  LESS_OR_EQUAL(true, true, false),
  EQUAL(false, true, false),
  GREATER_OR_EQUAL(false, true, true),
  GREATER(false, false, true);

  final boolean acceptsLess;
  final boolean acceptsEqual;
  final boolean acceptsGreater;

  Comparison(boolean acceptsLess, boolean acceptsEqual, boolean acceptsGreater) {
    this.acceptsLess = acceptsLess;
    this.acceptsEqual = acceptsEqual;
    this.acceptsGreater = acceptsGreater;
  }

  /** Returns the operator at the root of {@code expr}, or null if it is none of these. */
  public static @Nullable Comparison fromExpr(Expr expr) {
    return switch (expr) {
      case E_LessThan _ -> LESS;
      case E_LessThanOrEqual _ -> LESS_OR_EQUAL;
      case E_Equals _ -> EQUAL;
      case E_GreaterThanOrEqual _ -> GREATER_OR_EQUAL;
      case E_GreaterThan _ -> GREATER;
      default -> null;
    };
  }

  /** Returns the operator that gives the same result with its operands exchanged. */
  public Comparison swapOperands() {
    return values()[GREATER.ordinal() - ordinal()];
  }

  /** Returns the result as an inline boolean ID, or 0 for a type error. */
  long compareValues(Value left, Value right) {
    NumberType type = left.getNumberType().promote(right.getNumberType());
    if (type != NumberType.NONE) {
      return compareNumbers(type, left, right);
    }
    TermKind leftKind = left.getKind();
    TermKind rightKind = right.getKind();
    if (this == EQUAL && (isComparedAsTerm(left, rightKind) || isComparedAsTerm(right, leftKind))) {
      return InlineLiterals.fromBoolean(left.isSameTerm(right));
    }
    if (left.isStringLiteral()
        && leftKind == rightKind
        && left.getSuffix().equalsText(right.getSuffix())) {
      return testOrder(left.getText().compareText(right.getText()));
    }
    if (!isOrderable(leftKind) || !isOrderable(rightKind)) {
      return TermIds.UNBOUND;
    }
    long leftId = left.getId();
    long rightId = right.getId();
    if (TermIds.isInline(leftId) && TermIds.getTag(leftId) == TermIds.getTag(rightId)) {
      if (leftKind != TermKind.TEMPORAL) {
        return testOrder(Long.compare(leftId, rightId));
      }
      long difference = InlineDates.getEpochMillis(leftId) - InlineDates.getEpochMillis(rightId);
      if (TermIds.getTag(leftId) == TermIds.TAG_DATE_TIME
          || InlineDates.hasZone(leftId) == InlineDates.hasZone(rightId)
          || Math.abs(difference) > InlineDates.MILLIS_PER_DAY) {
        return testOrder(Long.signum(difference));
      }
    }
    return compareXsdValues(left, right);
  }

  private static boolean isOrderable(TermKind kind) {
    return kind != TermKind.IRI && kind != TermKind.BLANK && kind != TermKind.LANGUAGE_STRING;
  }

  /** Returns whether {@code value} equals a term of {@code otherKind} only if it is that term. */
  private static boolean isComparedAsTerm(Value value, TermKind otherKind) {
    return switch (value.getKind()) {
      case IRI, BLANK, LANGUAGE_STRING -> true;
      case STRING -> otherKind == TermKind.STRING;
      default -> otherKind == TermKind.STRING && TermIds.isInline(value.getId());
    };
  }

  private long compareNumbers(NumberType type, Value left, Value right) {
    return switch (type) {
      case INTEGER -> testOrder(Long.compare(left.getExactValue(), right.getExactValue()));
      case DECIMAL -> testOrder(Long.compare(Arithmetic.scale(left), Arithmetic.scale(right)));
      case FLOAT -> compareDoubles((float) left.getDouble(), (float) right.getDouble());
      case DOUBLE -> compareDoubles(left.getDouble(), right.getDouble());
      default -> {
        int order = ComputedNumbers.compareEstimates(left.getId(), right.getId());
        yield testOrder(order != 0 ? order : LongNumerals.compareNumbers(left, right));
      }
    };
  }

  /** Follows IEEE 754: NaN is unordered and the two zeros are equal. */
  private long compareDoubles(double left, double right) {
    return InlineLiterals.fromBoolean(
        left < right ? acceptsLess : left > right ? acceptsGreater : left == right && acceptsEqual);
  }

  /**
   * Values of different known types are unequal. Other literals, including those of the types
   * derived from xsd:string, are equal only as terms: joins rely on a string equalling only itself.
   */
  private long compareXsdValues(Value left, Value right) {
    if (!hasKnownValue(left) || !hasKnownValue(right)) {
      return this == EQUAL && left.isSameTerm(right) ? InlineLiterals.TRUE : TermIds.UNBOUND;
    }
    TimeValue time = TimeValue.fromTerm(left);
    TimeValue otherTime = TimeValue.fromTerm(right);
    if (time != null
        && otherTime != null
        && time.getPrimitiveType().equals(otherTime.getPrimitiveType())) {
      return testOrder(TemporalValues.compareTimes(time, otherTime));
    }
    AtomicValue first = left.getXsdValue();
    AtomicValue second = right.getXsdValue();
    if (first instanceof DurationValue duration && second instanceof DurationValue other) {
      OptionalInt order = TemporalValues.compareDurations(duration, other);
      return this == EQUAL ? InlineLiterals.fromBoolean(order.orElse(1) == 0) : testOrder(order);
    }
    if (first instanceof BooleanValue truth && second instanceof BooleanValue other) {
      return testOrder(truth.compareTo(other));
    }
    return this == EQUAL ? InlineLiterals.FALSE : TermIds.UNBOUND;
  }

  /** Returns whether {@code literal}, which has no language tag, is compared by value. */
  static boolean hasKnownValue(Value literal) {
    if (Value.isSelfContained(literal.getId())
        || literal.getKind() == TermKind.STRING
        || literal.getNumberType() != NumberType.NONE) {
      return true;
    }
    AtomicValue value = literal.getXsdValue();
    return value instanceof DurationValue
        || value instanceof BooleanValue
        || TimeValue.fromTerm(literal) != null;
  }

  private long testOrder(OptionalInt order) {
    return order.isPresent() ? testOrder(order.getAsInt()) : TermIds.UNBOUND;
  }

  private long testOrder(int order) {
    return InlineLiterals.fromBoolean(
        order < 0 ? acceptsLess : order > 0 ? acceptsGreater : acceptsEqual);
  }
}
