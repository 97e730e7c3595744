package org.nunatak.expression;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import org.jspecify.annotations.Nullable;
import org.nunatak.term.InlineDates;
import org.nunatak.term.InlineDecimals;
import org.nunatak.term.InlineDoubles;
import org.nunatak.term.InlineIntegers;
import org.nunatak.term.TermIds;
import org.nunatak.term.TermKind;

/** Turns a comparison with a constant into ID intervals that an index scan can be limited to. */
public final class CandidateIntervals {
  /** Relative margins for the rounding of type promotion. */
  private static final double FLOAT_MARGIN = 1e-6;

  private static final double DOUBLE_MARGIN = 1e-13;

  private CandidateIntervals() {}

  /**
   * Returns sorted [start, end) pairs that hold every stored term {@code t} for which {@code t
   * comparison constant} is true, or null for no restriction. They may hold other terms too.
   */
  public static long @Nullable [] find(Comparison comparison, long constantId, QueryTerms terms) {
    if (constantId == TermIds.UNBOUND) {
      return new long[0];
    }
    TermKind kind = TermIds.getKind(constantId);
    LongArrayList intervals = new LongArrayList();
    int mintedTag = TermIds.getMintedTag(kind);
    addInterval(intervals, TermIds.createId(mintedTag, 0), TermIds.createId(mintedTag + 1, 0));
    if (kind == TermKind.NUMERIC) {
      Value constant =
          TermIds.isInline(constantId)
              ? new Value().setId(constantId)
              : new Value().setTerm(constantId, terms.getTerms(new long[] {constantId}, 1), 0);
      if (constant.getNumberType() == NumberType.NONE || !Double.isFinite(constant.getDouble())) {
        return null;
      }
      addNumericIntervals(intervals, comparison, constant);
    } else if (kind == TermKind.TEMPORAL && TermIds.isInline(constantId)) {
      addTemporalInterval(intervals, comparison, constantId);
    } else if (kind == TermKind.TEMPORAL
        || kind == TermKind.OTHER
        || (TermIds.isLocal(constantId) && !QueryTerms.isCanonical(constantId))) {
      return null;
    } else if (comparison == Comparison.EQUAL) {
      return new long[] {constantId, constantId + 1};
    }
    return intervals.toLongArray();
  }

  private static void addNumericIntervals(
      LongArrayList intervals, Comparison comparison, Value constant) {
    double value = constant.getDouble();
    for (int tag = TermIds.TAG_INTEGER; tag <= TermIds.TAG_FLOAT; tag++) {
      boolean roundsToFloat =
          tag == TermIds.TAG_FLOAT || constant.getNumberType() == NumberType.FLOAT;
      double margin =
          Math.max(Math.abs(value) * (roundsToFloat ? FLOAT_MARGIN : DOUBLE_MARGIN), 1e-120);
      addInterval(
          intervals,
          comparison.acceptsLess ? TermIds.createId(tag, 0) : findLowerBound(tag, value - margin),
          comparison.acceptsGreater
              ? TermIds.createId(tag + 1, 0)
              : findLowerBound(tag, value + margin));
    }
  }

  private static long findLowerBound(int tag, double bound) {
    return switch (tag) {
      case TermIds.TAG_DECIMAL -> InlineDecimals.findLowerBound(bound);
      case TermIds.TAG_DOUBLE, TermIds.TAG_FLOAT -> InlineDoubles.findLowerBound(tag, bound);
      default -> InlineIntegers.findLowerBound(tag, bound);
    };
  }

  private static void addTemporalInterval(LongArrayList intervals, Comparison comparison, long id) {
    int tag = TermIds.getTag(id);
    long millis = InlineDates.getEpochMillis(id);
    // Dates are ordered by local day, which differs from their instant by up to 14 hours.
    long margin = tag == TermIds.TAG_DATE ? 2 * InlineDates.MILLIS_PER_DAY : 1;
    addInterval(
        intervals,
        comparison.acceptsLess
            ? TermIds.createId(tag, 0)
            : InlineDates.findLowerBound(tag, millis - margin / 2),
        comparison.acceptsGreater
            ? TermIds.createId(tag + 1, 0)
            : InlineDates.findLowerBound(tag, millis + margin));
  }

  private static void addInterval(LongArrayList intervals, long start, long end) {
    if (start < end) {
      intervals.add(start);
      intervals.add(end);
    }
  }
}
