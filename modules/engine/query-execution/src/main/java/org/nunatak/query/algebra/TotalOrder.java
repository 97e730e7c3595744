package org.nunatak.query.algebra;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.nunatak.query.algebra.Pattern.SortKey;
import org.nunatak.query.table.SlotSet;

/** Derives sort keys under which only rows that the query cannot distinguish tie. */
final class TotalOrder {
  private TotalOrder() {}

  /** Returns {@code keys}, followed by the other {@code slots} that {@code pattern} can bind. */
  static List<SortKey> appendKeys(List<SortKey> keys, IntStream slots, Pattern pattern) {
    SlotSet unusedSlots =
        pattern
            .scope()
            .getBindableSlots()
            .subtract(SlotSet.of(keys.stream().mapToInt(SortKey::slot).toArray()));
    return Stream.concat(
            keys.stream(),
            slots
                .distinct()
                .filter(unusedSlots::contains)
                .mapToObj(slot -> new SortKey(slot, false)))
        .toList();
  }

  /**
   * Returns the keys of a sorted subquery whose rows {@code pattern} only filters or extends.
   * SPARQL does not preserve that order, but queries commonly rely on it.
   */
  static List<SortKey> findInheritedKeys(Pattern pattern) {
    return switch (pattern) {
      case Pattern.Slice slice ->
          slice.keys().isEmpty() ? findInheritedKeys(slice.input()) : slice.keys();
      case Pattern.Extend extend -> findInheritedKeys(extend.input());
      case Pattern.LeftJoin join -> findInheritedKeys(join.left());
      case Pattern.Join join when join.items().size() == 1 ->
          findInheritedKeys(join.items().getFirst());
      case Pattern.SpoolScan scan when scan.isDefinition() ->
          findInheritedKeys(scan.spool().getPattern());
      default -> List.of();
    };
  }
}
