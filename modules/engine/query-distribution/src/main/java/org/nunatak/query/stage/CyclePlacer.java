package org.nunatak.query.stage;

import com.google.common.primitives.Ints;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nunatak.query.exchange.Exchange;
import org.nunatak.query.exchange.Grid;
import org.nunatak.query.execution.Pipeline;
import org.nunatak.query.execution.Step;
import org.nunatak.query.operator.CycleJoinStep;
import org.nunatak.query.operator.FilterStep;
import org.nunatak.query.operator.HashJoinStep;
import org.nunatak.query.operator.IntersectStep;
import org.nunatak.query.operator.LookupStep;
import org.nunatak.query.table.Buffers;
import org.nunatak.query.table.SlotSet;

/**
 * Replaces a join that lists paths, and the join that closes them, by one {@link CycleJoinStep} in
 * each cell of a {@link Grid}. Only the three inputs are then exchanged, however many paths they
 * have. See journal/cyclic-joins.md.
 */
final class CyclePlacer {
  private static final int MAX_GRID_LENGTH = 14;
  private static final Grid FORCED_GRID = new Grid(2, 3, 2);

  /** The fixed costs of a cell, in rows of its input. */
  private static final double ROWS_PER_CELL = 100_000;

  private static final double TABLE_BYTES_PER_ROW = 64;

  /**
   * The two joins win below this many paths per copied row, which skew makes easy to underestimate.
   */
  private static final double MIN_PATHS_PER_COPY = 0.5;

  /** The same if both tables can be broadcast, so that no path is exchanged. */
  private static final double MIN_LOCAL_PATHS_PER_COPY = 3;

  /**
   * The join {@code opening} on {@code x}, which binds {@code z}, then {@code filters}, and the
   * join {@code closing} on {@code y} and {@code z}.
   */
  private record Cycle(Step opening, List<FilterStep> filters, Step closing, int x, int y, int z) {
    int countSteps() {
      return filters.size() + 2;
    }
  }

  private final QueryTraits traits;
  private final JoinCosts costs;
  private final Choices choices;
  private final JoinPlacer joins;
  private final JoinPlacer.TablePlanner tablePlanner;

  CyclePlacer(
      QueryTraits traits,
      JoinCosts costs,
      Choices choices,
      JoinPlacer joins,
      JoinPlacer.TablePlanner tablePlanner) {
    this.traits = traits;
    this.costs = costs;
    this.choices = choices;
    this.joins = joins;
    this.tablePlanner = tablePlanner;
  }

  /** Adds the first of {@code steps} if they close a large cycle, and returns their number or 0. */
  int tryAddCycle(StageBuilder builder, List<Step> steps) {
    if (!(steps.getFirst() instanceof IntersectStep intersection)) {
      return tryAddJoins(builder, steps);
    }
    List<Step> lookups = intersection.getChildren().getFirst().steps();
    int count = tryAddJoins(builder, lookups);
    if (count == 0) {
      return 0;
    }
    lookups.stream().skip(count).forEach(lookup -> joins.addStep(builder, lookup, null));
    return 1;
  }

  private int tryAddJoins(StageBuilder builder, List<Step> steps) {
    Cycle cycle = findCycle(builder, steps);
    if (cycle == null || !choices.chooseByRule(isBeneficial(builder, cycle))) {
      return 0;
    }
    StageBuilder first = planTable(cycle.opening);
    first.detachStages();
    StageBuilder second = planTable(cycle.closing);
    second.detachStages();
    if (!first.canRouteBy(cycle.x)
        || !first.canRouteBy(cycle.z)
        || !second.canRouteBy(cycle.y)
        || !second.canRouteBy(cycle.z)) {
      return 0;
    }
    Grid grid = chooseGrid(builder.getRowCount(), first.getRowCount(), second.getRowCount());
    first.attachStages();
    second.attachStages();
    sendRows(builder, new Exchange.ByGrid(cycle.x, cycle.y, Grid.Face.XY), grid);
    sendRows(first, new Exchange.ByGrid(cycle.x, cycle.z, Grid.Face.XZ), grid);
    sendRows(second, new Exchange.ByGrid(cycle.y, cycle.z, Grid.Face.YZ), grid);
    builder.addWork(
        JoinCosts.estimateHashJoin(
            new JoinCosts.Sizes(
                2 * builder.getRowCount() * grid.countCopies(Grid.Face.XY),
                countCopiedRows(grid, 0, first.getRowCount(), second.getRowCount()),
                builder.estimateRowCount(cycle.closing))));
    addSteps(builder, cycle, grid, first, second);
    return cycle.countSteps();
  }

