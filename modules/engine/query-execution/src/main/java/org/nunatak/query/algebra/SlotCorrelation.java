package org.nunatak.query.algebra;

import java.util.ArrayList;
import java.util.List;
import org.nunatak.query.table.SlotSet;

/** Decides whether each group of a grouping has all combinations of the values of some slots. */
final class SlotCorrelation {
  private final SlotSet keySlots;

  /** Disjoint sets of the slots that patterns and conditions connect other than by a bound key. */
  private final List<SlotSet> components = new ArrayList<>();

  /** Analyzes the sets of the solutions of {@code input} that have the same {@code keySlots}. */
  SlotCorrelation(Pattern input, SlotSet keySlots) {
    this.keySlots = keySlots;
    addPattern(input);
  }

  /** Returns whether two of {@code slots} can depend on each other. */
  boolean hasCorrelatedSlots(SlotSet slots) {
    return components.stream()
        .anyMatch(component -> component.intersect(slots).subtract(keySlots).toArray().length > 1);
  }

  /** Returns whether one of {@code leftSlots} can depend on one of {@code rightSlots}. */
  boolean areCorrelated(SlotSet leftSlots, SlotSet rightSlots) {
    return components.stream()
        .anyMatch(component -> component.intersects(leftSlots) && component.intersects(rightSlots));
  }

  private void addPattern(Pattern pattern) {
    CompilationDeadline.countStep();
    switch (pattern) {
      // A random value or a LIMIT can differ between any two rows.
      case Pattern _ when !Repeatability.hasRepeatableRoot(pattern) ->
          connectSlots(pattern.scope().mentioned(), pattern);
      case Pattern.Join join -> {
        join.items().forEach(this::addPattern);
        join.conditions().forEach(condition -> connectSlots(condition.getSlots(), join));
      }
      case Pattern.LeftJoin join -> {
        addPattern(join.left());
        connectSlots(
            join.right().scope().mentioned().union(Patterns.getSlots(join.conditions())),
            join.left());
      }
      case Pattern.Extend extend -> {
        addPattern(extend.input());
        connectSlots(extend.formula().slots().add(extend.slot()), extend.input());
      }
      default -> connectSlots(pattern.scope().mentioned(), pattern);
    }
  }

  /** Connects {@code slots}, except for the keys that every solution of {@code input} binds. */
  private void connectSlots(SlotSet slots, Pattern input) {
    SlotSet newSlots = slots.subtract(keySlots.intersect(input.scope().certain()));
    SlotSet mergedComponent =
        components.stream().filter(newSlots::intersects).reduce(newSlots, SlotSet::union);
    components.removeIf(newSlots::intersects);
    components.add(mergedComponent);
  }
}
