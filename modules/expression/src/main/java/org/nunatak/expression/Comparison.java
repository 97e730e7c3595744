package org.nunatak.expression;

import org.apache.jena.shared.JenaException;
import org.apache.jena.sparql.expr.E_Equals;
import org.apache.jena.sparql.expr.E_GreaterThan;
import org.apache.jena.sparql.expr.E_GreaterThanOrEqual;
import org.apache.jena.sparql.expr.E_LessThan;
import org.apache.jena.sparql.expr.E_LessThanOrEqual;
import org.apache.jena.sparql.expr.Expr;
import org.apache.jena.sparql.expr.NodeValue;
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
    if (this != EQUAL && (leftKind != rightKind || !left.isLiteral())) {
      return TermIds.UNBOUND;
    }
    if (leftKind == TermKind.STRING && rightKind == TermKind.STRING) {
      return testOrder(left.getText().compareText(right.getText()));
    }
    long leftId = left.getId();
    long rightId = right.getId();
    if (TermIds.isInline(leftId) && TermIds.getTag(leftId) == TermIds.getTag(rightId)) {
      if (leftKind != TermKind.TEMPORAL) {
        return testOrder(Long.compare(leftId, rightId));
      }
      long difference = InlineDates.getEpochMillis(leftId) - InlineDates.getEpochMillis(rightId);
      if (InlineDates.hasZone(leftId) == InlineDates.hasZone(rightId)
          || Math.abs(difference) > InlineDates.MILLIS_PER_DAY) {
        return testOrder(Long.signum(difference));
      }
    }
    return compareWithJena(left.getNodeValue(), right.getNodeValue());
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
        yield testOrder(order != 0 ? order : left.getDecimal().compareTo(right.getDecimal()));
      }
    };
  }

  /** Follows IEEE 754, unlike Jena: NaN is unordered and the two zeros are equal. */
  private long compareDoubles(double left, double right) {
    return InlineLiterals.fromBoolean(
        left < right ? acceptsLess : left > right ? acceptsGreater : left == right && acceptsEqual);
  }

  private long compareWithJena(NodeValue left, NodeValue right) {
    try {
      if (this == EQUAL) {
        return InlineLiterals.fromBoolean(NodeValue.sameValueAs(left, right));
      }
      int order = NodeValue.compare(left, right);
      return order == Expr.CMP_INDETERMINATE ? TermIds.UNBOUND : testOrder(order);
    } catch (JenaException typeError) {
      return TermIds.UNBOUND;
    }
  }

  private long testOrder(int order) {
    return InlineLiterals.fromBoolean(
        order < 0 ? acceptsLess : order > 0 ? acceptsGreater : acceptsEqual);
  }
}
