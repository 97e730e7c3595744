package org.nunatak.query.stage;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Ints;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nunatak.query.access.AccessPath;
import org.nunatak.query.algebra.Costs;
import org.nunatak.query.algebra.Operands;
import org.nunatak.query.algebra.Pattern;
import org.nunatak.query.exchange.Exchange;
import org.nunatak.query.exchange.ExchangeStep;
import org.nunatak.query.exchange.Grid;
import org.nunatak.query.exchange.RowFormat;
import org.nunatak.query.execution.Pipeline;
import org.nunatak.query.execution.Step;
import org.nunatak.query.operator.ClosureStep;
import org.nunatak.query.operator.EqualityStep;
import org.nunatak.query.operator.FilterStep;
import org.nunatak.query.operator.HashJoinStep;
import org.nunatak.query.operator.LookupStep;
import org.nunatak.query.operator.SpanScanStep;
import org.nunatak.query.operator.UnionStep;
import org.nunatak.query.operator.group.GroupPhase;
import org.nunatak.query.operator.group.GroupStep;
import org.nunatak.query.operator.sort.SliceStep;
import org.nunatak.query.table.Buffers;
import org.nunatak.query.table.SlotSet;

/** Collects the stages of one step sequence, a step at a time. */
final class StageBuilder {
  /** After an overrun, the input rows that each join is assumed to have at least. */
  private static final double OVERRUN_ROW_COUNT = 300_000;

  private static final double UNKNOWN_PIECES_PER_NODE = 2;

  private final QueryTraits traits;
  private final JoinCosts costs;
  private final Choices choices;
  private final Map<Step, Double> measuredRowCounts;
  private final List<Stage> stages;
  private final int firstStageIndex;
  private final @Nullable Exchange requestedScan;
  private final List<Stage.Scan> scans = new ArrayList<>();
  private final List<Step> steps = new ArrayList<>();
  private final List<ExchangeStep> tableInputs = new ArrayList<>();
  private final Map<Step, Step> replacements = new HashMap<>();
  private final Set<LookupStep> ownerLookups = new HashSet<>();
  private final List<Object> operations = new ArrayList<>();

  private final List<JoinCosts.PulledInput> pulledInputs = new ArrayList<>();

  private Work work = Work.NONE;
  private @Nullable Step outputStep;

  /** The factor by which measurements of earlier steps correct the plan's estimates. */
  private double correction = 1;

  /** The work that a partial grouping or sort adds for each further piece. */
  private double pieceNanos;

  /**
   * The rows in those tables of the current stage that its pieces divide, apart from its groupings.
   */
  private double heldRowCount;

  /** The rows that its groupings hold. */
  private double groupedRowCount;

  private double wholeTableBytes;
  private double localNodeCount;
  private boolean needsWholeKeys;

  /** See {@link Stage#hasLinearTable}. */
  private @Nullable ExchangeStep linearTable;

  private @Nullable ExchangeStep source;
  private @Nullable Exchange partitioning;
  private @Nullable Grid grid;
  private SlotSet storedSlots = SlotSet.EMPTY;
  private SlotSet copiedSlots = SlotSet.EMPTY;
  private SlotSet pathSlots = SlotSet.EMPTY;
  private int[] outputSlots = Buffers.NO_INTS;
  private double rowCount = 1;
  private boolean isOrdered;
  private double cost;
  private List<Stage> detachedStages = List.of();

  /**
   * Finished stages are appended to {@code stages}, which the step sequences of a fragment share.
   */
  StageBuilder(
      QueryTraits traits,
      JoinCosts costs,
      Choices choices,
      Map<Step, Double> measuredRowCounts,
      List<Stage> stages,
      List<LookupStep> firstScans,
      @Nullable Exchange requestedScan) {
    this.requestedScan = requestedScan;
    this.traits = traits;
    this.costs = costs;
    this.choices = choices;
    this.measuredRowCounts = measuredRowCounts;
    this.stages = stages;
    this.firstStageIndex = stages.size();
    firstScans.forEach(scan -> scans.add(new Stage.Scan(scan, AccessPath.NO_POSITION)));
  }

  /** Returns the estimated time of the joins so far, in the unit of {@link JoinCosts}. */
  double getCost() {
    return cost;
  }

  void addCost(double joinCost) {
    cost += joinCost;
  }

  /** Adds to the work of the current stage. */
  void addWork(Work addedWork) {
    work = work.addWork(addedWork);
  }

