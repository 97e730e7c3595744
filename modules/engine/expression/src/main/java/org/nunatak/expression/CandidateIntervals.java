package org.nunatak.expression;

import com.google.common.collect.Range;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.Arrays;
import java.util.Set;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import net.sf.saxon.type.BuiltInAtomicType;
import org.jspecify.annotations.Nullable;
import org.nunatak.term.InlineDates;
import org.nunatak.term.InlineDecimals;
import org.nunatak.term.InlineDoubles;
import org.nunatak.term.InlineIntegers;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermBytes;
import org.nunatak.term.TermIds;
import org.nunatak.term.TermKind;

/** Turns a comparison with a constant into ID intervals that an index scan can be limited to. */
public final class CandidateIntervals {
  /** Relative margins for the rounding of type promotion. */
  private static final double FLOAT_MARGIN = 1e-6;

  private static final double DOUBLE_MARGIN = 1e-13;

  /** Covers the zones of both operands, and the rounding of a date to its local day. */
  private static final long DATE_MARGIN = 3 * InlineDates.MILLIS_PER_DAY;

  private static final Range<BigInteger> INLINE_YEARS =
      Range.closed(BigInteger.ONE, BigInteger.valueOf(9999));

  private static final long[] NO_THRESHOLDS =
      LongStream.range(0, 2L * TermIds.TAG_COUNT)
          .map(index -> (index % 2) * Long.MAX_VALUE)
          .toArray();

  private CandidateIntervals() {}

  /**
   * Returns sorted [start, end) pairs that hold every stored term {@code t} for which {@code t
   * comparison constant} is true, or null for no restriction. They may hold other terms too.
   */
  public static long @Nullable [] find(Comparison comparison, long constantId, QueryTerms terms) {
    return findIntervals(comparison, constantId, id -> findThresholds(id, terms));
  }

  /** Like {@link #find}, but returns null if the constant would have to be decoded. */
  public static long @Nullable [] findWithoutDecoding(Comparison comparison, long constantId) {
    return findIntervals(comparison, constantId, CandidateIntervals::findThresholds);
  }

  private static long @Nullable [] findIntervals(
      Comparison comparison, long constantId, LongFunction<long[]> thresholdFinder) {
    if (constantId == TermIds.UNBOUND) {
      return new long[0];
    }
    TermKind kind = TermIds.getKind(constantId);
    LongArrayList intervals = new LongArrayList();
    int mintedTag = TermIds.getMintedTag(kind);
    addInterval(intervals, TermIds.createId(mintedTag, 0), TermIds.createId(mintedTag + 1, 0));
    if (kind != TermKind.NUMERIC && kind != TermKind.TEMPORAL) {
      if (kind == TermKind.OTHER || !QueryTerms.isCanonical(constantId)) {
        return null;
      }
      return comparison == Comparison.EQUAL
          ? new long[] {constantId, constantId + 1}
          : intervals.toLongArray();
    }
    long[] thresholds = thresholdFinder.apply(constantId);
    if (Arrays.equals(thresholds, NO_THRESHOLDS)) {
      return null;
    }
    for (int tag = TermIds.TAG_DATE; tag <= TermIds.TAG_FLOAT; tag++) {
      if (thresholds[2 * tag] != 0) {
        addInterval(
            intervals,
            comparison.acceptsLess ? TermIds.createId(tag, 0) : thresholds[2 * tag],
            comparison.acceptsGreater ? TermIds.createId(tag + 1, 0) : thresholds[2 * tag + 1]);
      }
    }
    return intervals.toLongArray();
  }

  /** Returns what {@link #find} does, for the terms that have one of {@code kinds}. */
  public static long[] findByKind(Set<TermKind> kinds) {
    LongArrayList intervals = new LongArrayList();
    for (int tag = 1; tag <= TermIds.TAG_FLOAT; tag++) {
      long start = TermIds.createId(tag, 0);
      if (kinds.contains(TermIds.getKind(start))) {
        addInterval(intervals, start, TermIds.createId(tag + 1, 0));
      }
    }
    return intervals.toLongArray();
  }

