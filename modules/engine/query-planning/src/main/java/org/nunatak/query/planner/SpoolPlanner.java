package org.nunatak.query.planner;

import com.google.common.base.Suppliers;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;
import org.nunatak.query.algebra.Costs;
import org.nunatak.query.algebra.Pattern;
import org.nunatak.query.algebra.Spool;
import org.nunatak.query.operator.SpoolScanStep;
import org.nunatak.query.table.SlotSet;

/** Plans each {@link Spool} once for all of its scans. */
final class SpoolPlanner {
  /** An EXISTS has separate plans for the outer rows that leave a variable unbound. */
  private record SpoolKey(Spool spool, SlotSet keySlots) {}

  /** The estimates of {@code plan} are for one key. */
  private record SpoolPlan(PartialPlan plan, Supplier<SpoolScanStep.Source> source) {}

  private final Planner planner;
  private final Map<SpoolKey, SpoolPlan> plans = new HashMap<>(0);

  SpoolPlanner(Planner planner) {
    this.planner = planner;
  }

  /** Returns the variables of {@code input} on which the solutions of {@code scan} depend. */
  static SlotSet findKeySlots(PartialPlan input, Pattern.SpoolScan scan) {
    return input.substituted().intersect(scan.spool().getParameterSlots());
  }

  /** {@code input} must bind no variables but those of {@link #findKeySlots}. */
  PartialPlan addScan(PartialPlan input, Pattern.SpoolScan scan) {
    SpoolPlan spool = getPlan(input, new SpoolKey(scan.spool(), findKeySlots(input, scan)));
    double rowCount = input.rowCount() * spool.plan.rowCount();
    double evaluationCost = scan.isDefinition() ? input.rowCount() * spool.plan.cost() : 0;
    return input
        .addStep(
            () -> new SpoolScanStep(spool.source.get(), scan),
            rowCount,
            evaluationCost + rowCount * Costs.OUTPUT_ROW)
        .addOrigins(spool.plan);
  }

  private SpoolPlan getPlan(PartialPlan input, SpoolKey key) {
    // Planning recurses into this method, which computeIfAbsent forbids.
    SpoolPlan spool = plans.get(key);
    if (spool == null) {
      Pattern pattern = key.spool.getPattern();
      PartialPlan seed =
          key.keySlots.isEmpty()
              ? planner.getUnit()
              : input.startNested(key.keySlots, SlotSet.EMPTY).withRowCount(1);
      PartialPlan plan =
          planner.getCosts().planWithEarlyStop(false, () -> planner.joinPattern(seed, pattern));
      spool =
          new SpoolPlan(
              plan,
              Suppliers.memoize(() ->
                  new SpoolScanStep.Source(
                      plan.buildPipeline(), key.keySlots, pattern.scope().getBindableSlots())));
      plans.put(key, spool);
    }
    return spool;
  }
}