  /** Removes all stages that were appended since this builder was created. */
  void detachStages() {
    List<Stage> ownStages = stages.subList(firstStageIndex, stages.size());
    detachedStages = List.copyOf(ownStages);
    ownStages.clear();
  }

  /** Appends the stages that {@link #detachStages} has removed. */
  void attachStages() {
    stages.addAll(detachedStages);
  }

  /**
   * Returns whether the rows are, or can be, divided as by {@code exchange} without any exchange.
   */
  boolean needsNoExchange(Exchange exchange) {
    return detachedStages.isEmpty() && (exchange.equals(partitioning) || canScanBy(exchange));
  }

  /** Returns how the first scan should be divided, or null if its first join decides that. */
  @Nullable Exchange findRequestedScan() {
    return requestedScan;
  }

  /** Returns the estimated output rows of the last step, on all nodes together. */
  double getRowCount() {
    return rowCount;
  }

  /** Returns the estimated rows of {@code step}, which follows the steps so far. */
  double estimateRowCount(Step step) {
    return correction * step.getEstimatedRowCount();
  }

  /** Returns {@code estimate}, or more while no measurement explains an overrun. */
  double assumeRowCount(double estimate) {
    return hasUnexplainedOverrun() ? Math.max(OVERRUN_ROW_COUNT, estimate) : estimate;
  }

  private boolean hasUnexplainedOverrun() {
    return costs.shape().basis() == ClusterShape.Basis.OVERRUN && correction <= 1;
  }

  /** Returns the rows that an exchange would send. Those of a first scan are known. */
  double getSentRowCount() {
    return isUndivided() || partitioning != null ? assumeRowCount(rowCount) : rowCount;
  }

  int[] getOutputSlots() {
    return outputSlots;
  }

  /** Returns how the rows are divided among the nodes, or null if by the keys of a scan. */
  @Nullable Exchange findPartitioning() {
    return partitioning;
  }

  double getScannedRowCount() {
    return scans.stream().mapToDouble(scan -> scan.step().getEstimatedRowCount()).sum();
  }

  /** Returns the statements of the largest pattern that the current stage reads on its owners. */
  double getOwnedRowCount() {
    return Stream.concat(scans.stream().map(Stage.Scan::step), ownerLookups.stream())
        .mapToDouble(lookup -> (double) traits.getRowCount(lookup.getQuad()))
        .max()
        .orElse(0);
  }

  /** Returns whether the first scan can divide the rows as {@code exchange} would. */
  boolean canScanBy(Exchange exchange) {
    return partitioning == null
        && switch (exchange) {
          case Exchange.ByOwner owner -> owner.isBySubject() && startsWithSubject(owner.slot());
          case Exchange.ByInterval(int slot) -> startsWithSubject(slot) || startsWithObject(slot);
          default -> false;
        };
  }

  /** Only the POS order is used for intervals of objects, so the predicate must be a constant. */
  private boolean startsWithObject(int slot) {
    return !steps.isEmpty()
        && steps.getFirst() instanceof LookupStep scan
        && scan.getQuad().operands()[Pattern.Quad.OBJECT] == slot
        && Operands.isConstant(scan.getQuad().operands()[Pattern.Quad.PREDICATE]);
  }

  /**
   * Returns how the rows would be divided if the first scan were read from the SPO order, or null.
   */
  @Nullable Exchange findSubjectScanPartitioning() {
    return partitioning == null
            && !steps.isEmpty()
            && steps.getFirst() instanceof LookupStep scan
            && Operands.isVariable(scan.getQuad().operands()[Pattern.Quad.SUBJECT])
        ? Exchange.ByOwner.ofSubject(scan.getQuad().operands()[Pattern.Quad.SUBJECT])
        : null;
  }

  /** Returns whether the current stage starts with a scan whose subject is {@code slot}. */
  boolean startsWithSubject(int slot) {
    return !steps.isEmpty()
        && steps.getFirst() instanceof LookupStep scan
        && scan.getQuad().operands()[Pattern.Quad.SUBJECT] == slot;
  }

  LookupStep getFirstScan() {
    return scans.getFirst().step();
  }

  void scanBy(Exchange exchange) {
    int position = startsWithSubject(exchange.slot()) ? Pattern.Quad.SUBJECT : Pattern.Quad.OBJECT;
    scans.set(0, new Stage.Scan(getFirstScan(), position));
    addWork(new Work(0, costs.estimateScan(getFirstScan(), exchange)));
    operations.add(scans.getFirst());
    partitioning = exchange;
  }

