package org.nunatak.expression;

import org.apache.jena.sparql.expr.aggregate.AggAvg;
import org.apache.jena.sparql.expr.aggregate.AggAvgDistinct;
import org.apache.jena.sparql.expr.aggregate.AggGroupConcat;
import org.apache.jena.sparql.expr.aggregate.AggGroupConcatDistinct;
import org.apache.jena.sparql.expr.aggregate.AggMax;
import org.apache.jena.sparql.expr.aggregate.AggMaxDistinct;
import org.apache.jena.sparql.expr.aggregate.AggMin;
import org.apache.jena.sparql.expr.aggregate.AggMinDistinct;
import org.apache.jena.sparql.expr.aggregate.AggSample;
import org.apache.jena.sparql.expr.aggregate.AggSampleDistinct;
import org.apache.jena.sparql.expr.aggregate.AggSum;
import org.apache.jena.sparql.expr.aggregate.AggSumDistinct;
import org.apache.jena.sparql.expr.aggregate.Aggregator;
import org.jspecify.annotations.Nullable;
import org.nunatak.runtime.StoreException;

/**
 * An aggregate function other than COUNT. The caller evaluates the argument and DISTINCT.
 *
 * @param separator that of GROUP_CONCAT; null for its default and for other kinds
 * @param ignoresRowOrder whether the result must depend only on the multiset of the values
 * @param addsPartialSums whether the values of a SUM are results of a SUM that {@code
 *     returnsPartialSums}
 * @param returnsPartialSums whether a SUM is not rounded, so that only another SUM can read it
 */
public record Aggregate(
    Kind kind,
    @Nullable String separator,
    boolean ignoresRowOrder,
    boolean addsPartialSums,
    boolean returnsPartialSums) {
  public static final Aggregate SUM = new Aggregate(Kind.SUM, null);
  public static final Aggregate SAMPLE = new Aggregate(Kind.SAMPLE, null);

  /** The functions. */
  public enum Kind {
    SUM,
    AVG,
    MIN,
    MAX,
    SAMPLE,
    GROUP_CONCAT
  }

  private Aggregate(Kind kind, @Nullable String separator) {
    this(kind, separator, false, false, false);
  }

  public static Aggregate createSum(boolean addsPartialSums, boolean returnsPartialSums) {
    return new Aggregate(Kind.SUM, null, false, addsPartialSums, returnsPartialSums);
  }

  /** Returns this function with a result that depends only on the multiset of the values. */
  public Aggregate ignoreRowOrder() {
    return new Aggregate(kind, separator, true, addsPartialSums, returnsPartialSums);
  }

  /** Compiles {@code aggregator}, which must not be COUNT. */
  public static Aggregate compile(Aggregator aggregator) {
    return switch (aggregator) {
      case AggSum _, AggSumDistinct _ -> SUM;
      case AggAvg _, AggAvgDistinct _ -> new Aggregate(Kind.AVG, null);
      case AggMin _, AggMinDistinct _ -> new Aggregate(Kind.MIN, null);
      case AggMax _, AggMaxDistinct _ -> new Aggregate(Kind.MAX, null);
      case AggSample _, AggSampleDistinct _ -> SAMPLE;
      case AggGroupConcat concat -> new Aggregate(Kind.GROUP_CONCAT, concat.getSeparator());
      case AggGroupConcatDistinct concat -> new Aggregate(Kind.GROUP_CONCAT, concat.getSeparator());
      default ->
          throw new StoreException(
              StoreException.Code.INVALID_INPUT, "unsupported aggregate: " + aggregator);
    };
  }

  /** Returns whether the rows may be divided; see {@link Accumulator#getPartialResults}. */
  public boolean hasPartialResults() {
    return !ignoresRowOrder || kind != Kind.GROUP_CONCAT;
  }

  public Accumulator newAccumulator(QueryTerms terms) {
    return switch (kind) {
      case SUM, AVG -> new SumAccumulator(terms, this);
      case MIN, MAX -> new ExtremumAccumulator(terms, kind);
      case SAMPLE ->
          ignoresRowOrder ? new ExtremumAccumulator(terms, kind) : new SampleAccumulator(terms);
      case GROUP_CONCAT -> new ConcatAccumulator(terms, separator, ignoresRowOrder);
    };
  }
}
