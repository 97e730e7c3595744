package org.nunatak.query.algebra;

import org.nunatak.query.table.SlotSet;

/**
 * Reduces a triple pattern to the distinct values of its only needed variable before the OPTIONAL
 * patterns that follow it. An index yields those values without reading the rows in between, and
 * the planner then expects few lookups.
 *
 * <pre>
 * Distinct(LeftJoin(?s a ?c, B), ?c ?b)  =>  Distinct(LeftJoin(Distinct(?s a ?c, ?c), B), ?c ?b)
 * </pre>
 *
 * <p>An OPTIONAL that binds no needed variable is omitted.
 */
final class DistinctPushdown {
  private DistinctPushdown() {}

  /** Returns a pattern that has the same distinct values of {@code slots} as {@code pattern}. */
  static Pattern reducePattern(Pattern pattern, SlotSet slots) {
    if (!(pattern instanceof Pattern.LeftJoin join)
        || !join.conditions().stream().allMatch(Condition::isDeterministic)) {
      return pattern;
    }
    if (!join.right().scope().possible().subtract(join.left().scope().certain()).intersects(slots)
        && Repeatability.isMovable(join.right())) {
      return reducePattern(join.left(), slots);
    }
    SlotSet neededSlots =
        slots
            .union(join.right().scope().mentioned())
            .union(Patterns.getSlots(join.conditions()))
            .intersect(join.left().scope().possible());
    Pattern left =
        join.left() instanceof Pattern.Quad quad && hasRuns(quad, neededSlots)
            ? Patterns.createDistinct(quad, neededSlots)
            : reducePattern(join.left(), neededSlots);
    return Patterns.createLeftJoin(left, join.right(), join.conditions());
  }

  /** Predicates and objects usually repeat, but a subject has few statements. */
  private static boolean hasRuns(Pattern.Quad quad, SlotSet neededSlots) {
    int subject = quad.operands()[Pattern.Quad.SUBJECT];
    return neededSlots.toArray().length == 1
        && Operands.isVariable(subject)
        && !neededSlots.contains(subject);
  }
}
