package org.nunatak.query.algebra;

import java.util.ArrayList;
import java.util.List;
import org.nunatak.query.table.SlotSet;

/** Decides whether each group of a grouping has all combinations of the values of some slots. */
final class SlotCorrelation {
  private final SlotSet keySlots;

  /** Disjoint sets of the slots that patterns and conditions connect other than by a key. */
  private final List<SlotSet> components = new ArrayList<>();

  private SlotCorrelation(SlotSet keySlots) {
    this.keySlots = keySlots;
  }

  /**
   * Returns whether two of {@code slots} can depend on each other among the solutions of {@code
   * input} that have the same {@code keySlots}.
   */
  static boolean hasCorrelatedSlots(Pattern input, SlotSet keySlots, SlotSet slots) {
    SlotCorrelation correlation = new SlotCorrelation(keySlots.intersect(input.scope().certain()));
    correlation.addPattern(input);
    return correlation.components.stream()
        .anyMatch(component -> component.intersect(slots).subtract(keySlots).toArray().length > 1);
  }

  private void addPattern(Pattern pattern) {
    CompilationDeadline.countStep();
    switch (pattern) {
      case Pattern.Join join -> {
        join.items().forEach(this::addPattern);
        join.conditions().forEach(condition -> connectSlots(condition.getSlots()));
      }
      case Pattern.LeftJoin join -> {
        addPattern(join.left());
        connectSlots(join.right().scope().mentioned().union(Patterns.getSlots(join.conditions())));
      }
      case Pattern.Extend extend -> {
        addPattern(extend.input());
        connectSlots(extend.formula().slots().add(extend.slot()));
      }
      default -> connectSlots(pattern.scope().mentioned());
    }
  }

  private void connectSlots(SlotSet slots) {
    SlotSet newSlots = slots.subtract(keySlots);
    SlotSet mergedComponent =
        components.stream().filter(newSlots::intersects).reduce(newSlots, SlotSet::union);
    components.removeIf(newSlots::intersects);
    components.add(mergedComponent);
  }
}
