package org.nunatak.query.planner;

import com.google.common.collect.Sets;
import com.google.common.math.LongMath;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.nunatak.query.algebra.Condition;
import org.nunatak.query.algebra.Costs;
import org.nunatak.query.algebra.Formula;
import org.nunatak.query.algebra.IntervalCondition;
import org.nunatak.query.algebra.LogicalQuery;
import org.nunatak.query.algebra.Operands;
import org.nunatak.query.algebra.Pattern;
import org.nunatak.query.algebra.Patterns;
import org.nunatak.query.algebra.Repeatability;
import org.nunatak.query.algebra.Restriction;
import org.nunatak.query.algebra.Symbols;
import org.nunatak.query.execution.Demand;
import org.nunatak.query.execution.Pipeline;
import org.nunatak.query.operator.DecodedColumn;
import org.nunatak.query.operator.DistinctStep;
import org.nunatak.query.operator.EqualityStep;
import org.nunatak.query.operator.ExtendStep;
import org.nunatak.query.operator.GraphNameStep;
import org.nunatak.query.operator.KeyedJoinStep;
import org.nunatak.query.operator.NestedStep;
import org.nunatak.query.operator.NestedStep.Kind;
import org.nunatak.query.operator.ServiceStep;
import org.nunatak.query.operator.SubjectStars;
import org.nunatak.query.operator.UnionStep;
import org.nunatak.query.operator.ValuesStep;
import org.nunatak.query.operator.group.FirstAggregatesStep;
import org.nunatak.query.operator.group.GroupStep;
import org.nunatak.query.operator.sort.SliceStep;
import org.nunatak.query.table.Batch;
import org.nunatak.query.table.SlotSet;
import org.nunatak.runtime.Deadline;

/**
 * Turns a logical query into a plan. A pattern is joined with the rows before it either by passing
 * those rows into its steps, or by evaluating it alone into a hash table, whichever costs less.
 */
final class Planner {
  /** Passing rows in is always chosen if it costs less than this. */
  private static final double NEGLIGIBLE_NANOS = 8000;

  private static final double MAX_ALTERNATIVE_COST_SHARE = 0.5;
  private static final double MIN_DIVIDED_NANOS = 20e6;
  private static final double DIVIDED_TABLE_PREFERENCE = 2;
  private static final double SERVICE_CALL_NANOS = 4e6;
  private static final double SERVICE_ROW_NANOS = 4000;
  private static final double ASSUMED_TABLE_ROW_COUNT = 1000;
  private static final long SMALL_LIMIT = 10_000;

  /** The assumed time of a run of a pipeline for one key, if all data is on this node. */
  private static final double LOCAL_RUN_NANOS = 10_000;

  /** Likewise, with a round trip to another node. */
  private static final double REMOTE_RUN_NANOS = 1e6;

  /** The heap that a remembered plan of a pattern takes for each of its items, apart from slots. */
  private static final int BRANCH_ITEM_BYTES = 512;

  /** The properties of an input on which the plan of a pattern depends. */
  private record InputKey(
      SlotSet certain, SlotSet possible, SlotSet substituted, int sizeClass, boolean isUnit) {}

  private record Branch(PartialPlan plan, double inputRowCount) {}

  private final Symbols symbols;
  private final IdentityHashMap<Pattern.Join, Pattern> alternatives;
  private final CostModel costs;

  private final PartialPlan unit;
  private final Deadline deadline;
  private final LongConsumer memoryAccount;
  private final AggregationPlanner aggregations;
  private final EqualityPlanner equalities;
  private final ConditionPlanner conditions = new ConditionPlanner(this);
  private final SpoolPlanner spools = new SpoolPlanner(this);
  private final IdentityHashMap<Pattern, Map<InputKey, Branch>> branches = new IdentityHashMap<>();
  private final Set<Pattern> existsPatterns = Sets.newIdentityHashSet();
  private long planBytes;

  private Planner(
      LogicalQuery query, CostModel costs, Deadline deadline, LongConsumer memoryAccount) {
    this.deadline = deadline;
    this.memoryAccount = memoryAccount;
    this.symbols = query.symbols();
    this.alternatives = query.alternatives();
    this.costs = costs;
    this.equalities = new EqualityPlanner(costs);
    this.aggregations = new AggregationPlanner(this, symbols);

    this.unit = PartialPlan.createUnit(symbols.getSlotCount(), this::reserveStep);
  }

