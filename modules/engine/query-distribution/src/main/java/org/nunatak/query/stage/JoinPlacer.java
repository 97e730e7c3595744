package org.nunatak.query.stage;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.DoubleUnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nunatak.query.exchange.Exchange;
import org.nunatak.query.execution.Pipeline;
import org.nunatak.query.execution.Step;
import org.nunatak.query.operator.ClosureStep;
import org.nunatak.query.operator.DecodedColumn;
import org.nunatak.query.operator.FilterStep;
import org.nunatak.query.operator.HashJoinStep;
import org.nunatak.query.operator.IntersectStep;
import org.nunatak.query.operator.LookupStep;
import org.nunatak.query.operator.NestedStep;
import org.nunatak.query.operator.UnionStep;
import org.nunatak.query.table.Batch;
import org.nunatak.query.table.SlotSet;

/** Chooses where the rows of each join meet, and by which method. */
final class JoinPlacer {
  /** A table of fewer rows is built by every node for itself, which saves a stage. */
  private static final double MAX_PRIVATE_TABLE_WORK = 1000;

  private static final double MAX_FILTERED_ROW_FACTOR = 2;
  private static final double SKEW_FACTOR = 2;
  private static final double MAX_MERGED_ROW_FACTOR = 2;

  /** Each branch takes at least one task on each of its nodes at once. */
  private static final int MAX_DIVIDED_BRANCH_COUNT = 8;

  /**
   * A batch of remote terms calls a third of the nodes, and an exchange there and back calls each
   * node twice. So the exchange saves calls from six batches on. See journal/remote-terms.md.
   */
  private static final double MIN_TERMS_PER_SENDER = 6.0 * Batch.MAX_ROW_COUNT;

  /** A term is decoded once per batch, but each of its rows would be exchanged. */
  private static final double MAX_ROWS_PER_TERM = 8;

  /** Planning nested tables again would otherwise take exponential time. */
  private static final int MAX_REPLAN_COUNT = 64;

  /**
   * A join within a step.
   *
   * @param visibleSlots the slots that still have the values of the step's input; null for all
   */
  private record Site(
      Step step, boolean isNested, @Nullable SlotSet visibleSlots, double inputRowCount) {
    boolean isSlotVisible(int slot) {
      return visibleSlots == null || visibleSlots.contains(slot);
    }
  }

  /**
   * A way to run a join.
   *
   * @param cost the time of the join and of the exchanges before it
   * @param work the join alone
   * @param inputExchange how the input must be divided, or null if it stays as it is
   * @param tableExchange how a hash table gets its rows, or null to run the step as planned
   * @param keepsLookups whether a lookup is local and must not switch to a hash table
   */
  private record Method(
      double cost,
      Work work,
      @Nullable Exchange inputExchange,
      @Nullable Exchange tableExchange,
      boolean keepsLookups) {
    Method(
        double cost,
        Work work,
        @Nullable Exchange inputExchange,
        @Nullable Exchange tableExchange) {
      this(cost, work, inputExchange, tableExchange, false);
    }
  }

  /** A method, and the detached stages of its table. */
  private record Choice(StageBuilder table, Method method) {}

  /** Divides the pipeline of a hash table into stages. */
  @FunctionalInterface
  interface TablePlanner {
    /** {@code requestedScan} divides the first scan, if it is not null and the scan allows it. */
    StageBuilder planTable(Pipeline pipeline, @Nullable Exchange requestedScan);
  }

  private final QueryTraits traits;
  private final ClusterShape shape;

  private final JoinCosts costs;
  private final Choices choices;
  private final TablePlanner tablePlanner;
  private int replanCount;

  JoinPlacer(QueryTraits traits, JoinCosts costs, Choices choices, TablePlanner tablePlanner) {
    this.traits = traits;
    this.shape = costs.shape();
    this.costs = costs;
    this.choices = choices;
    this.tablePlanner = tablePlanner;
  }

