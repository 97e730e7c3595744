package org.nunatak.query.planner;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import java.util.function.LongUnaryOperator;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.nunatak.expression.Comparison;
import org.nunatak.expression.DeepStack;
import org.nunatak.query.access.AccessPath;
import org.nunatak.query.access.Prefixes;
import org.nunatak.query.access.StatementSource;
import org.nunatak.query.access.ValueRanges;
import org.nunatak.query.algebra.LogicalQuery;
import org.nunatak.query.algebra.Operands;
import org.nunatak.query.algebra.Pattern;
import org.nunatak.query.algebra.Patterns;
import org.nunatak.query.algebra.Restriction;
import org.nunatak.query.execution.Bindings;
import org.nunatak.query.execution.Execution;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.memory.DerivedValues;
import org.nunatak.runtime.memory.MemoryAccount;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.KeyInterval;

/**
 * The plans of one query shape. Each execution estimates the size of every triple pattern with its
 * own constants, and uses the plan for sizes of that magnitude, so a hub and a rare constant never
 * share a plan. Thread-safe.
 */
public final class PlanCache {
  private static final int MAX_PLAN_COUNT = 128;

  /** A shape with large plans keeps fewer of them, and at least one. */
  private static final long MAX_CACHED_PLAN_BYTES = 4 << 20;

  /** Planning recurses once per pattern, and the stack of any thread has room for this many. */
  private static final int MAX_ORDINARY_PATTERN_COUNT = 128;

  private static final long FIXED_ESTIMATE_LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long PLAN_LIFETIME_NANOS = TimeUnit.MINUTES.toNanos(5);

  /** A parameter with this share of its predicate's rows, and this many, is planned for itself. */
  private static final int HUB_SHARE_DIVISOR = 50;

  private static final int MIN_HUB_ROW_COUNT = 4096;

  /** If a pattern is this small, the plan starts there whatever the range filters select. */
  private static final int SELECTIVE_ROW_COUNT = 64;

  private record Entry(DerivedValues.Entry<Plan> plan, long createdNanos) {}

  /** The estimates of the patterns without parameters; null for the others and for empty ones. */
  private record FixedEstimates(@Nullable QuadEstimate[] estimates, long createdNanos) {}

  private final LogicalQuery query;
  private final Statistics statistics;
  private final LongUnaryOperator rowCountAdjuster;
  private final long heapByteLimit;
  private final List<Pattern.Quad> quads = new ArrayList<>();

  /** For each quad, the positions that hold a parameter. */
  private final int[] parameterMasks;

  private int patternCount;

  private final Map<LongArrayList, Entry> entries = new ConcurrentHashMap<>();
  private volatile @Nullable FixedEstimates fixedEstimates;

  /** The estimated row count of each pattern passes through {@code rowCountAdjuster}. */
  public PlanCache(
      LogicalQuery query,
      Statistics statistics,
      LongUnaryOperator rowCountAdjuster,
      long heapByteLimit) {
    this.rowCountAdjuster = rowCountAdjuster;
    this.heapByteLimit = heapByteLimit;
    this.query = query;
    this.statistics = statistics;
    Patterns.visitQuads(query.pattern(), quads::add);
    Patterns.visitPatterns(query.pattern(), _ -> patternCount++);
    parameterMasks = new int[quads.size()];
    for (int i = 0; i < parameterMasks.length; i++) {
      for (int position = 0; position < Pattern.Quad.GRAPH; position++) {
        if (query.symbols().isParameter(quads.get(i).operands()[position])) {
          parameterMasks[i] |= 1 << position;
        }
      }
    }
  }

  /** Returns the triple patterns, in the order of the estimates of a plan. */
  List<Pattern.Quad> getQuads() {
    return quads;
  }

  /**
   * Returns the plan for {@code bindings}.
   *
   * @param isLocal whether the plan is for a node that serves all statements
   */
  public Plan getPlan(Bindings bindings, boolean isLocal) {
    long now = System.nanoTime();
    QuadEstimate[] estimates = estimateQuads(bindings, now);
    LongArrayList key = new LongArrayList(estimates.length + 3);
    key.add(isLocal ? 1 : 0);
    for (int i = 0; i < estimates.length; i++) {
      long rowCount = estimates[i].rowCount();
      key.add(rowCount == 0 ? -1 : (Long.SIZE - Long.numberOfLeadingZeros(rowCount >> 1) + 1) / 2);
      TriplePattern sampled = estimates[i].sampledPattern();
      if ((sampled.getConstantMask() & parameterMasks[i]) != 0) {
        key.add(sampled.hashCode() | Long.MIN_VALUE);
      }
    }
    Entry entry = entries.get(key);
    Plan plan =
        entry == null || now - entry.createdNanos > PLAN_LIFETIME_NANOS
            ? null
            : entry.plan.getValue();
    if (plan == null) {
      PlanInputs inputs =
          new PlanInputs(List.of(estimates), isLocal, heapByteLimit, new ArrayList<>());
      Measurements measurements =
          Measurements.recordValues(statistics, bindings.source(), inputs.measurements());
      Deadline deadline = bindings.terms().getDeadline();
      try (MemoryAccount memory = deadline.getMemory().openChild("its plan", heapByteLimit)) {
        plan = createPlan(inputs, measurements, deadline, memory::reserveBytes);
      }
      if (entries.size() >= MAX_PLAN_COUNT
          || entries.size() * plan.size().planBytes() > MAX_CACHED_PLAN_BYTES) {
        entries.remove(entries.keySet().stream().findAny().orElse(key));
      }
      entries.put(
          key,
          new Entry(
              deadline
                  .getMemory()
                  .getNode()
                  .getDerivedValues()
                  .addValue(plan, plan.size().planBytes()),
              now));
    }
    return plan;
  }

