package org.nunatak.query.algebra;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nunatak.query.table.SlotSet;

/**
 * Moves a filter that an index can evaluate below the renaming of its variable.
 *
 * <pre>
 * Filter(Extend(A, ?s, ?x), c(?s))  =>  Extend(Filter(A, c(?x)), ?s, ?x)
 * </pre>
 */
final class RenamedFilter {
  private RenamedFilter() {}

  static @Nullable Pattern rewriteFilter(Pattern input, Condition.Computed condition) {
    Restriction restriction = condition.restriction();
    if (!(input instanceof Pattern.Extend extend)
        || restriction == null
        || restriction.slot() != extend.slot()
        || extend.findRenamedSlot() == Operands.NONE) {
      return null;
    }
    int slot = extend.findRenamedSlot();
    Condition renamed =
        new Condition.Computed(
            condition.formula().replaceSlot(extend.slot(), slot),
            restriction.withSlot(slot),
            null,
            SlotSet.EMPTY,
            List.of());
    return Patterns.createExtend(
        FilterPushdown.filterPattern(extend.input(), List.of(renamed)),
        extend.slot(),
        extend.formula());
  }
}