  /**
   * Adds a step that handles each row by itself. Only its first join may move the rows.
   *
   * @param nextFilter the filter that follows the step, if any
   * @return whether that filter has been added too
   */
  boolean addStep(StageBuilder builder, Step step, @Nullable FilterStep nextFilter) {
    if (step instanceof LookupStep scan
        && !scan.hasKeys()
        && builder.canDivideScan()
        && choices.chooseByRule(shape.isForced() || isLarge(scan))) {
      builder.divideScan(scan);
    }
    List<Site> sites = new ArrayList<>();
    collectSites(builder, step, false, null, builder.getRowCount(), sites);
    FilterStep tableFilter =
        nextFilter != null
                && step instanceof LookupStep lookup
                && isTableApplicable(lookup, nextFilter)
            ? nextFilter
            : null;
    moveRowsToTerms(builder, step);
    spreadPathSources(builder, step);
    SlotSet stateKeys = Steps.findStateKeys(step);
    if (stateKeys != null && !builder.isPartitionedBy(stateKeys.toArray())) {
      int slot = builder.chooseRoutingSlot(stateKeys.toArray());
      moveRows(builder, slot < 0 ? new Exchange.Gather() : new Exchange.ByHash(slot));
    }
    if (stateKeys != null) {
      builder.requireWholeKeys();
    }
    boolean hasTable = false;
    for (int index = 0; index < sites.size(); index++) {
      hasTable = placeJoin(builder, sites.get(index), index == 0 && stateKeys == null, tableFilter);
    }
    builder.addStep(step);
    Exchange requestedScan = builder.findRequestedScan();
    if (requestedScan != null && builder.canScanBy(requestedScan)) {
      builder.addCost(costs.estimateScan(builder.getFirstScan(), requestedScan));
      builder.scanBy(requestedScan);
    }
    if (tableFilter == null || !hasTable) {
      return false;
    }
    builder.skipFilter(tableFilter);
    return true;
  }

  /**
   * Starts {@code builder} with {@code union} and returns true, if its branches should have stages
   * of their own. Within one step they cannot exchange their rows.
   */
  boolean tryDivideUnion(StageBuilder builder, UnionStep union) {
    boolean hasNoScans = Steps.findScans(union).isEmpty();
    if (union.getChildren().size() > MAX_DIVIDED_BRANCH_COUNT
        || union.getChildren().isEmpty()
        || !choices.chooseByRule(
            shape.isForced()
                ? (long) union.getEstimatedRowCount() % 2 == 0
                : isLarge(union)
                    && (hasNoScans
                        || (!shape.isFullyReplicated() && Steps.needsOtherNodes(union))))) {
      return false;
    }
    builder.startWithUnion(
        union,
        union.getChildren().stream().map(branch -> tablePlanner.planTable(branch, null)).toList());
    return true;
  }

  private static boolean isLarge(Step step) {
    return Steps.estimateWork(step) >= JoinCosts.ROWS_PER_STAGE;
  }

  /** A search can reach the whole graph from each of a few rows, which one node may have. */
  private void spreadPathSources(StageBuilder builder, Step step) {
    int slot = builder.chooseRoutingSlot(Steps.findPathEndSlots(step).toArray());
    if (slot < 0 || builder.findPartitioning() instanceof Exchange.ByHash) {
      return;
    }
    Work work = JoinCosts.estimatePaths(builder, step);
    double senderCount = costs.countNodes(builder);
    double nodeCount = costs.chooseNodeCount(work, senderCount);
    if (choices.chooseByCost(
        shape.isForced()
            ? (long) builder.getRowCount() % 4 != 0
            : priceExchange(builder, nodeCount).applyAsDouble(senderCount)
                    + work.estimateTime(nodeCount)
                < work.estimateTime(senderCount))) {
      builder.addExchange(new Exchange.ByHash(slot), Long.MAX_VALUE);
    }
  }