  /** Returns whether the current stage runs on one node. */
  boolean isUndivided() {
    return Stage.isUndivided(source, scans);
  }

  /**
   * Returns whether a statement binds {@code slot} in every row, so that all nodes agree on its ID.
   */
  boolean canRouteBy(int slot) {
    return !isOrdered && Ints.contains(outputSlots, slot) && storedSlots.contains(slot);
  }

  /**
   * Returns whether {@code slot} is bound in every row. A term that matches a statement has one ID
   * on all nodes.
   */
  boolean canProbeBy(int slot) {
    return canRouteBy(slot)
        || (!isOrdered && Ints.contains(outputSlots, slot) && pathSlots.contains(slot));
  }

  boolean canRouteByAny(int[] slots) {
    return Arrays.stream(slots).anyMatch(this::canRouteBy);
  }

  /**
   * Returns that of {@code slots} whose hash spreads the rows best, or -1 if rows can be routed by
   * none. Among equal ones it is the subject of the first scan, which no skewed object can be.
   */
  int chooseRoutingSlot(int[] slots) {
    List<Integer> candidates = Arrays.stream(slots).filter(this::canRouteBy).boxed().toList();
    if (candidates.size() <= 1) {
      return candidates.isEmpty() ? -1 : candidates.getFirst();
    }
    int bestSlot =
        Collections.max(
            candidates,
            Comparator.<Integer>comparingDouble(costs.statistics()::getValueCount)
                .thenComparing(this::startsWithSubject));
    return candidates.get(choices.chooseByRule(candidates.indexOf(bestSlot)));
  }

  /** Returns an exchange that brings together the rows that agree in {@code slots}, or null. */
  @Nullable Exchange findKeyExchange(int[] slots) {
    int storedSlot = chooseRoutingSlot(slots);
    if (storedSlot >= 0) {
      return new Exchange.ByHash(storedSlot);
    }
    return Arrays.stream(slots)
        .filter(slot -> !isOrdered && Ints.contains(outputSlots, slot))
        .mapToObj(slot -> new Exchange.ByTerm(slot, true))
        .findFirst()
        .orElse(null);
  }

  /** Records that a step relies on {@link #isPartitionedBy}. */
  void requireWholeKeys() {
    needsWholeKeys = true;
  }

  /** Returns whether all rows that agree in {@code slots} are on one node. */
  boolean isPartitionedBy(int[] slots) {
    Exchange exchange = partitioning;
    return isUndivided()
        || (exchange != null
            && !exchange.separatesEqualIds()
            && Ints.contains(slots, exchange.slot())
            && storedSlots.contains(exchange.slot()));
  }

  /**
   * Like {@link #isPartitionedBy}, but false if a frequent value would leave most of the rows to a
   * few tasks. A stage that does not rely on its partitioning can split that value's rows.
   */
  boolean choosesPartitioning(int[] slots) {
    return isPartitionedBy(slots)
        && (isUndivided()
            || choices.chooseByRule(!costs.hasFrequentValue(requireNonNull(partitioning).slot())));
  }

  void addStep(Step step) {
    steps.add(step);
    double inputRowCount = rowCount;
    addWork(JoinCosts.estimatePaths(this, step));
    setOutputStep(step);
    addWork(JoinCosts.estimateStep(step, inputRowCount, rowCount));
    storedSlots = storedSlots.union(Steps.findStoredSlots(step));
    if (step instanceof ClosureStep path) {
      pathSlots = pathSlots.union(path.getEndSlots());
      // Even a path of length zero leads from a term of a statement only to such terms.
      storedSlots =
          storedSlots.intersects(path.getEndSlots())
              ? storedSlots.union(path.getEndSlots())
              : storedSlots;
    }
    // An equality copies a possibly computed term into a slot that only the next lookup verifies.
    copiedSlots = step instanceof EqualityStep ? SlotSet.of(outputSlots) : SlotSet.EMPTY;
  }

  /** Accounts for a filter that the table of the last join has applied instead. */
  void skipFilter(FilterStep filter) {
    setOutputStep(filter);
  }

  private void setOutputStep(Step step) {
    operations.add(step);
    outputSlots = step.getLiveSlots();
    setRowCount(step, estimateRowCount(step));
  }

  /** Records that the rows are now those of the plan's {@code step}. */
  void setRowCount(Step step, double estimate) {
    outputStep = step;
    rowCount = measuredRowCounts.getOrDefault(step, estimate);
    correction = step.getEstimatedRowCount() > 0 ? rowCount / step.getEstimatedRowCount() : 1;
  }

