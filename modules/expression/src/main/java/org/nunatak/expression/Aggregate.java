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
import org.nunatak.runtime.StoreException;

/** SUM, AVG, MIN, MAX, SAMPLE or GROUP_CONCAT. The caller evaluates the argument and DISTINCT. */
@FunctionalInterface
public interface Aggregate {
  Accumulator newAccumulator(QueryTerms terms);

  /** Compiles {@code aggregator}, which must not be COUNT. */
  static Aggregate compile(Aggregator aggregator) {
    return switch (aggregator) {
      case AggSum _, AggSumDistinct _ -> terms -> new SumAccumulator(terms, false);
      case AggAvg _, AggAvgDistinct _ -> terms -> new SumAccumulator(terms, true);
      case AggMin _, AggMinDistinct _ -> terms -> new ExtremumAccumulator(terms, -1);
      case AggMax _, AggMaxDistinct _ -> terms -> new ExtremumAccumulator(terms, 1);
      case AggSample _, AggSampleDistinct _ -> SampleAccumulator::new;
      case AggGroupConcat concat -> terms -> new ConcatAccumulator(terms, concat.getSeparator());
      case AggGroupConcatDistinct concat ->
          terms -> new ConcatAccumulator(terms, concat.getSeparator());
      default ->
          throw new StoreException(
              StoreException.Code.INVALID_INPUT, "unsupported aggregate: " + aggregator);
    };
  }
}