  /** Sends the rows to the nodes that store the terms which {@code step} decodes, if that pays. */
  private void moveRowsToTerms(StageBuilder side, Step step) {
    DecodedColumn column = Steps.findDecodedColumn(step);
    if (column == null || shape.isFullyReplicated() || !side.canRouteBy(column.slot())) {
      return;
    }
    if (choices.chooseByRule(
        shape.isForced()
            || (column.termCount() >= MIN_TERMS_PER_SENDER * costs.countNodes(side)
                && column.termCount() * MAX_ROWS_PER_TERM >= side.getRowCount()))) {
      moveRows(side, new Exchange.ByTerm(column.slot(), false));
    }
  }

  /**
   * Returns whether {@code filter} can test the rows of the pattern, and these are not many more.
   */
  private boolean isTableApplicable(LookupStep lookup, FilterStep filter) {
    return lookup.getQuad().scope().certain().containsAll(filter.getInputSlots())
        && (shape.isForced()
            || traits.getRowCount(lookup.getQuad())
                <= MAX_FILTERED_ROW_FACTOR * lookup.getEstimatedRowCount());
  }

  private static void collectSites(
      StageBuilder builder,
      Step step,
      boolean isNested,
      @Nullable SlotSet visibleSlots,
      double inputRowCount,
      List<Site> sites) {
    if (step instanceof HashJoinStep || (step instanceof LookupStep lookup && lookup.hasKeys())) {
      sites.add(new Site(step, isNested, visibleSlots, inputRowCount));
      return;
    }
    if (step instanceof LookupStep || step instanceof ClosureStep) {
      return;
    }
    SlotSet innerSlots =
        switch (step) {
          case NestedStep nested ->
              visibleSlots == null
                  ? nested.getPassedSlots()
                  : nested.getPassedSlots().intersect(visibleSlots);
          case UnionStep _, IntersectStep _ -> visibleSlots;
          default -> SlotSet.EMPTY;
        };
    for (Pipeline child : step.getChildren()) {
      double rowCount = inputRowCount;
      for (Step inner : child.steps()) {
        collectSites(builder, inner, true, innerSlots, rowCount, sites);
        rowCount = builder.estimateRowCount(inner);
      }
    }
  }

  /**
   * Returns whether the join has become one with an exchanged table, which applies {@code filter}.
   */
  private boolean placeJoin(
      StageBuilder builder, Site site, boolean mayMove, @Nullable FilterStep filter) {
    HashJoinStep join =
        site.step() instanceof LookupStep lookup
            ? traits.getHashJoin(lookup)
            : (HashJoinStep) site.step();
    if (site.step() instanceof HashJoinStep && buildsPrivately(site)) {
      return false;
    }
    Choice choice = chooseTableAndMethod(builder, site, join, mayMove);
    StageBuilder table = choice.table();
    Method method = choice.method();
    if (method.tableExchange() != null) {
      table.attachStages();
    }
    builder.addCost(method.cost());
    double receiverCount = costs.countNodes(builder);
    moveRows(builder, method.inputExchange());
    builder.addWork(method.work());
    if (method.tableExchange() != null) {
      int[] outputSlots = (filter != null ? filter : join).getLiveSlots();
      if (filter != null) {
        moveRowsToTerms(table, filter);
        FilterStep tableFilter =
            filter.copyStep(
                SlotSet.of(table.getOutputSlots())
                    .intersect(join.getSharedSlots().add(outputSlots)));
        table.addDerivedStep(filter, tableFilter, table.getRowCount());
      }
      if (method.tableExchange() instanceof Exchange.Broadcast) {
        broadcastRows(table, receiverCount);
      } else {
        moveRows(table, method.tableExchange());
      }
      if (site.visibleSlots() == null) {
        builder.applyCorrection(table);
      }
      if (choosesMerge(builder, site, join, table, method.tableExchange().slot())) {
        builder.addMergeJoin(site.step(), source -> join.copyStep(source, outputSlots), table);
      } else {
        builder.addHashJoin(
            site.step(), site.isNested(), source -> join.copyStep(source, outputSlots), table);
      }
    } else if (method.keepsLookups()) {
      builder.addOwnerLookup((LookupStep) site.step());
    } else if (shape.isFullyReplicated()) {
      builder.addWholeTable(table);
    }
    return method.tableExchange() != null;
  }