  private void reserveStep() {
    deadline.checkActive();
    long stepBytes = PlanSize.estimateStepBytes(symbols.getSlotCount());
    memoryAccount.accept(stepBytes);
    planBytes += stepBytes;
  }

  /** {@code memoryAccount} receives the bytes that planning retains, and throws past its limit. */
  static Plan planQuery(
      LogicalQuery query, CostModel costs, Deadline deadline, LongConsumer memoryAccount) {
    Pattern pattern = query.pattern();
    long offset = 0;
    long limit = Long.MAX_VALUE;
    if (pattern instanceof Pattern.Slice slice && slice.keys().isEmpty()) {
      pattern = slice.input();
      offset = slice.offset();
      limit = slice.limit();
    }
    Planner planner = new Planner(query, costs, deadline, memoryAccount);
    PartialPlan plan = planner.joinPattern(planner.unit, pattern);
    Pipeline pipeline = plan.buildPipeline();
    PlanSize size =
        PlanSize.measurePipeline(pipeline, query.symbols().getSlotCount(), planner.planBytes);
    pipeline.applyDemand(Demand.of(SlotSet.of(query.resultSlots()), offset == 0 && limit == 1));
    SubjectStars.assignStars(pipeline, query);

    int batchRowLimit =
        Batch.getRowLimit(Math.max(pipeline.countColumns(), query.resultSlots().length));
    double share = costs.stopsEarly() ? Math.min(1, (offset + limit) / plan.rowCount()) : 1;
    return new Plan(
        pipeline,
        offset,
        limit,
        plan.cost() * share,
        plan.cost(),
        batchRowLimit,
        size,
        costs.getInputs());
  }

  CostModel getCosts() {
    return costs;
  }

  PartialPlan getUnit() {
    return unit;
  }

  ConditionPlanner getConditions() {
    return conditions;
  }

  /** See {@link EndpointOrder#findPredecessors}. */
  Map<Integer, SlotSet> findPredecessors(
      List<Pattern> patterns, List<Condition> conditions, PartialPlan input) {
    return symbols.hasService()
        ? EndpointOrder.findPredecessors(patterns, conditions, input.possible(), deadline)
        : Map.of();
  }

  /** Returns whether {@code pattern} streams its rows and ends after a few. */
  static boolean stopsEarly(Pattern pattern) {
    return pattern instanceof Pattern.Slice slice
        && slice.keys().isEmpty()
        && LongMath.saturatedAdd(slice.offset(), slice.limit()) <= SMALL_LIMIT
        && !isBlocking(slice.input());
  }

  private static boolean isBlocking(Pattern pattern) {
    return switch (pattern) {
      case Pattern.Extend extend -> isBlocking(extend.input());
      case Pattern.Distinct distinct -> isBlocking(distinct.input());
      case Pattern.Join join -> join.items().size() == 1 && isBlocking(join.items().getFirst());
      default -> pattern instanceof Pattern.Modifier;
    };
  }

  /** Returns the cheapest plan that joins the output of {@code input} with {@code pattern}. */
  PartialPlan joinPattern(PartialPlan input, Pattern pattern) {
    if (pattern instanceof Pattern.Quad quad) {
      return costs.addLookup(quad, input);
    }
    SlotSet mentioned = pattern.scope().mentioned();
    InputKey key =
        new InputKey(
            input.certain().intersect(mentioned),
            input.possible().intersect(mentioned),
            input.getSubstitutedSlots(pattern),
            Math.getExponent(input.rowCount()) / 2,
            input.isUnit());
    Map<InputKey, Branch> patternBranches = branches.computeIfAbsent(pattern, _ -> new HashMap<>());
    Branch branch = patternBranches.get(key);
    if (branch == null) {
      memoryAccount.accept(estimateBranchBytes(pattern));
      branch = new Branch(chooseJoin(input.startBranch(), pattern), input.rowCount());
      patternBranches.put(key, branch);
    }
    return input.addBranch(branch.plan, branch.inputRowCount).bindSlots(pattern.scope());
  }