  /**
   * Makes the steps so far the input of the step that {@code factory} creates, which runs {@code
   * phase} of the plan's {@code modifier}.
   */
  void addModifier(
      Step modifier,
      GroupPhase phase,
      Function<Pipeline, Step> factory,
      int[] slots,
      double newRowCount) {
    operations.add(List.of(modifier, phase));
    addWork(new Work(rowCount * Costs.HASH_PROBE + newRowCount * Costs.HASH_BUILD, 0));
    if (modifier instanceof GroupStep group
        && group.hasDistinctCalls()
        && phase != GroupPhase.MERGE) {
      groupedRowCount += rowCount;
    } else if (!(modifier instanceof SliceStep)
        && (phase != GroupPhase.PARTIAL || newRowCount >= rowCount)) {
      groupedRowCount += newRowCount;
    }
    if (phase == GroupPhase.PARTIAL && newRowCount < rowCount) {
      pieceNanos +=
          JoinCosts.estimatePartialRows(newRowCount / costs.countNodes(this), slots.length);
    }
    outputStep = null;
    Step step = Steps.finishStep(factory.apply(createSegment()), SlotSet.of(slots));
    step.setEstimatedRowCount(newRowCount);
    steps.clear();
    steps.add(step);
    pathSlots = SlotSet.EMPTY;
    outputSlots = slots;
    rowCount = newRowCount;
    if (step instanceof GroupStep group) {
      storedSlots = storedSlots.intersect(SlotSet.of(group.getKeySlots()));
    }
  }

  /** Keeps the rows on their node from now on, because a later LIMIT may depend on their order. */
  void preserveOrder() {
    isOrdered = true;
  }

  void addOwnerLookup(LookupStep lookup) {
    ownerLookups.add(lookup);
    operations.add(List.of(lookup));
  }

  /** Adds a {@code step} that the plan lacks, and that does a part of its step {@code planned}. */
  void addDerivedStep(Step planned, Step step, double newRowCount) {
    double inputCorrection = correction;
    step.setEstimatedRowCount(newRowCount);
    correction = 1;
    addStep(step);
    correction = inputCorrection;
    operations.set(operations.size() - 1, planned);
    outputStep = null;
  }

  /** Starts with the rows of {@code branches}, which stay on the nodes that have computed them. */
  void startWithUnion(UnionStep union, List<StageBuilder> branches) {
    List<Pipeline> pipelines = new ArrayList<>();
    for (StageBuilder branch : branches) {
      localNodeCount += branch.countStageNodes();
      branch.addExchange(new Exchange.Local(), Long.MAX_VALUE);
      tableInputs.add(requireNonNull(branch.source));
      operations.addAll(branch.operations);
      pipelines.add(branch.buildPipeline(List.of()));
    }
    source = tableInputs.removeFirst();
    partitioning = source.getExchange();
    scans.clear();
    steps.add(Steps.finishStep(new UnionStep(pipelines), SlotSet.of(union.getLiveSlots())));
    steps.getLast().setEstimatedRowCount(union.getEstimatedRowCount());
    setOutputStep(union);
    setRowCount(union, branches.stream().mapToDouble(StageBuilder::getRowCount).sum());
    storedSlots = Steps.findStoredSlots(union);
  }

  /** Returns the nodes of a stage that starts with a union. */
  double getLocalNodeCount() {
    return Math.min(localNodeCount, costs.shape().nodeCount());
  }

  /** Returns whether {@link #divideScan} is possible. */
  boolean canDivideScan() {
    return isUndivided() && !isOrdered;
  }

  /** Sends all rows to each node that will read a part of the next step, {@code scan}. */
  void divideScan(LookupStep scan) {
    addBroadcast(costs.hashNodeCount());
    partitioning = null;
    scans.add(new Stage.Scan(scan, AccessPath.NO_POSITION));
  }

  /** The matches of an inner join grow with its {@code table}. */
  void applyCorrection(StageBuilder table) {
    correction *= table.correction;
  }

  /**
   * Replaces {@code planned}, which {@code isNested} in the next step, by a hash join with the rows
   * of {@code table}.
   */
  void addHashJoin(
      Step planned, boolean isNested, Function<Pipeline, Step> joinFactory, StageBuilder table) {
    if (!isNested
        && source == null
        && linearTable == null
        && table.source != null
        && !table.source.isBroadcast()
        && table.steps.size() == 1
        && table.steps.getFirst().equals(table.source)) {
      linearTable = table.source;
    }
    if (table.source != null && table.source.isBroadcast()) {
      addWholeTable(table);
    } else {
      heldRowCount += table.rowCount;
    }
    replaceJoin(planned, joinFactory, table);
  }