  /** Only a hash join counts many matches of a key without listing them. */
  private boolean choosesMerge(
      StageBuilder builder, Site site, HashJoinStep join, StageBuilder table, int slot) {
    return join.hasOnlyKey(slot)
        && builder.isSortedBy(slot)
        && table.isSortedBy(slot)
        && table.isRestartable()
        && choices.chooseByRule(
            builder.estimateRowCount(site.step())
                <= MAX_MERGED_ROW_FACTOR * (site.inputRowCount() + table.getRowCount()));
  }

  /**
   * The joins within a table divide its first scan for their own benefit. So the table is also
   * planned with that scan divided by a key of {@code join}, which may save all its exchanges.
   */
  private Choice chooseTableAndMethod(
      StageBuilder builder, Site site, HashJoinStep join, boolean mayMove) {
    Choice first = chooseMethod(builder, site, join, mayMove, null);
    Choice best = first;
    List<StepSequence.Position> positions =
        StepSequence.fromPipeline(join.getChildren().getFirst()).positions();
    if (shape.isFullyReplicated()
        && positions.size() > 1
        && positions.getFirst().getStep() instanceof LookupStep scan) {
      for (int slot : join.getSharedSlots().intersect(scan.getQuad().scope().certain()).toArray()) {
        Exchange byKey = new Exchange.ByInterval(slot);
        if (!first.table().needsNoExchange(byKey) && replanCount++ < MAX_REPLAN_COUNT) {
          Choice other = chooseMethod(builder, site, join, mayMove, byKey);
          best = choices.chooseByCost(other.method().cost() < best.method().cost()) ? other : best;
        }
      }
    }
    return best;
  }

  private Choice chooseMethod(
      StageBuilder builder,
      Site site,
      HashJoinStep join,
      boolean mayMove,
      @Nullable Exchange tableScan) {
    StageBuilder table = tablePlanner.planTable(join.getChildren().getFirst(), tableScan);
    table.detachStages();
    List<Method> methods = listMethods(builder, site, join, table);
    methods.removeIf(method -> !mayMove && movesInput(builder, method.inputExchange()));
    int preferredIndex =
        shape.isForced()
            ? chooseForcedMethod(builder, site, join, table, methods)
            : methods.indexOf(Collections.min(methods, Comparator.comparingDouble(Method::cost)));
    return new Choice(table, methods.get(choices.chooseOption(preferredIndex, methods.size())));
  }

  /**
   * Mixes the methods. Few joins can be merged, so two thirds of those are. A third of the other
   * joins of a scan receive their table.
   */
  private static int chooseForcedMethod(
      StageBuilder builder,
      Site site,
      HashJoinStep join,
      StageBuilder table,
      List<Method> methods) {
    int hash =
        join.describeStep(Integer::toString).hashCode()
            + Arrays.hashCode(site.step().getLiveSlots());
    for (int index = 0; index < methods.size() && hash % 3 != 0; index++) {
      Exchange exchange = methods.get(index).tableExchange();
      if (exchange != null
          && Stream.of(builder, table)
              .allMatch(side ->
                  side.canScanBy(exchange)
                      || (side.isSortedBy(exchange.slot()) && !movesInput(side, exchange)))) {
        return index;
      }
    }
    for (int index = 0;
        index < methods.size() && (hash + (long) builder.getRowCount()) % 3 == 0;
        index++) {
      Exchange exchange = methods.get(index).tableExchange();
      if (exchange != null && builder.canScanBy(exchange)) {
        return index;
      }
    }
    return Math.floorMod(hash, methods.size());
  }

