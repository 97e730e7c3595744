package org.nunatak.query.algebra;

import java.util.List;
import org.nunatak.query.algebra.Pattern.LeftJoin;
import org.nunatak.query.algebra.Pattern.SortKey;
import org.nunatak.query.table.SlotSet;

/**
 * Selects the first rows of an order before the OPTIONAL patterns that do not affect it. Each left
 * row yields at least one result, so the first n results come from the first n left rows.
 *
 * <pre>
 * Top(LeftJoin(A, B), n)  =>  Top(LeftJoin(Top(A, n), B), n)
 * </pre>
 */
final class LimitPushdown {
  private LimitPushdown() {}

  /** Returns a pattern that has the same first {@code rowCount} rows as {@code pattern}. */
  static Pattern limitPattern(Pattern pattern, List<SortKey> keys, long rowCount) {
    if (!(pattern instanceof LeftJoin join) || !preservesKeys(join, keys)) {
      return pattern;
    }
    Pattern left =
        join.left() instanceof LeftJoin inner && preservesKeys(inner, keys)
            ? limitPattern(inner, keys, rowCount)
            : Patterns.createSlice(join.left(), keys, 0, rowCount);
    return Patterns.createLeftJoin(left, join.right(), join.conditions());
  }

  private static boolean preservesKeys(LeftJoin join, List<SortKey> keys) {
    SlotSet changedSlots = join.right().scope().possible().subtract(join.left().scope().certain());
    return keys.stream().noneMatch(key -> changedSlots.contains(key.slot()));
  }
}
