package org.nunatak.query.stage;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.nunatak.query.exchange.Exchange;
import org.nunatak.query.execution.Pipeline;
import org.nunatak.query.execution.Step;
import org.nunatak.query.operator.ClosureStep;
import org.nunatak.query.operator.FilterStep;
import org.nunatak.query.operator.HashJoinStep;
import org.nunatak.query.operator.IntersectStep;
import org.nunatak.query.operator.LookupStep;
import org.nunatak.query.operator.NestedStep;
import org.nunatak.query.operator.UnionStep;
import org.nunatak.query.table.SlotSet;

/** Chooses where the rows of each join meet, and by which method. */
final class JoinPlacer {
  /** A table of fewer rows is built by every node for itself, which saves a stage. */
  private static final double MAX_PRIVATE_TABLE_WORK = 1000;

  private static final double MAX_FILTERED_ROW_FACTOR = 2;

  /** The nodes that hold the statements of one predicate, unless it is very large. */
  private static final int SCANNING_REPLICA_COUNT = 4;

  /** After an overrun, the input rows that each join is assumed to have at least. */
  private static final double OVERRUN_ROW_COUNT = 300_000;

  /**
   * A join within a step.
   *
   * @param visibleSlots the slots that still have the values of the step's input; null for all
   */
  private record Site(Step step, @Nullable SlotSet visibleSlots, double inputRowCount) {
    boolean seesSlot(int slot) {
      return visibleSlots == null || visibleSlots.contains(slot);
    }
  }

  /**
   * A way to run a join.
   *
   * @param inputExchange how the input must be divided, or null if it stays as it is
   * @param tableExchange how a hash table gets its rows, or null to run the step as planned
   */
  private record Method(
      double cost, @Nullable Exchange inputExchange, @Nullable Exchange tableExchange) {}

  private final QueryTraits traits;
  private final ClusterShape shape;
  private final boolean isLocal;
  private final int hashNodeCount;
  private final Function<Pipeline, StageBuilder> tablePlanner;

  /**
   * Creates a placer.
   *
   * @param isLocal whether every node has all statements
   * @param tablePlanner divides the pipeline of a hash table into stages
   */
  JoinPlacer(
      QueryTraits traits,
      ClusterShape shape,
      boolean isLocal,
      int hashNodeCount,
      Function<Pipeline, StageBuilder> tablePlanner) {
    this.traits = traits;
    this.shape = shape;
    this.isLocal = isLocal;
    this.hashNodeCount = hashNodeCount;
    this.tablePlanner = tablePlanner;
  }

  /**
   * Adds a step that handles each row by itself. Only its first join may move the rows.
   *
   * @param nextFilter the filter that follows the step, if any
   * @return whether that filter has been added too
   */
  boolean addStep(StageBuilder builder, Step step, @Nullable FilterStep nextFilter) {
    List<Site> sites = new ArrayList<>();
    collectSites(step, null, builder.getRowCount(), sites);
    FilterStep tableFilter =
        nextFilter != null && step instanceof LookupStep lookup && suitsTable(lookup, nextFilter)
            ? nextFilter
            : null;
    boolean hasTable = false;
    for (int index = 0; index < sites.size(); index++) {
      hasTable = placeJoin(builder, sites.get(index), index == 0, tableFilter);
    }
    builder.addStep(step);
    if (tableFilter == null || !hasTable) {
      return false;
    }
    builder.skipFilter(tableFilter);
    return true;
  }

  /**
   * Returns whether {@code filter} can test the rows of the pattern, and these are not many more.
   */
  private boolean suitsTable(LookupStep lookup, FilterStep filter) {
    return lookup.getQuad().scope().certain().containsAll(filter.getInputSlots())
        && (shape.isForced()
            || traits.getRowCount(lookup.getQuad())
                <= MAX_FILTERED_ROW_FACTOR * lookup.getEstimatedRowCount());
  }