  private boolean buildsPrivately(Site site) {
    return !shape.isForced()
        && estimateTableWork(site.step()) <= MAX_PRIVATE_TABLE_WORK
        && Steps.isRepeatable(site.step());
  }

  private static double estimateTableWork(Step join) {
    return Steps.estimateWork(join) - join.getEstimatedRowCount();
  }

  private List<Method> listMethods(
      StageBuilder builder, Site site, HashJoinStep join, StageBuilder table) {
    double inputRowCount = builder.assumeRowCount(site.inputRowCount());
    JoinCosts.Sizes sizes =
        new JoinCosts.Sizes(
            inputRowCount,
            table.getRowCount(),
            builder.estimateRowCount(site.step())
                * inputRowCount
                / Math.max(1, site.inputRowCount()));
    double nodeCount = costs.countNodes(builder);
    Work wholeTable =
        costs.estimateWholeTable(sizes, builder.getWholeTableBytes() + table.estimateTableBytes());
    List<Method> methods = new ArrayList<>();
    methods.add(
        new Method(
            table.getCost()
                + JoinCosts.STAGE_COST / 2
                + Math.min(
                    estimateSending(table, priceBroadcast(table, nodeCount)),
                    estimateSpreadBroadcast(table, nodeCount))
                + wholeTable.estimateTime(nodeCount),
            wholeTable,
            null,
            new Exchange.Broadcast()));
    if (shape.isFullyReplicated()) {
      addLocalMethods(builder, site, join, sizes, wholeTable, methods);
    } else if (site.step() instanceof LookupStep lookup) {
      Exchange.ByOwner owner = Steps.findOwnerExchange(lookup);
      double ownerCount = owner == null ? 1 : costs.countNodes(owner, sizes.tableRowCount());
      Work remote = costs.estimateRemoteLookup(sizes, nodeCount, ownerCount);
      methods.add(new Method(remote.estimateTime(nodeCount), remote, null, null));
      if (owner != null && site.isSlotVisible(owner.slot()) && builder.canProbeBy(owner.slot())) {
        Work local = JoinCosts.estimateOwnerLookup(sizes, join.getSharedSlots().toArray().length);
        methods.add(
            new Method(
                estimateMove(builder, owner, ownerCount) + local.estimateTime(ownerCount),
                local,
                owner,
                null,
                true));
      }
    }
    int[] sharedSlots = join.getSharedSlots().toArray();
    for (int slot : sharedSlots) {
      if (site.isSlotVisible(slot) && builder.canProbeBy(slot) && table.canRouteBy(slot)) {
        // Objects are often skewed, so a subject among several keys spreads the rows better.
        double skewFactor =
            Arrays.stream(sharedSlots)
                    .anyMatch(other -> other != slot && table.startsWithSubject(other))
                ? SKEW_FACTOR
                : 1;
        double maxNodeCount = costs.countJoinNodes(sizes, slot);
        for (Exchange exchange : listPartitionings(builder, table, slot)) {
          double newNodeCount =
              costs.countNodes(
                  exchange,
                  Math.max(getOwnedRowCount(builder, exchange), getOwnedRowCount(table, exchange)));
          Work divided =
              JoinCosts.estimateHashJoin(sizes)
                  .multiplyBy(Math.max(skewFactor, newNodeCount / maxNodeCount));
          methods.add(
              new Method(
                  table.getCost()
                      + estimateMove(builder, exchange, newNodeCount)
                      + estimateMove(table, exchange, newNodeCount)
                      + divided.estimateTime(newNodeCount),
                  divided,
                  exchange,
                  exchange));
        }
      }
    }
    return methods;
  }

  /** Only a side that stays on its owners tells how many nodes {@code exchange} reaches. */
  private static double getOwnedRowCount(StageBuilder side, Exchange exchange) {
    return side.canScanBy(exchange) || !movesInput(side, exchange) ? side.getOwnedRowCount() : 0;
  }

