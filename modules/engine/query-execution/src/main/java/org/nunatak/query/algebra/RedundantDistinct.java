package org.nunatak.query.algebra;

import org.nunatak.query.table.SlotSet;

/**
 * Drops DISTINCT from an aggregate that cannot see a value twice in a group. The solutions of a
 * join of triple patterns are distinct, so that holds if the keys and the argument are all of their
 * variables.
 *
 * <pre>
 * Group(?s a ?c, ?c, COUNT(DISTINCT ?s))  =>  Group(?s a ?c, ?c, COUNT(*))
 * </pre>
 */
final class RedundantDistinct {
  private RedundantDistinct() {}

  /** Returns whether no two solutions of {@code pattern} agree in all of {@code slots}. */
  static boolean isUniqueKey(SlotSet slots, Pattern pattern) {
    return switch (pattern) {
      case Pattern.Quad quad -> slots.containsAll(quad.scope().certain());
      case Pattern.Join join -> join.items().stream().allMatch(item -> isUniqueKey(slots, item));
      default -> false;
    };
  }
}
