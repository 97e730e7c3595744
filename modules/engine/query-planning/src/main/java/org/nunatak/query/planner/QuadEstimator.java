package org.nunatak.query.planner;

import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.nunatak.expression.Comparison;
import org.nunatak.query.access.AccessPath;
import org.nunatak.query.access.StatementSource;
import org.nunatak.query.access.ValueRanges;
import org.nunatak.query.algebra.LogicalQuery;
import org.nunatak.query.algebra.Operands;
import org.nunatak.query.algebra.Pattern;
import org.nunatak.query.algebra.Restriction;
import org.nunatak.query.execution.Bindings;
import org.nunatak.storage.key.KeyInterval;

/**
 * Estimates the triple patterns of one query shape with each execution's constants. Thread-safe.
 */
final class QuadEstimator {
  private static final int SUBJECT_BIT = 1 << Pattern.Quad.SUBJECT;
  private static final int OBJECT_BIT = 1 << Pattern.Quad.OBJECT;
  private static final long FIXED_ESTIMATE_LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A parameter with this share of its predicate's rows, and this many, is planned for itself. */
  private static final int HUB_SHARE_DIVISOR = 50;

  private static final int MIN_HUB_ROW_COUNT = 4096;

  /** If a pattern is this small, the plan starts there whatever the range filters select. */
  private static final int SELECTIVE_ROW_COUNT = 64;

  /** If a pattern fits one page, starting there costs less than a round for better estimates. */
  private static final int PAGE_ROW_COUNT = 2048;

  /** The estimates of the patterns without parameters; null for the others and for empty ones. */
  private record FixedEstimates(@Nullable QuadEstimate[] estimates, long createdNanos) {}

  private final LogicalQuery query;
  private final List<Pattern.Quad> quads;
  private final Statistics statistics;
  private final LongUnaryOperator rowCountAdjuster;

  /** For each quad, the positions that hold a parameter. */
  private final int[] parameterMasks;

  private volatile @Nullable FixedEstimates fixedEstimates;

  QuadEstimator(
      LogicalQuery query,
      List<Pattern.Quad> quads,
      Statistics statistics,
      LongUnaryOperator rowCountAdjuster) {
    this.query = query;
    this.quads = quads;
    this.statistics = statistics;
    this.rowCountAdjuster = rowCountAdjuster;
    parameterMasks = new int[quads.size()];
    for (int i = 0; i < parameterMasks.length; i++) {
      for (int position = 0; position < Pattern.Quad.GRAPH; position++) {
        if (query.symbols().isParameter(quads.get(i).operands()[position])) {
          parameterMasks[i] |= 1 << position;
        }
      }
    }
  }

  int getParameterMask(int quadIndex) {
    return parameterMasks[quadIndex];
  }

  QuadEstimate[] estimateQuads(Bindings bindings, long now) {
    @Nullable QuadEstimate[] fixed = getFixedEstimates(bindings, now);
    QuadEstimate[] estimates = new QuadEstimate[quads.size()];
    long minRowCount = Long.MAX_VALUE;
    boolean mayPredict = !bindings.source().isLocal() && hasObviousStart(bindings);
    if (mayPredict) {
      prefetchGeneralRowCounts(bindings, fixed);
    } else if (!bindings.source().isLocal()) {
      prefetchRowCounts(bindings, statistics.startPrefetch(bindings.source()));
    }
    for (int i = 0; i < estimates.length; i++) {
      QuadEstimate known = fixed[i];
      estimates[i] =
          known != null
              ? known
              : estimateQuad(bindings, quads.get(i), parameterMasks[i], mayPredict);
      minRowCount = Math.min(minRowCount, estimates[i].rowCount());
    }
    for (int i = 0; i < estimates.length; i++) {
      Pattern.Quad quad = quads.get(i);
      if (!quad.restrictions().isEmpty()
          && (minRowCount > SELECTIVE_ROW_COUNT
              || hasEquality(quad)
              || !bindings.textCandidates().isEmpty())) {
        estimates[i] =
            restrictEstimate(
                bindings, quad, parameterMasks[i], estimates[i], minRowCount > PAGE_ROW_COUNT);
      }
      estimates[i] =
          estimates[i].withRowCount(rowCountAdjuster.applyAsLong(estimates[i].rowCount()));
    }
    return estimates;
  }