  /** Like {@link #joinPattern}, for a pattern that SPARQL evaluates anew for each input row. */
  PartialPlan joinExistsPattern(PartialPlan input, Pattern pattern) {
    existsPatterns.add(pattern);
    return joinPattern(input, pattern);
  }

  /** A branch holds an origin for each slot, and each of its items a few sets of slots. */
  private long estimateBranchBytes(Pattern pattern) {
    long slotCount = symbols.getSlotCount();
    int itemCount =
        pattern instanceof Pattern.Join join ? join.items().size() + join.conditions().size() : 1;
    return 2 * Integer.BYTES * slotCount + itemCount * (BRANCH_ITEM_BYTES + slotCount / 2);
  }

  /** Evaluates {@code pattern} alone and joins it with {@code input} in a hash table. */
  PartialPlan addHashJoin(PartialPlan input, Pattern pattern, @Nullable SlotSet overlapSlots) {
    PartialPlan plan =
        costs.addHashJoin(
            input, joinPattern(unit, pattern), pattern.scope().possible(), overlapSlots);
    return pattern instanceof Pattern.Values values
        ? plan.withRowCount(
            Math.min(plan.rowCount(), input.rowCount() * values.countRowsPerKey(input.certain())))
        : plan;
  }

  private PartialPlan chooseJoin(PartialPlan input, Pattern pattern) {
    if (input.isUnit()) {
      return passRows(input, pattern);
    }
    if (pattern instanceof Pattern.SpoolScan scan) {
      SlotSet keySlots = SpoolPlanner.findKeySlots(input, scan);
      return keySlots.isEmpty()
          ? addHashJoin(input, scan, null)
          : addKeyedJoin(input, scan, keySlots);
    }
    SlotSet substitutedSlots = input.getSubstitutedSlots(pattern);
    SlotSet visibleSlots = input.possible().intersect(pattern.scope().mentioned());
    SlotSet hiddenSlots =
        visibleSlots.intersect(pattern.scope().hidden()).subtract(substitutedSlots);
    SlotSet passedSlots = visibleSlots.subtract(hiddenSlots);
    boolean isModifier = pattern instanceof Pattern.Modifier;
    boolean isRepeatable = Repeatability.hasRepeatableRoot(pattern);
    SlotSet parameterSlots =
        isRepeatable ? SlotSet.EMPTY : findParameterSlots(input, pattern).intersect(passedSlots);
    boolean needsSingleResult =
        !isRepeatable && (parameterSlots.isEmpty() || !existsPatterns.contains(pattern));
    if (needsSingleResult && !(pattern instanceof Pattern.Group)) {
      return parameterSlots.isEmpty()
          ? addUnrepeatableJoin(input, pattern)
          : addKeyedJoin(input, pattern, parameterSlots);
    }
    if (pattern instanceof Pattern.Values
        ? !visibleSlots.isEmpty()
        : (isModifier || !hiddenSlots.isEmpty()) && passedSlots.isEmpty()) {
      return addHashJoin(input, pattern, null);
    }
    PartialPlan passing;
    if (isModifier || !hiddenSlots.isEmpty()) {
      PartialPlan inner = passRows(input.startNested(passedSlots, SlotSet.EMPTY), pattern);
      if (needsSingleResult && pattern instanceof Pattern.Group group) {
        inner =
            inner.addStep(
                () -> new FirstAggregatesStep(group, parameterSlots),
                inner.rowCount(),
                inner.rowCount() * Costs.HASH_PROBE);
      }
      passing = addNestedJoin(input, inner, pattern, passedSlots, !substitutedSlots.isEmpty());
    } else {
      passing = passRows(input, pattern);
    }
    boolean isRequired =
        !substitutedSlots.isEmpty()
            || pattern instanceof Pattern.Service
            || (costs.stopsEarly() && !passedSlots.isEmpty());
    if (isRequired || passing.cost() < NEGLIGIBLE_NANOS) {
      return passing;
    }
    PartialPlan hashing = addHashJoin(input, pattern, null);
    // Across nodes only a pattern's first join can be divided, unless it is evaluated alone.
    boolean prefersTable = !costs.getInputs().isLocal() && passing.cost() > MIN_DIVIDED_NANOS;
    return hashing.cost() < passing.cost() * (prefersTable ? DIVIDED_TABLE_PREFERENCE : 1)
        ? hashing.withRowCount(passing.rowCount())
        : passing;
  }

