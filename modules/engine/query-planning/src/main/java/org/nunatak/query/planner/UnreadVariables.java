package org.nunatak.query.planner;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nunatak.query.algebra.Condition;
import org.nunatak.query.algebra.Pattern;
import org.nunatak.query.table.SlotSet;

/**
 * Finds the variables of a grouping's input whose values are only counted. The operators replace
 * such matches by weights, which the costs reflect. No result depends on this analysis.
 */
final class UnreadVariables {
  private final List<Pattern.Quad> quads = new ArrayList<>();
  private SlotSet seenSlots = SlotSet.EMPTY;
  private SlotSet readSlots;
  private boolean hasOtherPatterns;

  UnreadVariables(Pattern.Group group) {
    readSlots = SlotSet.of(group.keySlots());
    for (Pattern.AggregateCall call : group.calls()) {
      readSlots = readSlots.add(call.argumentSlots());
    }
    if (group.calls().stream().allMatch(Pattern.AggregateCall::acceptsWeights)) {
      visitPattern(group.input());
    }
  }

  SlotSet getSlots() {
    return seenSlots.subtract(readSlots);
  }

  /** Returns the only triple pattern of the input, or null. */
  Pattern.@Nullable Quad findOnlyQuad() {
    return quads.size() == 1 && !hasOtherPatterns ? quads.getFirst() : null;
  }

  private void visitPattern(Pattern pattern) {
    switch (pattern) {
      case Pattern.Quad quad -> {
        quads.add(quad);
        readSlots = readSlots.union(seenSlots.intersect(quad.scope().certain()));
        seenSlots = seenSlots.union(quad.scope().certain());
      }
      case Pattern.Join join -> {
        join.items().forEach(this::visitPattern);
        for (Condition condition : join.conditions()) {
          readSlots = readSlots.union(condition.getSlots());
          hasOtherPatterns |=
              !(condition instanceof Condition.Computed computed)
                  || !computed.formula().tests().isEmpty()
                  || !condition.isDeterministic();
        }
      }
      case Pattern.Extend extend
          when extend.formula().tests().isEmpty()
              && extend.formula().expression().isDeterministic() -> {
        readSlots = readSlots.union(extend.formula().slots());
        visitPattern(extend.input());
      }
      default -> {
        hasOtherPatterns = true;
        readSlots = readSlots.union(pattern.scope().mentioned());
      }
    }
  }
}
