package org.nunatak.query.planner;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongUnaryOperator;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.nunatak.expression.DeepStack;
import org.nunatak.query.access.StatementSource;
import org.nunatak.query.algebra.LogicalQuery;
import org.nunatak.query.algebra.Operands;
import org.nunatak.query.algebra.Pattern;
import org.nunatak.query.algebra.Patterns;
import org.nunatak.query.execution.Bindings;
import org.nunatak.query.execution.Execution;
import org.nunatak.query.table.SlotSet;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.memory.DerivedValues;
import org.nunatak.runtime.memory.MemoryAccount;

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

  /** Up to this size, the first plan of a shape is not cached. */
  private static final int MAX_REPLANNED_PATTERN_COUNT = 32;

  private static final long PLAN_LIFETIME_NANOS = TimeUnit.MINUTES.toNanos(5);

  /** A plan on guessed join sizes runs only if its work is below that of two more rounds. */
  private static final double MAX_GUESSED_PLAN_NANOS = 3e6;

  private static final long MAX_GUESSED_SUBJECT_ROW_COUNT = 4;

  /** Better statistics can lead the search to other joins, so it is repeated this often at most. */
  private static final int MAX_GUESSING_RUN_COUNT = 3;

  private record Entry(DerivedValues.Entry<Plan> plan, long createdNanos) {}

  private final LogicalQuery query;
  private final Statistics statistics;

  private final long heapByteLimit;
  private final List<Pattern.Quad> quads;

  private final QuadEstimator estimator;
  private int patternCount;
  private volatile boolean hasPlanned;

  private final Map<LongArrayList, Entry> entries = new ConcurrentHashMap<>();

  /** The estimated row count of each pattern passes through {@code rowCountAdjuster}. */
  public PlanCache(
      LogicalQuery query,
      Statistics statistics,
      LongUnaryOperator rowCountAdjuster,
      long heapByteLimit) {

    this.heapByteLimit = heapByteLimit;
    this.query = query;
    this.statistics = statistics;
    quads = query.listQuads();
    Patterns.visitPatterns(query.pattern(), _ -> patternCount++);
    estimator = new QuadEstimator(query, quads, statistics, rowCountAdjuster);
  }

  Statistics getStatistics() {
    return statistics;
  }

  /** Returns the triple patterns, in the order of the estimates of a plan. */
  List<Pattern.Quad> getQuads() {
    return quads;
  }

  /**
   * Returns the plan for {@code bindings}.
   *
   * @param isLocal whether the plan is for a node that serves all statements
   * @param largeSearchSlots the source slots of the path searches that have exceeded their
   *     estimates
   * @param mayGuess whether the caller can replace a {@link Plan#isGuessed} plan that proves large
   */
  public Plan getPlan(
      Bindings bindings, boolean isLocal, SlotSet largeSearchSlots, boolean mayGuess) {
    boolean defersMeasurements =
        !bindings.source().isLocal() && patternCount <= MAX_ORDINARY_PATTERN_COUNT;
    boolean startsWithGuess = mayGuess && defersMeasurements;
    long now = System.nanoTime();
    QuadEstimate[] estimates = estimator.estimateQuads(bindings, now);
    LongArrayList key = new LongArrayList(estimates.length + 3);
    key.add((isLocal ? 1 : 0) | (startsWithGuess ? 2 : 0));
    int[] searchSlots = largeSearchSlots.toArray();
    key.add(searchSlots.length);
    for (int slot : searchSlots) {
      key.add(slot);
    }
    for (int i = 0; i < estimates.length; i++) {
      long rowCount = estimates[i].rowCount();
      key.add(rowCount == 0 ? -1 : (Long.SIZE - Long.numberOfLeadingZeros(rowCount >> 1) + 1) / 2);
      TriplePattern sampled = estimates[i].sampledPattern();
      if ((sampled.getConstantMask() & estimator.getParameterMask(i)) != 0) {
        key.add(sampled.hashCode() | Long.MIN_VALUE);
      }
    }
    Entry entry = entries.get(key);
    Plan cached =
        entry != null && now - entry.createdNanos <= PLAN_LIFETIME_NANOS
            ? entry.plan.getValue()
            : null;
    if (cached != null) {
      return cached;
    }
    Deadline deadline = bindings.terms().getDeadline();
    for (int runCount = startsWithGuess ? 0 : 1; ; runCount++) {
      PlanInputs inputs =
          new PlanInputs(
              runCount == 0 ? limitSubjectEstimates(estimates) : List.of(estimates),
              isLocal,
              runCount == 0,
              heapByteLimit,
              new ArrayList<>());
      List<Consumer<StatementSource>> deferred = new ArrayList<>();
      Measurements measurements =
          Measurements.recordValues(
              statistics,
              bindings.source(),
              inputs,
              defersMeasurements && runCount <= MAX_GUESSING_RUN_COUNT ? deferred : null,
              largeSearchSlots);
      Plan plan;
      try (MemoryAccount memory = deadline.getMemory().openChild("its plan", heapByteLimit)) {
        plan = createPlan(inputs, measurements, deadline, memory::reserveBytes);
      }
      if (inputs.assumesUniformKeys()
          ? plan.totalCost() <= MAX_GUESSED_PLAN_NANOS
          : deferred.isEmpty()) {
        // Keeping the plan of a shape that never recurs costs the collector more than planning.
        if (hasPlanned || patternCount > MAX_REPLANNED_PATTERN_COUNT) {
          addPlan(key, plan, deadline.getMemory().getNode().getDerivedValues());
        }
        hasPlanned = true;
        return plan;
      }
      MeasurementRunner.runConcurrently(deferred, bindings.source());
    }
  }

  /**
   * Row counts include old versions, of which a frequently updated subject has thousands. Only a
   * run can tell it from one with many statements.
   */
  private List<QuadEstimate> limitSubjectEstimates(QuadEstimate[] estimates) {
    return IntStream.range(0, estimates.length)
        .mapToObj(i ->
            Operands.isConstant(quads.get(i).operands()[Pattern.Quad.SUBJECT])
                ? estimates[i].withRowCount(
                    Math.min(estimates[i].rowCount(), MAX_GUESSED_SUBJECT_ROW_COUNT))
                : estimates[i])
        .toList();
  }

  private void addPlan(LongArrayList key, Plan plan, DerivedValues values) {
    if (entries.size() >= MAX_PLAN_COUNT
        || entries.size() * plan.size().planBytes() > MAX_CACHED_PLAN_BYTES) {
      entries.remove(entries.keySet().stream().findAny().orElse(key));
    }
    entries.put(key, new Entry(values.addValue(plan, plan.size().planBytes()), System.nanoTime()));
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
}