  /**
   * Returns the variables of {@code input} that determine the result of {@code pattern}: endpoints,
   * the graphs of a SERVICE, and substituted variables. With the others, that result is only
   * joined.
   */
  private static SlotSet findParameterSlots(PartialPlan input, Pattern pattern) {
    SlotSet sensitiveSlots = pattern.scope().sensitive();
    if (pattern instanceof Pattern.PerGraph perGraph) {
      sensitiveSlots = sensitiveSlots.subtract(perGraph.graphSlots());
    }
    SlotSet graphSlots =
        pattern instanceof Pattern.Service service ? service.graphSlots() : SlotSet.EMPTY;
    // For a row without the endpoint, a pattern that binds it has the solutions of all endpoints.
    SlotSet targetSlots =
        graphSlots
            .union(Patterns.findEndpointSlots(pattern))
            .subtract(pattern.scope().certain().subtract(input.certain()));
    return input.substituted().intersects(sensitiveSlots)
        ? targetSlots.union(input.substituted())
        : targetSlots;
  }

  /**
   * Joins {@code input} with one result of {@code pattern}. For a small input, or a product with
   * all graph names, it can be cheaper to evaluate only the parts that the input matches. Variables
   * that both sides always bind divide it into disjoint parts, so each solution is still produced
   * once.
   */
  private PartialPlan addUnrepeatableJoin(PartialPlan input, Pattern pattern) {
    PartialPlan hashing = addHashJoin(input, pattern, null);
    SlotSet keySlots =
        input.certain().intersect(pattern.scope().certain()).subtract(pattern.scope().hidden());
    if (pattern instanceof Pattern.PerGraph
        || keySlots.isEmpty()
        || (symbols.hasService()
            && !Patterns.containsPattern(
                pattern,
                inner ->
                    inner instanceof Pattern.GraphName name
                        && keySlots.contains(name.operand())))) {
      return hashing;
    }
    PartialPlan keyed = addKeyedJoin(input, pattern, keySlots);
    double runNanos = costs.estimateDistinctCount(input, keySlots.toArray()) * getRunNanos();
    return keyed.cost() + runNanos < hashing.cost() ? keyed : hashing;
  }

  private double getRunNanos() {
    return costs.getInputs().isLocal() ? LOCAL_RUN_NANOS : REMOTE_RUN_NANOS;
  }

  /** Evaluates {@code pattern} once for each combination of values of {@code keySlots}. */
  private PartialPlan addKeyedJoin(PartialPlan input, Pattern pattern, SlotSet keySlots) {
    PartialPlan keys =
        input
            .startNested(keySlots, SlotSet.EMPTY)
            .withRowCount(costs.estimateDistinctCount(input, keySlots.toArray()));
    PartialPlan inner = passRows(keys, pattern);
    SlotSet output = pattern.scope().possible();
    SlotSet sharedSlots = input.possible().intersect(output);
    double rowCount =
        keySlots.containsAll(sharedSlots)
            ? input.rowCount() * inner.rowCount() / keys.rowCount()
            : input.rowCount();
    return input
        .addStep(
            () -> new KeyedJoinStep(inner.buildPipeline(), keySlots, output, sharedSlots),
            rowCount,
            inner.cost() + (inner.rowCount() + rowCount) * Costs.HASH_PROBE)
        .addOrigins(inner);
  }

  private static PartialPlan addNestedJoin(
      PartialPlan input, PartialPlan inner, Pattern pattern, SlotSet passed, boolean isPerRow) {
    SlotSet output = pattern.scope().possible();
    SlotSet checked = input.possible().intersect(output).subtract(passed);
    return input
        .addStep(
            () ->
                new NestedStep(Kind.JOIN, inner.buildPipeline(), passed, output, checked, isPerRow),
            inner.rowCount(),
            inner.cost() + input.rowCount() * Costs.SORT_KEY + inner.rowCount() * Costs.OUTPUT_ROW)
        .addOrigins(inner);
  }