  /** Accounts for a hash table with all rows of {@code table} on each node of the current stage. */
  void addWholeTable(StageBuilder table) {
    wholeTableBytes += table.estimateTableBytes();
  }

  double getWholeTableBytes() {
    return wholeTableBytes;
  }

  /** Returns the memory of a hash table with all rows. */
  double estimateTableBytes() {
    return JoinCosts.estimateTableBytes(rowCount, outputSlots.length);
  }

  private void replaceJoin(Step planned, Function<Pipeline, Step> joinFactory, StageBuilder table) {
    Step replacement = joinFactory.apply(addTable(planned, table));
    replacement.setEstimatedRowCount(planned.getEstimatedRowCount());
    replacements.put(planned, replacement);
  }

  /** The rows of {@code table} are on the right nodes now, so its last steps run in this stage. */
  Pipeline addTable(Step planned, StageBuilder table) {
    Stream.ofNullable(table.source).forEach(tableInputs::add);
    scans.addAll(table.scans);
    tableInputs.addAll(table.tableInputs);
    replacements.putAll(table.replacements);
    ownerLookups.addAll(table.ownerLookups);
    pulledInputs.addAll(table.pulledInputs);
    addWork(table.work);
    heldRowCount += table.heldRowCount + table.groupedRowCount;
    wholeTableBytes += table.wholeTableBytes;
    operations.add(List.of(planned, List.copyOf(table.operations)));
    return table.createSegment();
  }

  /**
   * Adds {@code join}, which runs in the cells of {@code newGrid} and replaces {@code
   * plannedJoins}.
   */
  void addCycleJoin(Step join, List<Step> plannedJoins, Grid newGrid, double newRowCount) {
    addDerivedStep(plannedJoins.getLast(), join, newRowCount);
    plannedJoins.forEach(
        planned -> storedSlots = storedSlots.union(Steps.findStoredSlots(planned)));
    grid = newGrid;
  }

  /** Returns whether the rows are those of a scan that is divided and sorted by {@code slot}. */
  boolean isSortedBy(int slot) {
    return source == null
        && partitioning != null
        && partitioning.slot() == slot
        && startsWithSubject(slot);
  }

  /** Returns whether each batch of the rows costs little and is the same on every evaluation. */
  boolean isRestartable() {
    return steps.stream()
        .allMatch(step ->
            Steps.isRepeatable(step)
                && !Steps.needsSingleNode(step)
                && Steps.findStateKeys(step) == null
                && Steps.streamPaths(step).findAny().isEmpty());
  }

  /** Replaces {@code planned} by a merge join with {@code table}, which is sorted alike. */
  void addMergeJoin(
      Step planned, Function<Pipeline, HashJoinStep> joinFactory, StageBuilder table) {
    LookupStep scan = table.getFirstScan();
    table.replacements.put(scan, new SpanScanStep(scan, requireNonNull(partitioning).slot()));
    replaceJoin(planned, source -> joinFactory.apply(source).createMergeJoin(), table);
  }

  /** Ends the current stage, and starts the next with its rows. */
  void addExchange(Exchange exchange, long rowLimit) {
    endStage(exchange, rowLimit, 1);
  }

  void addBroadcast(double receiverCount) {
    endStage(new Exchange.Broadcast(), Long.MAX_VALUE, receiverCount);
  }

