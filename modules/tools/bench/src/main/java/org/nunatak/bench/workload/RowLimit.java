package org.nunatak.bench.workload;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multisets;
import java.util.Arrays;
import java.util.List;
import java.util.stream.DoubleStream;
import org.jspecify.annotations.Nullable;

/**
 * A {@code LIMIT} that leaves the store a choice among rows: it has no order, or one with ties.
 *
 * @param sortColumn a column that has a number in every row, or {@link #UNSORTED}
 */
record RowLimit(int rowCount, int sortColumn, boolean isDescending) {
  static final int UNSORTED = -1;

  String formatModifiers(List<String> variables) {
    return (sortColumn == UNSORTED
            ? ""
            : " ORDER BY " + (isDescending ? "DESC(" : "ASC(") + variables.get(sortColumn) + ")")
        + " LIMIT "
        + rowCount;
  }

  /** Returns whether {@code actual} is a possible result of this limit on {@code candidates}. */
  boolean permits(List<List<@Nullable Object>> candidates, List<List<@Nullable Object>> actual) {
    if (actual.size() != Math.min(rowCount, candidates.size())
        || !Multisets.containsOccurrences(
            HashMultiset.create(candidates), HashMultiset.create(actual))) {
      return false;
    }
    return sortColumn == UNSORTED
        || Arrays.equals(
            streamSortKeys(candidates).sorted().limit(rowCount).toArray(),
            streamSortKeys(actual).toArray());
  }

  private DoubleStream streamSortKeys(List<List<@Nullable Object>> rows) {
    return rows.stream()
        .mapToDouble(row -> (Double) requireNonNull(row.get(sortColumn)) * (isDescending ? -1 : 1));
  }
}