  /** Returns what {@link #find} does, for the condition {@code STR(t) = constant}. */
  public static long @Nullable [] findByText(long constantId, QueryTerms terms) {
    if (!QueryTerms.isCanonical(constantId) || TermIds.getKind(constantId) != TermKind.STRING) {
      return null;
    }
    byte[] iri = terms.getTerms(new long[] {constantId}, 1).copyTerm(0);
    iri[0] = TermBytes.IRI;
    long iriId = terms.resolveTerms(new TermBatch(iri, new int[] {0, iri.length}))[0];
    LongArrayList intervals = new LongArrayList();
    for (int tag = 1; tag <= TermIds.TAG_FLOAT; tag++) {
      long start = TermIds.createId(tag, 0);
      if (tag == TermIds.getTag(iriId) || tag == TermIds.getTag(constantId)) {
        long id = tag == TermIds.getTag(iriId) ? iriId : constantId;
        addInterval(intervals, id, id + 1);
      } else if (tag > TermIds.TAG_TEMPLATED_IRI
          || (TermIds.isMinted(start)
              && TermIds.isLiteral(start)
              && TermIds.getKind(start) != TermKind.STRING)) {
        addInterval(intervals, start, TermIds.createId(tag + 1, 0));
      }
    }
    return intervals.toLongArray();
  }

  /**
   * Returns two IDs for each tag. A term with that tag is less than the constant if its ID is below
   * the first, and greater if its ID is at least the second. The caller must not modify them.
   */
  static long[] findThresholds(long constantId) {
    return TermIds.isInline(constantId)
        ? findThresholds(new Value().setId(constantId))
        : NO_THRESHOLDS;
  }

  /** Returns the thresholds of a constant that may have to be decoded. */
  static long[] findThresholds(long constantId, QueryTerms terms) {
    return TermIds.isInline(constantId)
        ? findThresholds(constantId)
        : findThresholds(
            new Value().setTerm(constantId, terms.getTerms(new long[] {constantId}, 1), 0));
  }

  private static long[] findThresholds(Value constant) {
    long[] thresholds = NO_THRESHOLDS.clone();
    if (constant.getKind() == TermKind.TEMPORAL && TermIds.isInline(constant.getId())) {
      setTimeThresholds(
          thresholds,
          TermIds.getTag(constant.getId()),
          InlineDates.getEpochMillis(constant.getId()));
    } else if (constant.getKind() == TermKind.TEMPORAL) {
      TimeValue time = TimeValue.fromTerm(constant);
      if (time != null
          && time.getPrimitiveType().equals(BuiltInAtomicType.DATE_TIME)
          && INLINE_YEARS.contains(time.getYear())) {
        BigDecimal millis = TemporalValues.getEpochSeconds(time).movePointRight(3);
        setTimeThresholds(
            thresholds, TermIds.TAG_DATE_TIME, millis.setScale(0, RoundingMode.FLOOR).longValue());
      }
    } else if (constant.getNumberType() != NumberType.NONE
        && Math.abs(constant.getDouble()) < Float.MAX_VALUE) {
      double value = constant.getDouble();
      for (int tag = TermIds.TAG_INTEGER; tag <= TermIds.TAG_FLOAT; tag++) {
        boolean roundsToFloat =
            tag == TermIds.TAG_FLOAT || constant.getNumberType() == NumberType.FLOAT;
        double margin = getMargin(value, roundsToFloat);
        thresholds[2 * tag] = findLowerBound(tag, value - margin);
        thresholds[2 * tag + 1] = findLowerBound(tag, value + margin);
      }
    }
    return thresholds;
  }

  private static void setTimeThresholds(long[] thresholds, int tag, long epochMillis) {
    long margin = tag == TermIds.TAG_DATE ? DATE_MARGIN : 0;
    thresholds[2 * tag] = InlineDates.findLowerBound(tag, epochMillis - margin);
    thresholds[2 * tag + 1] = InlineDates.findLowerBound(tag, epochMillis + margin + 1);
  }

  /** Returns the distance from {@code value} within which a promoted number may equal it. */
  static double getMargin(double value, boolean roundsToFloat) {
    return Math.max(
        Math.abs(value) * (roundsToFloat ? FLOAT_MARGIN : DOUBLE_MARGIN), Float.MIN_NORMAL);
  }

  private static long findLowerBound(int tag, double bound) {
    return switch (tag) {
      case TermIds.TAG_DECIMAL -> InlineDecimals.findLowerBound(bound);
      case TermIds.TAG_DOUBLE, TermIds.TAG_FLOAT -> InlineDoubles.findLowerBound(tag, bound);
      default -> InlineIntegers.findLowerBound(tag, bound);
    };
  }

  private static void addInterval(LongArrayList intervals, long start, long end) {
    if (start < end) {
      intervals.add(start);
      intervals.add(end);
    }
  }
}