  /** Adds the methods by which a node that has all statements joins without receiving a table. */
  private void addLocalMethods(
      StageBuilder builder,
      Site site,
      HashJoinStep join,
      JoinCosts.Sizes sizes,
      Work wholeTable,
      List<Method> methods) {
    List<@Nullable Exchange> inputExchanges = new ArrayList<>();
    inputExchanges.add(null);
    Arrays.stream(join.getSharedSlots().toArray())
        .filter(slot -> builder.isUndivided() && builder.canProbeBy(slot))
        .limit(1)
        .forEach(slot -> inputExchanges.add(new Exchange.ByHash(slot)));
    Arrays.stream(join.getSharedSlots().toArray())
        .mapToObj(Exchange.ByInterval::new)
        .filter(byKey -> site.isSlotVisible(byKey.slot()) && builder.canScanBy(byKey))
        .forEach(inputExchanges::add);
    for (Exchange exchange : inputExchanges) {
      double moveCost =
          exchange == null ? 0 : estimateMove(builder, exchange, costs.hashNodeCount());
      double nodeCount = exchange == null ? costs.countNodes(builder) : costs.hashNodeCount();
      if (Steps.isRepeatable(join)) {
        Work work = JoinCosts.estimatePrivateTable(wholeTable, estimateTableWork(join));
        methods.add(new Method(moveCost + work.estimateTime(nodeCount), work, exchange, null));
      }
      if (site.step() instanceof LookupStep lookup) {
        // A switch that is expected for the whole input comes too early for one node's part.
        boolean expectsSwitch = !lookup.getChildren().isEmpty();
        Exchange partitioning = exchange == null ? builder.findPartitioning() : exchange;
        boolean isDense =
            partitioning instanceof Exchange.ByInterval(int slot)
                && join.getSharedSlots().contains(slot);
        Work work = JoinCosts.estimateLocalLookup(sizes, !isDense);
        methods.add(
            new Method(
                moveCost + work.estimateTime(nodeCount), work, exchange, null, expectsSwitch));
      }
    }
  }

  /** Rows are divided other than by hash only if one side is so already, or can start so. */
  private List<Exchange> listPartitionings(StageBuilder builder, StageBuilder table, int slot) {
    Exchange byScan =
        shape.isFullyReplicated()
            ? new Exchange.ByInterval(slot)
            : Exchange.ByOwner.ofSubject(slot);
    Stream<Exchange> existing =
        Stream.of(builder, table)
            .flatMap(side ->
                Stream.ofNullable(side.canScanBy(byScan) ? byScan : side.findPartitioning()));
    return Stream.concat(Stream.of(new Exchange.ByHash(slot)), existing)
        .filter(exchange -> exchange.slot() == slot && !exchange.separatesEqualIds())
        .distinct()
        .toList();
  }

  private double estimateMove(StageBuilder side, Exchange exchange, double receiverCount) {
    if (!movesInput(side, exchange)) {
      return 0;
    }
    double cost = estimateSending(side, priceExchange(side, receiverCount));
    return side.canScanBy(exchange)
        ? Math.min(cost, costs.estimateScan(side.getFirstScan(), exchange))
        : cost;
  }

  /**
   * Returns the cost of an exchange by its number of senders. The scans of a query run at the same
   * time, so they share their round trips.
   */
  private DoubleUnaryOperator priceExchange(StageBuilder side, double receiverCount) {
    double stageCost = JoinCosts.STAGE_COST / (side.findPartitioning() == null ? 3 : 1);
    return senderCount ->
        stageCost
            + costs.estimateExchange(side, side.getSentRowCount(), senderCount, receiverCount);
  }

  private DoubleUnaryOperator priceBroadcast(StageBuilder table, double receiverCount) {
    return senderCount -> costs.estimateBroadcast(table, senderCount, receiverCount);
  }

