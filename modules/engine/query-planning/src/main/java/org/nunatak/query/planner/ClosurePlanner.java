package org.nunatak.query.planner;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nunatak.query.algebra.Costs;
import org.nunatak.query.algebra.Operands;
import org.nunatak.query.algebra.Pattern;
import org.nunatak.query.algebra.PatternTest;
import org.nunatak.query.algebra.Patterns;
import org.nunatak.query.execution.SearchMonitor.PlannedSearch;
import org.nunatak.query.operator.ClosureStep;
import org.nunatak.query.operator.NestedStep.Kind;
import org.nunatak.query.table.Batch;
import org.nunatak.query.table.SlotSet;

/** Plans a property path under {@code *}, {@code +} or {@code ?}. */
final class ClosurePlanner {
  /** The assumed number of nodes reached through each first edge, per unit of fanout. */
  private static final double REACH_FACTOR = 6;

  private static final double MAX_REACH_PER_EDGE = 200;
  private static final double CONNECTED_SHARE = 0.3;

  /** A search in one direction: its edge plan, and its nodes and work per source. */
  private record Search(PartialPlan edges, double reach, double cost) {}

  private final Planner planner;
  private final Pattern.Closure closure;

  ClosurePlanner(Planner planner, Pattern.Closure closure) {
    this.planner = planner;
    this.closure = closure;
  }

  PartialPlan addClosure(PartialPlan originalInput) {
    PartialPlan input = originalInput;
    Pattern startNodes = closure.startNodes();
    SlotSet ends = SlotSet.of(closure.start(), closure.end());
    boolean needsNodeTest =
        ends.intersects(input.possible()) && !ends.intersects(input.substituted());
    if (startNodes != null && !ends.intersects(input.possible())) {
      input = planner.joinPattern(input, startNodes);
    }
    if (Operands.isVariable(closure.graph()) && !input.certain().contains(closure.graph())) {
      input = planner.joinPattern(input, Patterns.createGraphName(closure.graph()));
    }
    PartialPlan fallback =
        startNodes == null || ends.intersects(input.certain())
            ? null
            : planner.joinPattern(
                input.startNested(input.possible().subtract(ends), SlotSet.EMPTY), startNodes);
    Search forward = planSearch(input, closure.start(), closure.fromSlot());
    Search backward = planSearch(input, closure.end(), closure.toSlot());
    double forwardCost = estimateCost(input, closure.start(), forward);
    double backwardCost = estimateCost(input, closure.end(), backward);
    boolean isForward = forwardCost <= backwardCost;
    Search search = isForward ? forward : backward;
    boolean hasBothEnds = Math.max(forwardCost, backwardCost) < Double.POSITIVE_INFINITY;
    double rowCount = input.rowCount() * (hasBothEnds ? CONNECTED_SHARE : search.reach);
    PlannedSearch plannedSearch =
        hasBothEnds || !closure.allowsRepetition()
            ? null
            : new PlannedSearch(isForward ? closure.fromSlot() : closure.toSlot(), rowCount);
    @Nullable Origin[] origins = new Origin[input.origins().length];
    int targetSlot = isForward ? closure.end() : closure.start();
    Origin origin = search.edges.origins()[isForward ? closure.toSlot() : closure.fromSlot()];
    if (Operands.isVariable(targetSlot)
        && origin != null
        && !input.possible().contains(targetSlot)) {
      origins[targetSlot] = origin;
    }
    PartialPlan plan =
        input
            .addStep(
                () ->
                    new ClosureStep(
                        closure,
                        forward.edges.buildPipeline(),
                        backward.edges.buildPipeline(),
                        fallback == null ? null : fallback.buildPipeline(),
                        isForward,
                        plannedSearch),
                rowCount,
                Math.min(forwardCost, backwardCost) + rowCount * Costs.OUTPUT_ROW)
            .bindSlots(closure.scope());
    Pattern nodeTest = closure.nodeTest();
    if (nodeTest != null && needsNodeTest) {
      PatternTest test = new PatternTest(nodeTest, closure.scope().certain(), null, Operands.NONE);
      plan = planner.getConditions().addTest(plan, test, Kind.EXISTS).withRowCount(rowCount);
    }
    return plan.addOrigins(origins);
  }

  private Search planSearch(PartialPlan input, int sourceOperand, int sourceSlot) {
    SlotSet boundSlots = SlotSet.of(sourceSlot, closure.graph());
    PartialPlan start =
        input.startNested(SlotSet.EMPTY, SlotSet.EMPTY).bindSlots(boundSlots, boundSlots);
    PartialPlan edges = planner.joinPattern(start, closure.edge());
    double fanout = Math.min(edges.rowCount() / start.rowCount(), boundFanout(start));
    double firstFanout =
        Operands.isConstant(sourceOperand) && closure.firstEdge() instanceof Pattern.Quad quad
            ? planner.getCosts().getEstimate(quad).rowCount()
            : fanout;
    double reachPerEdge =
        closure.allowsRepetition() ? Math.clamp(REACH_FACTOR * fanout, 1, MAX_REACH_PER_EDGE) : 1;
    double reach = firstFanout * reachPerEdge + (closure.allowsZeroLength() ? 1 : 0);
    if (closure.allowsRepetition() && planner.getCosts().isLargeSearch(sourceSlot)) {
      reach = Math.max(reach, estimateEdgeCount());
    }
    double nodeCost =
        Math.min(
            edges.cost() / start.rowCount(),
            Costs.SEEK + (Costs.SCAN_ROW + Costs.OUTPUT_ROW) * fanout);
    return new Search(edges, reach, (1 + reach) * (nodeCost + Costs.HASH_BUILD));
  }

  /**
   * Returns the edges per node of a step that consists of alternative predicates, and otherwise
   * infinity. The sum of their fanouts would assume that every node has even the rarest one.
   */
  private double boundFanout(PartialPlan start) {
    List<Pattern.Quad> quads = new ArrayList<>();
    Patterns.visitQuads(closure.edge(), quads::add);
    SlotSet ends = SlotSet.of(closure.fromSlot(), closure.toSlot());
    if (quads.size() < 2
        || !quads.stream().allMatch(quad -> quad.scope().certain().containsAll(ends))) {
      return Double.POSITIVE_INFINITY;
    }
    CostModel costs = planner.getCosts();
    double nodeCount =
        quads.stream()
            .mapToDouble(
                quad -> costs.getEstimate(quad).rowCount() / costs.estimateFanout(quad, start))
            .reduce(1, Math::max);
    return estimateEdgeCount() / nodeCount;
  }

  /**
   * Returns the statements that the path can follow, which bound the nodes that a search reaches.
   */
  private double estimateEdgeCount() {
    List<Pattern.Quad> quads = new ArrayList<>();
    Patterns.visitQuads(closure.edge(), quads::add);
    return quads.stream()
        .mapToDouble(quad -> (double) planner.getCosts().getEstimate(quad).rowCount())
        .sum();
  }

  /** A search from a constant runs once per batch, and one from a variable once per row. */
  private static double estimateCost(PartialPlan input, int sourceOperand, Search search) {
    if (Operands.isConstant(sourceOperand)) {
      return Math.ceil(input.rowCount() / Batch.MAX_ROW_COUNT) * search.cost;
    }
    return input.possible().contains(sourceOperand)
        ? input.rowCount() * search.cost
        : Double.POSITIVE_INFINITY;
  }
}