  private @Nullable QuadEstimate[] getFixedEstimates(Bindings bindings, long now) {
    FixedEstimates current = fixedEstimates;
    if (current != null && now - current.createdNanos < FIXED_ESTIMATE_LIFETIME_NANOS) {
      return current.estimates;
    }
    if (!bindings.source().isLocal()) {
      prefetchStatistics(bindings);
    }
    @Nullable QuadEstimate[] estimates = new QuadEstimate[quads.size()];
    for (int i = 0; i < estimates.length; i++) {
      Pattern.Quad quad = quads.get(i);
      if (parameterMasks[i] == 0
          && !query.symbols().isParameter(quad.operands()[Pattern.Quad.GRAPH])) {
        QuadEstimate estimate = estimateQuad(bindings, quad, 0, false);
        estimates[i] = estimate.rowCount() == 0 ? null : estimate;
      }
    }
    fixedEstimates = new FixedEstimates(estimates, now);
    return estimates;
  }

  /** Fetches in one round what the estimates and a first plan need. */
  private void prefetchStatistics(Bindings bindings) {
    Statistics.Prefetch prefetch = statistics.startPrefetch(bindings.source());
    for (int i = 0; i < quads.size(); i++) {
      Pattern.Quad quad = quads.get(i);
      TriplePattern general =
          removeParameters(TriplePattern.of(quad, bindings.constants()), parameterMasks[i]);
      prefetch.addRowCount(general);
      prefetch.addObjectCount(general);
      if (Integer.bitCount(parameterMasks[i]) == 1) {
        prefetch.addSample(general, Integer.numberOfTrailingZeros(parameterMasks[i]));
      } else if (!quad.restrictions().isEmpty()) {
        prefetch.addSample(general, Pattern.Quad.OBJECT);
      }
    }
    if (!prefetch.isEmpty()) {
      prefetchRowCounts(bindings, prefetch);
    }
  }

  /** Runs {@code prefetch} together with the counts for the constants of {@code bindings}. */
  private void prefetchRowCounts(Bindings bindings, Statistics.Prefetch prefetch) {
    for (Pattern.Quad quad : quads) {
      prefetch.addRowCount(TriplePattern.of(quad, bindings.constants()));
      int graph = quad.operands()[Pattern.Quad.GRAPH];
      if (Operands.isConstant(graph)) {
        prefetch.addGraphRowCount(bindings.getConstant(graph));
      }
    }
    prefetch.runMeasurements();
  }

  /** Each run counts the empty patterns again, of which inference can add hundreds. */
  private void prefetchGeneralRowCounts(Bindings bindings, @Nullable QuadEstimate[] fixed) {
    Statistics.Prefetch prefetch = statistics.startPrefetch(bindings.source());
    for (int i = 0; i < fixed.length; i++) {
      if (fixed[i] == null) {
        prefetch.addRowCount(
            removeParameters(
                TriplePattern.of(quads.get(i), bindings.constants()), parameterMasks[i]));
      }
    }
    prefetch.runMeasurements();
  }

  private static TriplePattern removeParameters(TriplePattern pattern, int parameterMask) {
    return pattern.removeConstants(parameterMask & ~(1 << Pattern.Quad.PREDICATE));
  }

  /**
   * Returns whether no two constants compete to start the plan, so exact sizes matter little. A
   * frequent object, such as a category, is no competitor of a constant subject or a rare object.
   */
  private boolean hasObviousStart(Bindings bindings) {
    if (quads.size() == 1) {
      return true;
    }
    return hasOneConstant(bindings, _ -> true)
        || (IntStream.range(0, quads.size())
                .anyMatch(i -> parameterMasks[i] != 0 && !isFrequentObject(bindings, i))
            && hasOneConstant(bindings, i -> !isFrequentObject(bindings, i)));
  }

  private boolean isFrequentObject(Bindings bindings, int quadIndex) {
    Pattern.Quad quad = quads.get(quadIndex);
    return parameterMasks[quadIndex] == OBJECT_BIT
        && statistics.predictRowCount(
                bindings.source(),
                TriplePattern.of(quad, bindings.constants()),
                Pattern.Quad.OBJECT)
            > PAGE_ROW_COUNT;
  }

