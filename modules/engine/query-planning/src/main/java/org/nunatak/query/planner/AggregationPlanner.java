package org.nunatak.query.planner;

import java.util.List;
import org.nunatak.query.algebra.EagerAggregation;
import org.nunatak.query.algebra.Pattern;
import org.nunatak.query.algebra.Symbols;
import org.nunatak.query.table.SlotSet;

/**
 * Chooses the parts of a join that are aggregated before the rest; see {@link EagerAggregation}.
 */
final class AggregationPlanner {
  /** A rewrite must save this much, since the estimates of group counts are rough. */
  private static final double MAX_COST_SHARE = 0.7;

  /** The estimated work that justifies planning one alternative, per pair of join items. */
  private static final double NANOS_PER_ITEM_PAIR = 20_000;

  private final Planner planner;
  private final Symbols symbols;
  private final int[] spareSlots;
  private int usedSlotCount;

  /** Whether an alternative is being planned, whose own groups are not rewritten. */
  private boolean isInTrial;

  AggregationPlanner(Planner planner, Symbols symbols) {
    this.planner = planner;
    this.symbols = symbols;
    this.spareSlots = symbols.getSpareSlots();
  }

  /** Returns {@code plain}, which plans {@code group} on the unit row, or a cheaper plan. */
  PartialPlan improvePlan(PartialPlan unit, Pattern.Group group, PartialPlan plain) {
    Pattern.Join join =
        isInTrial || plain.cost() < NANOS_PER_ITEM_PAIR ? null : EagerAggregation.findJoin(group);
    if (join == null || usedSlotCount + EagerAggregation.countNewSlots(group) > spareSlots.length) {
      return plain;
    }
    double itemCount = join.items().size();
    double trialCost = NANOS_PER_ITEM_PAIR * itemCount * itemCount;
    double bestCost = plain.cost() * MAX_COST_SHARE;
    double spentCost = trialCost;
    SlotSet bestPart = null;
    int firstSlotIndex = usedSlotCount;
    isInTrial = true;
    for (SlotSet part :
        spentCost < bestCost ? EagerAggregation.findParts(group) : List.<SlotSet>of()) {
      double cost = spentCost < bestCost ? planRewrite(unit, group, part).cost() : bestCost;
      usedSlotCount = firstSlotIndex;
      spentCost += trialCost;
      if (cost < bestCost) {
        bestCost = cost;
        bestPart = part;
      }
    }
    isInTrial = false;
    return bestPart == null
        ? plain
        : planRewrite(unit, group, bestPart).withRowCount(plain.rowCount());
  }

  private PartialPlan planRewrite(PartialPlan unit, Pattern.Group group, SlotSet part) {
    return planner.joinPattern(
        unit,
        EagerAggregation.rewriteGroup(symbols, group, part, () -> spareSlots[usedSlotCount++]));
  }
}