  /** Passes the rows of {@code input}, which bind no hidden variable, into {@code pattern}. */
  private PartialPlan passRows(PartialPlan input, Pattern pattern) {
    double rowCount = input.rowCount();
    return switch (pattern) {
      case Pattern.Quad quad -> costs.addLookup(quad, input);
      case Pattern.Join join -> chooseAlternative(input, join);
      case Pattern.LeftJoin join -> {
        Pattern.LeftJoin connected = equalities.connectOptional(join);
        yield addOptional(joinPattern(input, connected.left()), connected);
      }
      case Pattern.Union union -> addUnion(input, union);
      case Pattern.Extend extend ->
          addExtend(joinPattern(bindRenamedSlot(input, extend), extend.input()), extend);
      case Pattern.Values values ->
          input.addStep(
              () -> new ValuesStep(values),
              rowCount * values.rows().size(),
              rowCount * values.rows().size() * Costs.SCAN_ROW);
      case Pattern.GraphName name -> {
        boolean isBound =
            !Operands.isVariable(name.operand()) || input.possible().contains(name.operand());
        double newRowCount = isBound ? rowCount : rowCount * costs.estimateGraphCount();
        yield input.addStep(
            () -> new GraphNameStep(name.operand()), newRowCount, newRowCount * Costs.SEEK);
      }
      case Pattern.Closure closure -> new ClosurePlanner(this, closure).addClosure(input);
      case Pattern.Service service -> addService(input, service);
      case Pattern.SpoolScan scan -> spools.addScan(input, scan);
      case Pattern.PerGraph perGraph -> addPerGraph(input, perGraph);
      case Pattern.Group group when input.isUnit() ->
          aggregations.improvePlan(input, group, addModifier(input, group));
      case Pattern.Modifier modifier -> addModifier(input, modifier);
    };
  }

  private PartialPlan chooseAlternative(PartialPlan input, Pattern.Join join) {
    PartialPlan plain = addJoin(input, join);
    Pattern alternative = alternatives.get(join);
    if (alternative == null || input.possible().intersects(join.scope().mentioned())) {
      return plain;
    }
    PartialPlan rewritten = joinPattern(input, alternative);
    return rewritten.cost() < plain.cost() * MAX_ALTERNATIVE_COST_SHARE ? rewritten : plain;
  }

  private PartialPlan addJoin(PartialPlan input, Pattern.Join join) {
    // Only the unit row certainly binds no variable that an inner condition must not see.
    Pattern.Join connected =
        equalities.connectJoin(
            input.isUnit()
                ? IntervalCondition.pushBindsDown(join)
                : EqualityPlanner.connectInput(join, input));
    PartialPlan plan = new JoinEnumerator(this, connected).findPlan(input);
    return input.isUnit() && !symbols.hasService()
        ? SemiJoinPlanner.improvePlan(this, connected, plan)
        : plan;
  }

  /**
   * Plans {@code pattern} on the unit row, and hides the variables outside its scope from later
   * steps.
   */
  PartialPlan planProjection(Pattern pattern) {
    PartialPlan inner = passRows(unit.startNested(SlotSet.EMPTY, SlotSet.EMPTY), pattern);
    return addNestedJoin(unit, inner, pattern, SlotSet.EMPTY, false)
        .bindSlots(pattern.scope().certain(), pattern.scope().possible());
  }

  private PartialPlan addOptional(PartialPlan input, Pattern.LeftJoin join) {
    SlotSet output = join.right().scope().possible();
    SlotSet passed =
        input
            .possible()
            .intersect(output.union(Patterns.getSlots(join.conditions())))
            .union(input.getSubstitutedSlots(join.right()));
    PartialPlan start = input.startNested(passed, SlotSet.EMPTY);
    Pattern.Join equated = equalities.findEquatedJoin(join);
    PartialPlan filtered =
        equated == null
            ? joinPattern(start, join.right())
            : new JoinEnumerator(this, equated).findPlan(start);
    for (Condition condition : equated == null ? join.conditions() : List.<Condition>of()) {
      filtered = conditions.addCondition(filtered, condition);
    }
    PartialPlan inner = filtered;
    SlotSet newSlots = output.subtract(input.certain());
    double rowCount = Math.max(input.rowCount(), inner.rowCount());
    return input
        .addStep(
            () ->
                new NestedStep(
                    Kind.OPTIONAL, inner.buildPipeline(), passed, newSlots, SlotSet.EMPTY, false),
            rowCount,
            inner.cost() + rowCount * (Costs.SORT_KEY + Costs.OUTPUT_ROW))
        .addOrigins(inner);
  }