  /** Tests the parameters of the quads whose indexes satisfy {@code filter}. */
  private boolean hasOneConstant(Bindings bindings, IntPredicate filter) {
    long firstValue = 0;
    for (int i = 0; i < parameterMasks.length; i++) {
      // A subject has few statements, whichever it is.
      for (int bits =
              (parameterMasks[i] & SUBJECT_BIT) != 0 || !filter.test(i) ? 0 : parameterMasks[i];
          bits != 0;
          bits &= bits - 1) {
        long value =
            bindings.getConstant(quads.get(i).operands()[Integer.numberOfTrailingZeros(bits)]);
        if (firstValue != 0 && value != firstValue) {
          return false;
        }
        firstValue = value;
      }
    }
    for (int i = 0; i < parameterMasks.length && firstValue != 0; i++) {
      if ((parameterMasks[i] & SUBJECT_BIT) != 0
          && bindings.getConstant(quads.get(i).operands()[Pattern.Quad.SUBJECT]) != firstValue) {
        return false;
      }
    }
    return true;
  }

  private static boolean hasEquality(Pattern.Quad quad) {
    for (Restriction restriction : quad.restrictions()) {
      if (!restriction.alternatives().isEmpty()
          && restriction.alternatives().getFirst().comparison() == Comparison.EQUAL) {
        return true;
      }
    }
    return false;
  }

  private QuadEstimate estimateQuad(
      Bindings bindings, Pattern.Quad quad, int parameterMask, boolean mayPredict) {
    StatementSource source = bindings.source();
    TriplePattern pattern = TriplePattern.of(quad, bindings.constants());
    TriplePattern general = removeParameters(pattern, parameterMask);
    long rowCount;
    if (parameterMask != 0 && source.isLocal()) {
      rowCount = Statistics.measureRowCount(source, pattern);
    } else if (mayPredict && parameterMask == (SUBJECT_BIT | OBJECT_BIT)) {
      rowCount = 1;
    } else if (mayPredict && Integer.bitCount(parameterMask) == 1) {
      int position = Integer.numberOfTrailingZeros(parameterMask);
      rowCount = statistics.predictRowCount(source, pattern, position);
    } else {
      rowCount = statistics.getRowCount(source, pattern);
    }
    boolean isHub =
        rowCount >= MIN_HUB_ROW_COUNT
            && rowCount >= statistics.getRowCount(source, general) / HUB_SHARE_DIVISOR;
    int graph = quad.operands()[Pattern.Quad.GRAPH];
    boolean isInLargeGraph = false;
    if (Operands.isConstant(graph) && rowCount > SELECTIVE_ROW_COUNT) {
      long graphRowCount = statistics.getGraphRowCount(source, bindings.getConstant(graph));
      isInLargeGraph = graphRowCount >= rowCount;
      rowCount = Math.min(rowCount, graphRowCount);
    }
    return new QuadEstimate(rowCount, isHub ? pattern : general, false, isInLargeGraph);
  }

  private QuadEstimate restrictEstimate(
      Bindings bindings,
      Pattern.Quad quad,
      int parameterMask,
      QuadEstimate estimate,
      boolean mayMeasure) {
    ValueRanges ranges = bindings.findRanges(quad);
    if (ranges == null) {
      return estimate;
    }
    TriplePattern pattern = TriplePattern.of(quad, bindings.constants());
    AccessPath path = AccessPath.choosePath(pattern.getConstantMask(), 0, ranges.position());
    long[] subjects = ranges.findSeekKeys(quad);
    if (subjects != null) {
      double fanout =
          estimate.rowCount()
              / statistics.getDistinctCount(bindings.source(), pattern, ranges.position());
      return new QuadEstimate(
          Math.min((long) Math.ceil(subjects.length * fanout), estimate.rowCount()),
          estimate.sampledPattern(),
          true);
    }
    if (path.getNextPosition() != ranges.position()) {
      return estimate;
    }
    List<KeyInterval> intervals =
        ValueRanges.getIntervals(ranges, path, path.createPrefix(pattern.getValues()));
    StatementSource source = bindings.source();
    if (!source.isLocal() && parameterMask != 0 && !mayMeasure) {
      return estimate;
    }
    long rowCount =
        source.isLocal() || parameterMask != 0 || !bindings.textCandidates().isEmpty()
            ? source.estimateRowCount(path.order(), intervals)
            : statistics.predictRowCount(source, pattern, path, intervals, mayMeasure);
    return new QuadEstimate(
        Math.min(rowCount, estimate.rowCount()), estimate.sampledPattern(), true);
  }
}