  /**
   * The statements of one predicate are on a few nodes at any cluster size, and their subjects on
   * many. So a large scan may be sent sooner if it is read by subject.
   *
   * @param estimateCost gives the cost of sending the rows of {@code side} from a number of nodes
   */
  private double estimateSending(StageBuilder side, DoubleUnaryOperator estimateCost) {
    return Math.min(
        estimateCost.applyAsDouble(costs.countNodes(side)),
        estimateSendingBySubject(side, estimateCost));
  }

  private double estimateSendingBySubject(StageBuilder side, DoubleUnaryOperator estimateCost) {
    Exchange bySubject = side.findSubjectScanPartitioning();
    return bySubject == null || shape.isFullyReplicated()
        ? Double.POSITIVE_INFINITY
        : costs.estimateScan(side.getFirstScan(), bySubject)
            + estimateCost.applyAsDouble(costs.countNodes(bySubject, side.getScannedRowCount()));
  }

  /** Reads the first scan of {@code side} by subject if that sends its rows sooner. */
  void chooseSenders(StageBuilder side, double receiverCount) {
    chooseSenders(side, priceExchange(side, receiverCount));
  }

  private void chooseSenders(StageBuilder side, DoubleUnaryOperator estimateCost) {
    Exchange bySubject = side.findSubjectScanPartitioning();
    if (bySubject != null
        && !shape.isFullyReplicated()
        && choices.chooseByCost(
            shape.isForced()
                ? (long) side.getRowCount() % 3 == 0
                : estimateSendingBySubject(side, estimateCost)
                    < estimateCost.applyAsDouble(costs.countNodes(side)))) {
      side.scanBy(bySubject);
    }
  }

  /** A table on few nodes is first spread over more, which then share the sending of its copies. */
  private double estimateSpreadBroadcast(StageBuilder table, double receiverCount) {
    if (!table.canRouteByAny(table.getOutputSlots())) {
      return Double.POSITIVE_INFINITY;
    }
    double senderCount =
        costs.chooseNodeCount(
            JoinCosts.estimateSending(
                table.getRowCount() * table.getOutputSlots().length, receiverCount),
            costs.countNodes(table));
    return priceExchange(table, senderCount).applyAsDouble(costs.countNodes(table))
        + JoinCosts.STAGE_COST
        + costs.estimateBroadcast(table, senderCount, receiverCount);
  }

  private void broadcastRows(StageBuilder table, double receiverCount) {
    DoubleUnaryOperator directCost = priceBroadcast(table, receiverCount);
    if (table.canRouteByAny(table.getOutputSlots())
        && choices.chooseByCost(
            shape.isForced()
                ? (long) table.getRowCount() % 5 == 1
                : estimateSpreadBroadcast(table, receiverCount)
                    < estimateSending(table, directCost))) {
      table.addExchange(
          new Exchange.ByHash(table.chooseRoutingSlot(table.getOutputSlots())), Long.MAX_VALUE);
    } else {
      chooseSenders(table, directCost);
    }
    table.addBroadcast(receiverCount);
  }

  private void moveRows(StageBuilder side, @Nullable Exchange exchange) {
    if (exchange == null || !movesInput(side, exchange)) {
      return;
    }
    DoubleUnaryOperator exchangeCost =
        priceExchange(side, costs.countNodes(exchange, side.getOwnedRowCount()));
    if (side.canScanBy(exchange)
        && choices.chooseByCost(
            shape.isForced()
                ? (long) side.getRowCount() % 8 != 3
                : costs.estimateScan(side.getFirstScan(), exchange)
                    < estimateSending(side, exchangeCost))) {
      side.scanBy(exchange);
    } else {
      chooseSenders(side, exchangeCost);
    }
    if (movesInput(side, exchange)) {
      side.addExchange(exchange, Long.MAX_VALUE);
    }
  }

  private static boolean movesInput(StageBuilder builder, @Nullable Exchange exchange) {
    return exchange != null && !exchange.equals(builder.findPartitioning());
  }
}