  private static void collectSites(
      Step step, @Nullable SlotSet visibleSlots, double inputRowCount, List<Site> sites) {
    if (step instanceof HashJoinStep || (step instanceof LookupStep lookup && lookup.hasKeys())) {
      sites.add(new Site(step, visibleSlots, inputRowCount));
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
        collectSites(inner, innerSlots, rowCount, sites);
        rowCount = inner.getEstimatedRowCount();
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
            ? lookup.createHashJoin(traits.getRowCount(lookup.getQuad()))
            : (HashJoinStep) site.step();
    if (site.step() instanceof HashJoinStep && buildsPrivately(site)) {
      return false;
    }
    StageBuilder table = tablePlanner.apply(join.getChildren().getFirst());
    List<Method> methods = listMethods(builder, site, join, table);
    methods.removeIf(method -> !mayMove && movesInput(builder, method.inputExchange()));
    Method method =
        shape.isForced()
            ? methods.get(
                Math.floorMod(
                    join.describeStep(Integer::toString).hashCode()
                        + Arrays.hashCode(site.step().getLiveSlots()),
                    methods.size()))
            : Collections.min(methods, Comparator.comparingDouble(Method::cost));
    if (movesInput(builder, method.inputExchange())) {
      builder.addExchange(requireNonNull(method.inputExchange()), Long.MAX_VALUE);
    }
    if (method.tableExchange() != null) {
      int[] outputSlots = (filter != null ? filter : join).getLiveSlots();
      if (filter != null) {
        FilterStep tableFilter =
            filter.copyStep(
                SlotSet.of(table.getOutputSlots())
                    .intersect(join.getSharedSlots().add(outputSlots)));
        tableFilter.setEstimatedRowCount(table.getRowCount());
        table.addStep(tableFilter);
      }
      builder.addHashJoin(
          site.step(), source -> join.copyStep(source, outputSlots), table, method.tableExchange());
    } else if (method.inputExchange() instanceof Exchange.ByOwner) {
      builder.addOwnerLookup((LookupStep) site.step());
    }
    return method.tableExchange() != null;
  }

  private boolean buildsPrivately(Site site) {
    double tableWork = Steps.estimateWork(site.step()) - site.step().getEstimatedRowCount();
    double limit = isLocal ? site.inputRowCount() / hashNodeCount : MAX_PRIVATE_TABLE_WORK;
    return !shape.isForced()
        && tableWork <= Math.max(limit, MAX_PRIVATE_TABLE_WORK)
        && Steps.isRepeatable(site.step());
  }

  private List<Method> listMethods(
      StageBuilder builder, Site site, HashJoinStep join, StageBuilder table) {
    Exchange current = builder.findSourceExchange();
    double inputRowCount =
        shape.basis() == ClusterShape.Basis.OVERRUN
            ? Math.max(OVERRUN_ROW_COUNT, site.inputRowCount())
            : site.inputRowCount();
    int nodeCount =
        builder.isUndivided()
            ? 1
            : current == null ? Math.min(SCANNING_REPLICA_COUNT, hashNodeCount) : hashNodeCount;
    JoinCosts costs =
        new JoinCosts(
            inputRowCount,
            table.getRowCount(),
            site.step().getEstimatedRowCount() * inputRowCount / Math.max(1, site.inputRowCount()),
            current == null,
            nodeCount,
            hashNodeCount);
    List<Method> methods = new ArrayList<>();
    if (site.step() instanceof LookupStep lookup) {
      methods.add(
          new Method(
              isLocal ? costs.estimateLocalJoin() : costs.estimateRemoteLookup(), null, null));
      Exchange.ByOwner owner = Steps.findOwnerExchange(lookup);
      if (owner != null && site.seesSlot(owner.slot()) && builder.canRouteBy(owner.slot())) {
        methods.add(new Method(costs.estimateOwnerLookup(movesInput(builder, owner)), owner, null));
      }
    }
    methods.add(new Method(costs.estimateBroadcastJoin(), null, new Exchange.Broadcast()));
    for (int slot : join.getSharedSlots().toArray()) {
      if (site.seesSlot(slot) && builder.canRouteBy(slot) && table.canRouteBy(slot)) {
        Exchange exchange =
            current != null && current.slot() == slot ? current : new Exchange.ByHash(slot);
        methods.add(
            new Method(
                costs.estimatePartitionedJoin(movesInput(builder, exchange)), exchange, exchange));
      }
    }
    return methods;
  }

  private static boolean movesInput(StageBuilder builder, @Nullable Exchange exchange) {
    return exchange != null && !exchange.equals(builder.findSourceExchange());
  }
}