  /**
   * Returns a plan equal to the one that had {@code inputs} on another node, which has checked its
   * size.
   */
  public Plan replayPlan(PlanInputs inputs, Deadline deadline) {
    return createPlan(
        inputs, Measurements.replayValues(statistics, inputs.measurements()), deadline, _ -> {});
  }

  private Plan createPlan(
      PlanInputs inputs, Measurements measurements, Deadline deadline, LongConsumer memoryAccount) {
    IdentityHashMap<Pattern.Quad, QuadEstimate> estimatesByQuad = new IdentityHashMap<>();
    for (int i = 0; i < quads.size(); i++) {
      estimatesByQuad.put(quads.get(i), inputs.estimates().get(i));
    }
    CostModel costs =
        new CostModel(
            inputs, measurements, deadline, estimatesByQuad, Planner.stopsEarly(query.pattern()));
    Supplier<Plan> planning = () -> Planner.planQuery(query, costs, deadline, memoryAccount);
    return patternCount <= MAX_ORDINARY_PATTERN_COUNT
        ? planning.get()
        : DeepStack.runTask(planning, Execution.STACK_OVERFLOW_MESSAGE);
  }

  private QuadEstimate[] estimateQuads(Bindings bindings, long now) {
    @Nullable QuadEstimate[] fixed = getFixedEstimates(bindings, now);
    QuadEstimate[] estimates = new QuadEstimate[quads.size()];
    long minRowCount = Long.MAX_VALUE;
    boolean mayPredict = !bindings.source().isLocal() && hasOneParameterValue(bindings);
    if (!bindings.source().isLocal() && !mayPredict) {
      prefetchRowCounts(bindings, true);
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
        estimates[i] = restrictEstimate(bindings, quad, parameterMasks[i], estimates[i]);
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
      prefetchRowCounts(bindings, false);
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

  private void prefetchRowCounts(Bindings bindings, boolean hasParameter) {
    statistics.prefetchRowCounts(
        bindings.source(),
        IntStream.range(0, quads.size())
            .filter(i -> (parameterMasks[i] != 0) == hasParameter)
            .mapToObj(i -> TriplePattern.of(quads.get(i), bindings.constants()))
            .toList());
  }

  /** Returns whether no two constants compete to start the plan, so exact sizes matter little. */
  private boolean hasOneParameterValue(Bindings bindings) {
    long firstValue = 0;
    for (int i = 0; i < parameterMasks.length; i++) {
      for (int bits = parameterMasks[i]; bits != 0; bits &= bits - 1) {
        long value =
            bindings.getConstant(quads.get(i).operands()[Integer.numberOfTrailingZeros(bits)]);
        if (firstValue != 0 && value != firstValue) {
          return false;
        }
        firstValue = value;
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
    TriplePattern general = pattern.removeConstants(parameterMask & ~(1 << Pattern.Quad.PREDICATE));
    long rowCount;
    if (parameterMask != 0 && source.isLocal()) {
      rowCount = Statistics.measureRowCount(source, pattern);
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
    if (Operands.isConstant(graph) && rowCount > SELECTIVE_ROW_COUNT) {
      Prefixes prefix = new Prefixes(new long[][] {{bindings.getConstant(graph)}}, 1, 1);
      rowCount = Math.min(rowCount, source.estimateRowCounts(IndexOrder.GSPO, prefix)[0]);
    }
    return new QuadEstimate(rowCount, isHub ? pattern : general, false);
  }

  private QuadEstimate restrictEstimate(
      Bindings bindings, Pattern.Quad quad, int parameterMask, QuadEstimate estimate) {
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
    long rowCount =
        source.isLocal() || parameterMask != 0 || !bindings.textCandidates().isEmpty()
            ? source.estimateRowCount(path.order(), intervals)
            : statistics.predictRowCount(source, pattern, path, intervals);
    return new QuadEstimate(
        Math.min(rowCount, estimate.rowCount()), estimate.sampledPattern(), true);
  }
}