  private PartialPlan addUnion(PartialPlan input, Pattern.Union union) {
    return addBranches(
        input,
        union.branches().stream().map(branch -> joinPattern(input.startBranch(), branch)).toList());
  }

  /** Passes the rows of {@code input} through each of {@code plans}. */
  static PartialPlan addBranches(PartialPlan input, List<PartialPlan> plans) {
    return input
        .addStep(
            () -> new UnionStep(plans.stream().map(PartialPlan::buildPipeline).toList()),
            plans.stream().mapToDouble(PartialPlan::rowCount).sum(),
            plans.stream().mapToDouble(PartialPlan::cost).sum())
        .addOrigins(Collections.max(plans, Comparator.comparingDouble(PartialPlan::rowCount)));
  }

  /** Gives the variable that {@code extend} renames the value that the input has for its result. */
  private static PartialPlan bindRenamedSlot(PartialPlan input, Pattern.Extend extend) {
    int slot = extend.findRenamedSlot();
    if (slot == Operands.NONE
        || !input.certain().contains(extend.slot())
        || input.possible().contains(slot)) {
      return input;
    }
    return input
        .addStep(
            () -> new EqualityStep(extend.slot(), slot, true),
            input.rowCount(),
            input.rowCount() * Costs.SCAN_ROW)
        .bindSlots(SlotSet.of(slot), SlotSet.of(slot))
        .copyOrigin(extend.slot(), slot);
  }

  private PartialPlan addExtend(PartialPlan input, Pattern.Extend extend) {
    Formula formula = extend.formula();
    DecodedColumn decoded = conditions.findDecodedColumn(input, formula);
    PartialPlan plan =
        conditions
            .addTests(input, formula)
            .addStep(
                () ->
                    new ExtendStep(
                        extend.slot(), formula, symbols.needsStoreIds(extend.slot()), decoded),
                input.rowCount(),
                input.rowCount() * formula.rowCost());
    return formula.source().isVariable() && Operands.isVariable(formula.operands()[0])
        ? plan.copyOrigin(formula.operands()[0], extend.slot())
        : plan;
  }

  /**
   * A call gets a prohibitive cost until its endpoint and its inputs are bound. The size of the
   * remote pattern is unknown, so no estimate can justify requesting all of it.
   */
  private PartialPlan addService(PartialPlan input, Pattern.Service service) {
    PartialPlan graphs = joinGraphNames(input, service.graphSlots());
    boolean hasEndpoint =
        !Operands.isVariable(service.endpoint()) || graphs.possible().contains(service.endpoint());
    SlotSet substitutedSlots = input.substituted();
    boolean hasInputs = input.possible().containsAll(service.inputSlots());
    boolean isCorrelated = input.possible().intersects(SlotSet.of(service.slots()));
    double rowCount = graphs.rowCount() * (isCorrelated ? 1 : ASSUMED_TABLE_ROW_COUNT);
    return graphs.addStep(
        () -> new ServiceStep(service, substitutedSlots, hasEndpoint),
        rowCount,
        (SERVICE_CALL_NANOS + rowCount * SERVICE_ROW_NANOS)
            * (!hasEndpoint ? 1e40 : hasInputs ? 1 : 1e20));
  }

  private PartialPlan joinGraphNames(PartialPlan input, SlotSet graphSlots) {
    PartialPlan plan = input;
    for (int slot : graphSlots.toArray()) {
      plan = joinPattern(plan, Patterns.createGraphName(slot));
    }
    return plan;
  }