  /** The filters follow the cycle, since the paths on which they were planned do not exist. */
  private static void addSteps(
      StageBuilder builder, Cycle cycle, Grid grid, StageBuilder first, StageBuilder second) {
    SlotSet outputSlots = SlotSet.of(cycle.closing.getLiveSlots());
    SlotSet filteredSlots =
        cycle.filters.stream().map(FilterStep::getInputSlots).reduce(outputSlots, SlotSet::union);
    CycleJoinStep join =
        new CycleJoinStep(
            new CycleJoinStep.Table(
                builder.addTable(cycle.opening, first), listColumns(first, cycle.x, cycle.z)),
            new CycleJoinStep.Table(
                builder.addTable(cycle.closing, second), listColumns(second, cycle.y, cycle.z)));
    double rowCount = builder.estimateRowCount(cycle.closing);
    builder.addCycleJoin(
        Steps.finishStep(join, filteredSlots),
        List.of(cycle.opening, cycle.closing),
        grid,
        rowCount);
    for (FilterStep filter : cycle.filters) {
      SlotSet slots = filter.equals(cycle.filters.getLast()) ? outputSlots : filteredSlots;
      builder.addDerivedStep(filter, filter.copyStep(slots), rowCount);
    }
    builder.setRowCount(cycle.closing, rowCount);
  }

  private static int[] listColumns(StageBuilder table, int keySlot, int closingSlot) {
    return Ints.concat(
        new int[] {keySlot, closingSlot},
        SlotSet.of(table.getOutputSlots()).subtract(SlotSet.of(keySlot, closingSlot)).toArray());
  }

  private @Nullable Cycle findCycle(StageBuilder builder, List<Step> steps) {
    List<FilterStep> filters =
        steps.stream()
            .skip(1)
            .takeWhile(FilterStep.class::isInstance)
            .map(FilterStep.class::cast)
            .toList();
    if (steps.size() < filters.size() + 2) {
      return null;
    }
    Step closing = steps.get(filters.size() + 1);
    int[] openingKeys = findKeys(steps.getFirst());
    int[] closingKeys = findKeys(closing);
    if (openingKeys.length != 1
        || closingKeys.length != 2
        || Ints.contains(closingKeys, openingKeys[0])) {
      return null;
    }
    SlotSet boundSlots = Steps.findStoredSlots(steps.getFirst());
    int z = boundSlots.contains(closingKeys[0]) ? closingKeys[0] : closingKeys[1];
    int y = z == closingKeys[0] ? closingKeys[1] : closingKeys[0];

    return boundSlots.contains(z)
            && !boundSlots.contains(y)
            && builder.canRouteBy(openingKeys[0])
            && builder.canRouteBy(y)
        ? new Cycle(steps.getFirst(), filters, closing, openingKeys[0], y, z)
        : null;
  }

  /** Returns the keys of an inner join, and none for any other step. */
  private static int[] findKeys(Step step) {
    return switch (step) {
      case LookupStep lookup ->
          lookup.getQuad().scope().certain().intersect(lookup.getBoundSlots()).toArray();
      case HashJoinStep join -> join.getKeySlots().toArray();
      default -> Buffers.NO_INTS;
    };
  }

