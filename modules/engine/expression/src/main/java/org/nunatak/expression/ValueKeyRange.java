package org.nunatak.expression;

import org.jspecify.annotations.Nullable;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermBytes;
import org.nunatak.term.TermIds;
import org.nunatak.term.TermKind;

/**
 * The numbers or times whose keys are from {@code first} to {@code last}. A key orders the terms of
 * one kind coarsely, by six digits or by the minute, which the IDs of minted terms do not.
 */
public record ValueKeyRange(TermKind kind, int first, int last) {
  /** The key of a term that is in every range, since its value is unknown. */
  public static final int UNORDERED_KEY = Integer.MIN_VALUE;

  /** Parsing takes time quadratic in the digits. */
  private static final int MAX_PARSED_BYTES = 128;

  /** Returns whether terms of {@code kind} have keys. */
  public static boolean hasKeys(TermKind kind) {
    return kind == TermKind.NUMERIC || kind == TermKind.TEMPORAL;
  }

  /** Returns the key of the term at {@code index}, whose kind {@link #hasKeys}. */
  public static int computeKey(TermBatch terms, int index) {
    double value = findValue(terms, index);
    return Double.isNaN(value) ? UNORDERED_KEY : encodeKey(getKind(terms, index), value);
  }

  /**
   * Returns a range with the key of each term {@code t} for which {@code t comparison constant} is
   * true, or null if the constant is no valid number or time.
   */
  public static @Nullable ValueKeyRange findRange(
      Comparison comparison, long constantId, QueryTerms terms) {
    if (constantId == TermIds.UNBOUND || !hasKeys(TermIds.getKind(constantId))) {
      return null;
    }
    TermBatch constant = terms.getTerms(new long[] {constantId}, 1);
    TermKind kind = getKind(constant, 0);
    double value = findValue(constant, 0);
    if (!(Math.abs(value) < Float.MAX_VALUE)) {
      return null;
    }
    double margin = kind == TermKind.NUMERIC ? CandidateIntervals.getMargin(value, true) : 0;
    return new ValueKeyRange(
        kind,
        comparison.acceptsLess ? UNORDERED_KEY : encodeKey(kind, value - margin),
        comparison.acceptsGreater ? Integer.MAX_VALUE : encodeKey(kind, value + margin));
  }

  /** Returns a range that includes this one and {@code other}, which has the same kind. */
  public ValueKeyRange spanRange(ValueKeyRange other) {
    return new ValueKeyRange(kind, Math.min(first, other.first), Math.max(last, other.last));
  }

  /** Returns the keys that are also in {@code other}, which has the same kind. */
  public ValueKeyRange intersectRange(ValueKeyRange other) {
    return new ValueKeyRange(kind, Math.max(first, other.first), Math.min(last, other.last));
  }

  /** Returns whether the term at {@code index} may be in this range. */
  public boolean containsTerm(TermBatch terms, int index) {
    if (getKind(terms, index) != kind) {
      return false;
    }
    int key = computeKey(terms, index);
    return key == UNORDERED_KEY || (key >= first && key <= last);
  }

  private static TermKind getKind(TermBatch terms, int index) {
    return TermBytes.getKind(terms.data()[terms.getStart(index)]);
  }

  /** Returns a number, a time in seconds since 1970, or else NaN. */
  private static double findValue(TermBatch terms, int index) {
    if (terms.getLength(index) > MAX_PARSED_BYTES) {
      return Double.NaN;
    }
    TermKind kind = getKind(terms, index);
    Value value = new Value().setTerm(TermIds.createMintedId(kind, 1, 0), terms, index);
    if (kind == TermKind.NUMERIC) {
      return value.getNumberType() == NumberType.NONE ? Double.NaN : value.getDouble();
    }
    TimeValue time = TimeValue.fromTerm(value);
    return time == null ? Double.NaN : TemporalValues.getEpochSeconds(time).doubleValue();
  }

  private static int encodeKey(TermKind kind, double value) {
    if (kind == TermKind.TEMPORAL) {
      return (int) Math.floor(value / 60);
    }
    int bits = (int) (Double.doubleToLongBits(value) >> Integer.SIZE);
    return bits < 0 ? bits ^ Integer.MAX_VALUE : bits;
  }
}
