package org.nunatak.query;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.nunatak.query.algebra.Costs;
import org.nunatak.query.execution.Bindings;
import org.nunatak.query.execution.Pipeline;
import org.nunatak.query.execution.SearchMonitor;
import org.nunatak.query.execution.Step;
import org.nunatak.query.operator.ClosureStep;
import org.nunatak.query.planner.Plan;
import org.nunatak.query.planner.PlanCache;
import org.nunatak.query.table.SlotSet;

/**
 * Replaces a plan whose path search proves larger than estimated. No statistic gives the number of
 * nodes below a class, so such a search continues until it has cost as much as the best plan
 * without it, which then takes over. See journal/path-replanning.md. Thread-safe.
 */
final class SearchReplanner implements SearchMonitor {
  /** Following this many edges costs about as much as planning again. */
  private static final int MIN_EDGE_COUNT = 1024;

  private static final int ESTIMATE_TOLERANCE_FACTOR = 2;

  /** A search withholds its rows only for a plan that takes over within this many edges. */
  private static final int MAX_WITHHELD_EDGE_COUNT = 1 << 20;

  /** A plan that assumes the searches from {@code largeSearchSlots} to reach every node. */
  record Alternative(Plan plan, SlotSet largeSearchSlots) {}

  private final PlanCache plans;
  private final Bindings bindings;
  private final SlotSet largeSearchSlots;
  private final BooleanSupplier canRestart;
  private final Consumer<Alternative> restartAction;
  private final Map<Integer, Long> edgeCountsBySlot = new HashMap<>();
  private final Map<Integer, Optional<Alternative>> alternativesBySlot = new HashMap<>();

  /** {@code largeSearchSlots} are those of the running plan. They only grow, so restarts end. */
  SearchReplanner(
      PlanCache plans,
      Bindings bindings,
      SlotSet largeSearchSlots,
      BooleanSupplier canRestart,
      Consumer<Alternative> restartAction) {
    this.plans = plans;
    this.bindings = bindings;
    this.largeSearchSlots = largeSearchSlots;
    this.canRestart = canRestart;
    this.restartAction = restartAction;
  }

  @Override
  public synchronized boolean recordEdges(PlannedSearch search, long edgeCount) {
    int slot = search.sourceSlot();
    long totalEdgeCount = edgeCountsBySlot.merge(slot, edgeCount, Long::sum);
    if (totalEdgeCount < Math.max(MIN_EDGE_COUNT, ESTIMATE_TOLERANCE_FACTOR * search.edgeCount())
        || largeSearchSlots.contains(slot)
        || !canRestart.getAsBoolean()) {
      return false;
    }
    Alternative alternative =
        alternativesBySlot.computeIfAbsent(slot, this::findAlternative).orElse(null);
    if (alternative == null) {
      return false;
    }
    double edgeLimit = alternative.plan.cost() / (Costs.SEEK + Costs.HASH_BUILD);
    if (totalEdgeCount >= edgeLimit) {
      restartAction.accept(alternative);
    }
    return edgeLimit <= MAX_WITHHELD_EDGE_COUNT;
  }

  private Optional<Alternative> findAlternative(int sourceSlot) {
    SlotSet slots = largeSearchSlots.add(sourceSlot);
    Plan plan = plans.getPlan(bindings, bindings.source().isLocal(), slots, false);
    return plan.size().isOversized() || containsSearch(plan.pipeline(), sourceSlot)
        ? Optional.empty()
        : Optional.of(new Alternative(plan, slots));
  }

  private static boolean containsSearch(Pipeline pipeline, int sourceSlot) {
    for (Step step : pipeline.steps()) {
      PlannedSearch search = step instanceof ClosureStep path ? path.getPlannedSearch() : null;
      if ((search != null && search.sourceSlot() == sourceSlot)
          || step.getChildren().stream().anyMatch(child -> containsSearch(child, sourceSlot))) {
        return true;
      }
    }
    return false;
  }
}