  private Pipeline getTablePipeline(Step join) {
    return (join instanceof LookupStep lookup ? traits.getHashJoin(lookup) : join)
        .getChildren()
        .getFirst();
  }

  private StageBuilder planTable(Step join) {
    return tablePlanner.planTable(getTablePipeline(join), null);
  }

  private boolean isBeneficial(StageBuilder builder, Cycle cycle) {
    double pathCount = builder.estimateRowCount(cycle.opening);
    if (costs.shape().isForced()) {
      return (long) pathCount % 4 != 3;
    }
    double firstRowCount = estimateTableRowCount(cycle.opening);
    double secondRowCount = estimateTableRowCount(cycle.closing);
    Grid grid = chooseGrid(builder.getRowCount(), firstRowCount, secondRowCount);
    boolean canBroadcast =
        JoinCosts.estimateTableBytes(firstRowCount + secondRowCount, 2) <= costs.heapByteLimit();
    return pathCount
        >= (canBroadcast ? MIN_LOCAL_PATHS_PER_COPY : MIN_PATHS_PER_COPY)
            * (countCopiedRows(grid, builder.getRowCount(), firstRowCount, secondRowCount)
                + ROWS_PER_CELL * grid.getCellCount());
  }

  private double estimateTableRowCount(Step join) {
    List<Step> steps = getTablePipeline(join).steps();
    return steps.isEmpty() ? 1 : steps.getLast().getEstimatedRowCount();
  }

  private Grid chooseGrid(double inputRowCount, double firstRowCount, double secondRowCount) {
    if (costs.shape().isForced()) {
      return FORCED_GRID;
    }
    Grid best = FORCED_GRID;
    double minCost = Double.POSITIVE_INFINITY;
    for (int xCount = 1; xCount <= MAX_GRID_LENGTH; xCount++) {
      for (int yCount = 1; yCount <= MAX_GRID_LENGTH; yCount++) {
        for (int zCount = 1; zCount <= MAX_GRID_LENGTH; zCount++) {
          Grid grid = new Grid(xCount, yCount, zCount);
          double cost = estimateCost(grid, inputRowCount, firstRowCount, secondRowCount);
          best = cost < minCost ? grid : best;
          minCost = Math.min(minCost, cost);
        }
      }
    }
    return best;
  }

  /** Returns the rows of a node's share of the cells and of the last cell, for which all wait. */
  private double estimateCost(
      Grid grid, double inputRowCount, double firstRowCount, double secondRowCount) {
    double cellCount = grid.getCellCount();
    double tableRowCount = countCopiedRows(grid, 0, firstRowCount, secondRowCount) / cellCount;
    double cellRowCount =
        tableRowCount + inputRowCount / grid.countBuckets(Grid.Face.XY) + ROWS_PER_CELL;
    double memoryShare = tableRowCount * TABLE_BYTES_PER_ROW / costs.heapByteLimit();
    return cellRowCount
        * (cellCount / costs.shape().nodeCount() + 1)
        * (memoryShare > 1 ? JoinCosts.SPILL_FACTOR * memoryShare : 1);
  }

  private static double countCopiedRows(
      Grid grid, double inputRowCount, double firstRowCount, double secondRowCount) {
    return inputRowCount * grid.countCopies(Grid.Face.XY)
        + firstRowCount * grid.countCopies(Grid.Face.XZ)
        + secondRowCount * grid.countCopies(Grid.Face.YZ);
  }

  private void sendRows(StageBuilder side, Exchange.ByGrid exchange, Grid grid) {
    joins.chooseSenders(side, costs.shape().nodeCount());
    side.addExchange(exchange, Long.MAX_VALUE);
    double valueCount = side.getRowCount() * side.getOutputSlots().length;
    // The copies are sent from relay tasks on the receiving nodes.
    side.addWork(JoinCosts.estimateSending(valueCount, 2.0 * grid.countCopies(exchange.face())));
  }
}