  private PartialPlan addPerGraph(PartialPlan input, Pattern.PerGraph perGraph) {
    SlotSet graph = perGraph.graphSlots();
    PartialPlan graphs = joinGraphNames(input, graph);
    // A slice is empty in the graphs in which its input is.
    if (perGraph.input() instanceof Pattern.Slice slice
        && !input.possible().intersects(graph)
        && input.getSubstitutedSlots(perGraph).isEmpty()
        && !symbols.hasService()
        && slice.input().scope().certain().containsAll(graph)
        && Repeatability.isRepeatable(slice.input())) {
      Pattern names = Patterns.createDistinct(slice.input(), graph);
      PartialPlan matching = input.isUnit() ? planProjection(names) : joinPattern(input, names);
      if (matching.cost() + matching.rowCount() * getRunNanos()
          < graphs.cost() + graphs.rowCount() * getRunNanos()) {
        graphs = matching;
      }
    }
    SlotSet passed = graph.union(input.getSubstitutedSlots(perGraph));
    PartialPlan inner = passRows(graphs.startNested(passed, graph), perGraph.input());
    return addNestedJoin(graphs, inner, perGraph, passed, true);
  }

  private PartialPlan addModifier(PartialPlan input, Pattern.Modifier modifier) {
    UnreadVariables unread =
        input.isUnit() && modifier instanceof Pattern.Group group
            ? new UnreadVariables(group)
            : null;
    PartialPlan inner =
        costs.planWithEarlyStop(
            modifier instanceof Pattern.Distinct ? costs.stopsEarly() : stopsEarly(modifier),
            () ->
                costs.planWithUnreadSlots(
                    unread == null ? SlotSet.EMPTY : unread.getSlots(),
                    () -> joinPattern(input.startBranch(), modifier.input())));
    double cost = inner.cost() + inner.rowCount() * Costs.HASH_PROBE;
    PartialPlan result =
        switch (modifier) {
          case Pattern.Group group -> {
            double groupCount = estimateGroupCount(input, inner, group.keySlots());
            yield input.addStep(
                () -> new GroupStep(inner.buildPipeline(), group, symbols::needsStoreIds),
                groupCount,
                (inner.cost() + CostModel.estimateGroupCost(group, inner.rowCount(), groupCount))
                    * (unread == null ? 1 : costs.estimateRunShare(unread)));
          }
          case Pattern.Distinct distinct ->
              input.addStep(
                  () -> new DistinctStep(inner.buildPipeline(), distinct.slots()),
                  Math.min(
                      estimateGroupCount(input, inner, distinct.slots()),
                      input.rowCount() * countListedValues(distinct)),
                  cost);
          case Pattern.Slice slice ->
              input.addStep(
                  () -> {
                    SliceStep step = new SliceStep(inner.buildPipeline(), slice);
                    return input.isUnit() ? step.enableCutoff() : step;
                  },
                  Math.min(inner.rowCount(), input.rowCount() * slice.limit()),
                  cost);
        };
    return result.addOrigins(
        modifier instanceof Pattern.Group group ? deriveOrigins(inner, group) : inner);
  }

  /** The result of MIN, MAX or SAMPLE is one of its arguments, and so is as frequent in a join. */
  private static PartialPlan deriveOrigins(PartialPlan inner, Pattern.Group group) {
    PartialPlan plan = inner;
    for (Pattern.AggregateCall call : group.calls()) {
      if (call.selectsArgument()) {
        plan = plan.copyOrigin(call.argumentSlots()[0], call.resultSlot());
      }
    }
    return group.keySlots().length == 1 ? plan.markDistinct(group.keySlots()[0]) : plan;
  }

  /** Returns the product of the numbers of constants that filters allow for the keys. */
  private static double countListedValues(Pattern.Distinct distinct) {
    return Arrays.stream(distinct.slots())
        .mapToDouble(slot -> Restriction.countListedValues(distinct.input(), slot))
        .reduce(1, (product, count) -> product * count);
  }

  private double estimateGroupCount(PartialPlan input, PartialPlan inner, int[] keySlots) {
    int[] newKeySlots = SlotSet.of(keySlots).subtract(input.possible()).toArray();
    return Math.min(
        inner.rowCount(), input.rowCount() * costs.estimateDistinctCount(inner, newKeySlots));
  }
}