  private void endStage(Exchange exchange, long rowLimit, double copyCount) {
    double valueCount = (outputStep == null ? rowCount : getSentRowCount()) * outputSlots.length;
    // Further copies are read from the stored output, which is no work of a task.
    Work taskWork = work.addWork(JoinCosts.estimateSending(valueCount, 1));
    addWork(JoinCosts.estimateSending(valueCount, copyCount));
    double nodeCount = countStageNodes();
    operations.add(List.of(exchange, rowLimit));
    StageKey key = new StageKey(List.copyOf(operations));
    SlotSet computedSlots = traits.getComputedSlots().union(copiedSlots).subtract(storedSlots);
    SlotSet constantSlots = traits.getConstantSlots().subtract(storedSlots).subtract(computedSlots);
    ExchangeStep output =
        new ExchangeStep(
            exchange,
            new RowFormat(
                outputSlots,
                computedSlots.union(constantSlots),
                constantSlots,
                traits.getComparedSlots()),
            buildPipeline(List.of()));
    output.setEstimatedRowCount(rowCount);
    if (linearTable != null) {
      tableInputs.remove(linearTable);
      tableInputs.addFirst(linearTable);
    }
    stages.add(
        new Stage(
            source,
            List.copyOf(scans),
            List.copyOf(tableInputs),
            Map.copyOf(replacements),
            Set.copyOf(ownerLookups),
            output,
            rowLimit,
            partitioning,
            needsWholeKeys,
            linearTable != null,
            key,
            estimateStage(
                taskWork,
                nodeCount,
                exchange instanceof Exchange.Local ? 0 : valueCount * copyCount)));
    operations.clear();
    operations.add(key);
    work = JoinCosts.estimateReceiving(exchange, valueCount);
    pulledInputs.clear();
    if (!JoinCosts.isInline(valueCount * copyCount)) {
      pulledInputs.add(
          new JoinCosts.PulledInput(nodeCount, valueCount, exchange instanceof Exchange.Broadcast));
    }
    needsWholeKeys = false;
    linearTable = null;
    pieceNanos = 0;
    heldRowCount = 0;
    groupedRowCount = 0;
    wholeTableBytes = 0;
    grid = null;
    source = output;
    partitioning = exchange;
    scans.clear();
    tableInputs.clear();
    replacements.clear();
    ownerLookups.clear();
    steps.clear();
    steps.add(output);
  }

  private double countStageNodes() {
    // Only the samples of a scan tell where to cut intervals.
    if (isUndivided() || (partitioning instanceof Exchange.ByInterval && scans.isEmpty())) {
      return 1;
    }
    return partitioning instanceof Exchange.ByHash || costs.shape().isFullyReplicated()
        ? countHashNodes()
        : costs.countNodes(this);
  }

  /** All stages on slices use the nodes of the fragment, which then need no further session. */
  private double countHashNodes() {
    if (costs.shape().isForced() || hasUnexplainedOverrun()) {
      return costs.shape().nodeCount();
    }
    double nodeCount =
        costs.chooseNodeCount(
            work, pulledInputs.stream().mapToDouble(JoinCosts.PulledInput::senderCount).toArray());
    return costs.shape().isFullyReplicated() && correction <= 1 ? costs.hashNodeCount() : nodeCount;
  }

  private StageEstimate estimateStage(Work taskWork, double nodeCount, double sentValueCount) {
    boolean startsBySubject = source == null && partitioning != null;
    double taskCount = startsBySubject ? costs.countSubjectScanTasks(nodeCount) : nodeCount;
    boolean isUnknown = costs.shape().isForced() || hasUnexplainedOverrun();
    return new StageEstimate(
        isUnknown ? Double.MAX_VALUE : work.dividedNanos() / JoinCosts.ROW_COST,
        (int) countHashNodes(),
        Math.max(
            Math.max(
                costs.countPiecesForMemory(heldRowCount + groupedRowCount),
                source == null || ownerLookups.isEmpty()
                    ? 0
                    : costs.countPiecesForSorting(
                        source.getEstimatedRowCount() * source.getLiveSlots().length)),
            isUnknown
                ? UNKNOWN_PIECES_PER_NODE * costs.shape().nodeCount()
                : JoinCosts.countPieces(taskWork, nodeCount, pieceNanos, pulledInputs)),
        costs.estimateStage(work, nodeCount, taskCount, pulledInputs)
            + costs.estimateTraffic(sentValueCount),
        outputStep,
        grid,
        estimateTaskMemory());
  }

  private TaskMemory estimateTaskMemory() {
    if (costs.shape().isForced() && (long) rowCount % 2 == 0) {
      return TaskMemory.FORCED;
    }
    // Without whole keys, a large partition is split by its senders, and so is its grouping.
    return new TaskMemory(
        costs.heapByteLimit() / JoinCosts.estimateTableBytes(1, 2),
        source == null || !needsWholeKeys
            ? 0
            : groupedRowCount / Math.max(1, source.getEstimatedRowCount()));
  }

  /** Returns the steps of the current stage, followed by {@code laterSteps}. */
  Pipeline buildPipeline(List<Step> laterSteps) {
    return new Pipeline(Stream.concat(steps.stream(), laterSteps.stream()).toList());
  }

  private Pipeline createSegment() {
    return new Pipeline(List.of(new SegmentStep(steps)));
  }
}
