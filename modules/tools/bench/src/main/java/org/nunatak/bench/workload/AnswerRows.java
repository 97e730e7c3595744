package org.nunatak.bench.workload;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Comparators;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nunatak.bench.graph.Hashing;

/**
 * The rows of an answer, in a form that is comparable across stores. A cell is null if unbound, a
 * {@link Double} for a number of any datatype, and otherwise the IRI or the lexical form followed
 * by any {@code @language}.
 */
public final class AnswerRows {
  /** A summary by which answers can be compared without keeping their rows. */
  public record Digest(long rowCount, long hash) {}

  private List<List<@Nullable Object>> rows = new ArrayList<>();
  private @Nullable RowLimit limit;

  /** Returns a row, with numbers converted to {@link Double}. */
  static List<@Nullable Object> createRow(@Nullable Object... cells) {
    for (int column = 0; column < cells.length; column++) {
      if (cells[column] instanceof Number number && !(number instanceof Double)) {
        cells[column] = number.doubleValue();
      }
    }
    return Arrays.asList(cells);
  }

  /** Orders rows by the numeric {@code column}, descending, and then by column 0, ascending. */
  private static Comparator<List<@Nullable Object>> createRanking(int column) {
    return Comparator.<List<@Nullable Object>>comparingDouble(
            row -> -(Double) requireNonNull(row.get(column)))
        .thenComparing(row -> (String) requireNonNull(row.get(0)));
  }

  /** Returns the number in {@code column} of {@code row}. */
  public static long getLong(List<@Nullable Object> row, int column) {
    return ((Double) requireNonNull(row.get(column))).longValue();
  }

  public void addRow(@Nullable Object... cells) {
    rows.add(createRow(cells));
  }

  public List<List<@Nullable Object>> getRows() {
    return rows;
  }

  /** Makes these rows the candidates among which {@code limit} lets the store choose. */
  void setLimit(@Nullable RowLimit limit) {
    this.limit = limit;
  }

  /** Returns the number of rows of a correct result. */
  int getReturnedRowCount() {
    return limit == null ? rows.size() : Math.min(rows.size(), limit.rowCount());
  }

  /** Applies DISTINCT. */
  void removeDuplicates() {
    rows = new ArrayList<>(new LinkedHashSet<>(rows));
  }

  /** Groups by all columns and appends the size of each group. */
  void countDuplicates() {
    Multiset<List<@Nullable Object>> groups = HashMultiset.create(rows);
    rows = new ArrayList<>();
    groups.forEachEntry(this::addGroup);
  }

  /** Adds a row with the cells of {@code key} followed by {@code count}. */
  void addGroup(List<@Nullable Object> key, long count) {
    List<@Nullable Object> row = new ArrayList<>(key);
    row.add((double) count);
    rows.add(row);
  }

  /** Applies {@code ORDER BY DESC(column) firstColumn LIMIT rowCount}. */
  void keepHighest(int column, int rowCount) {
    setHighest(rows.stream(), column, rowCount);
  }

  /** Replaces the rows by the highest {@code candidates}, as in {@link #keepHighest}. */
  void setHighest(Stream<List<@Nullable Object>> candidates, int column, int rowCount) {
    rows = candidates.collect(Comparators.least(rowCount, createRanking(column)));
  }

  /** Compares with {@code other} as a sequence if {@code ordered}, and otherwise as a multiset. */
  public boolean matches(AnswerRows other, boolean ordered) {
    if (limit != null) {
      return limit.permits(rows, other.rows);
    }
    return ordered
        ? rows.equals(other.rows)
        : computeDigest(false).equals(other.computeDigest(false));
  }

  /** Describes how {@code actual} differs from these expected rows. */
  public String describeDifference(AnswerRows actual) {
    Multiset<List<@Nullable Object>> expectedRows = HashMultiset.create(rows);
    Multiset<List<@Nullable Object>> actualRows = HashMultiset.create(actual.rows);
    if (limit != null && Multisets.containsOccurrences(expectedRows, actualRows)) {
      return "expected %s of %d rows, actual %s".formatted(limit, rows.size(), actual.rows);
    }
    if (expectedRows.equals(actualRows)) {
      return "wrong order: expected " + rows + ", actual " + actual.rows;
    }
    return "expected %d rows, actual %d; missing %s; unexpected %s"
        .formatted(
            rows.size(),
            actual.rows.size(),
            Multisets.difference(expectedRows, actualRows).stream().limit(3).toList(),
            Multisets.difference(actualRows, expectedRows).stream().limit(3).toList());
  }

  /** Returns a digest that depends on the order of the rows only if {@code ordered}. */
  public Digest computeDigest(boolean ordered) {
    long hash = 0;
    for (List<@Nullable Object> row : rows) {
      long rowHash = 0;
      for (Object cell : row) {
        rowHash = Hashing.mix(rowHash, Objects.hashCode(cell));
      }
      hash = ordered ? Hashing.mix(hash, rowHash) : hash + rowHash;
    }
    return new Digest(rows.size(), hash);
  }
}
