package org.nunatak.query.column;

import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.nunatak.gateway.context.Column;
import org.nunatak.gateway.context.ColumnRead;
import org.nunatak.query.access.Prefixes;
import org.nunatak.query.access.RowReader;
import org.nunatak.query.access.RunFilter;
import org.nunatak.query.access.Star;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.Key;
import org.nunatak.storage.key.KeyInterval;
import org.nunatak.storage.read.RunCounts;
import org.nunatak.term.TermIds;

/** Chooses between a copied column and the base reader at each seek in the SPO or POS order. */
final class ColumnReader implements RowReader {
  private final ColumnSource source;
  private final IndexOrder order;
  private final Supplier<RowReader> baseFactory;
  private @Nullable RowReader baseReader;
  private @Nullable RowReader copyReader;
  private @Nullable RowReader objectReader;
  private @Nullable RunCounts runCounts;
  private boolean readsCopy;

  /** Whether the read is one of a column with one object, which has the POS order. */
  private boolean readsObjectColumn;

  ColumnReader(ColumnSource source, IndexOrder order, Supplier<RowReader> baseFactory) {
    this.source = source;
    this.order = order;
    this.baseFactory = baseFactory;
  }

  @Override
  public void seekPrefixes(Prefixes prefixes, int firstIndex) {
    long predicate = findPredicate(order, prefixes);
    Column objectColumn = source.findObjectColumn(order, predicate, prefixes);
    readsObjectColumn = objectColumn != null && source.lookUpObjectColumn(objectColumn);
    if (readsObjectColumn) {
      getCurrentReader()
          .seekPrefixes(order == IndexOrder.SPO ? rotateColumns(prefixes) : prefixes, firstIndex);
      return;
    }
    readsCopy =
        objectColumn == null
            ? source.lookUpColumn(order, predicate)
            : source.servesColumn(order, predicate);
    getCurrentReader().seekPrefixes(isSwapped() ? swapColumns(prefixes) : prefixes, firstIndex);
  }

  @Override
  public void seekIntervals(List<KeyInterval> intervals) {
    readsObjectColumn = false;
    readsCopy = source.lookUpColumn(order, findPredicate(order, intervals));
    getCurrentReader().seekIntervals(isSwapped() ? swapColumns(intervals) : intervals);
  }

  @Override
  public int readRows(long[] @Nullable [] columns, int[] prefixIndexes, int limit) {
    return getCurrentReader()
        .readRows(isSwapped() ? swapFirstTwo(columns) : columns, prefixIndexes, limit);
  }

  @Override
  public void setFilterHint(long value) {
    getBaseReader().setFilterHint(value);
  }

  @Override
  public void setRunCounts(RunCounts counts) {
    runCounts = counts;
  }

  /** The filter only permits omissions, so the copies may ignore it. */
  @Override
  public boolean setRunFilter(RunFilter filter) {
    return getBaseReader().setRunFilter(filter);
  }

  @Override
  public void expectManyRows() {
    getBaseReader().expectManyRows();
  }

  /** Returns the predicate that all of {@code prefixes} have, or {@link Star#NO_PREDICATE}. */
  static long findPredicate(IndexOrder order, Prefixes prefixes) {
    return findCommonValue(prefixes, order == IndexOrder.SPO ? 1 : 0);
  }

  /** Returns the ID that all of {@code prefixes} have in {@code column}, or 0. */
  static long findCommonValue(Prefixes prefixes, int column) {
    if (prefixes.length() <= column || prefixes.count() == 0) {
      return TermIds.UNBOUND;
    }
    long[] ids = prefixes.columns()[column];
    for (int index = 1; index < prefixes.count(); index++) {
      if (ids[index] != ids[0]) {
        return TermIds.UNBOUND;
      }
    }
    return ids[0];
  }

  /**
   * Converts SPO prefixes of one predicate and object to POS. Only the graph follows them in both.
   */
  private static Prefixes rotateColumns(Prefixes prefixes) {
    long[][] columns = prefixes.columns().clone();
    Collections.rotate(Arrays.asList(columns).subList(0, 3), -1);
    return new Prefixes(columns, prefixes.length(), prefixes.count());
  }

  /**
   * Returns the predicate that all keys of {@code intervals} have, or {@link Star#NO_PREDICATE}.
   */
  static long findPredicate(IndexOrder order, List<KeyInterval> intervals) {
    long predicate = Star.NO_PREDICATE;
    for (int index = 0; index < intervals.size(); index++) {
      Key start = intervals.get(index).start();
      long startPredicate = order == IndexOrder.SPO ? start.second() : start.first();
      Key limit =
          order == IndexOrder.SPO
              ? new Key(start.first(), startPredicate + 1, 0, 0)
              : new Key(startPredicate + 1, 0, 0, 0);
      if (intervals.get(index).end().compareTo(limit) > 0
          || (index > 0 && startPredicate != predicate)) {
        return Star.NO_PREDICATE;
      }
      predicate = startPredicate;
    }
    return predicate;
  }

  /** Converts SPO prefixes of one predicate to the order of the copies. */
  static Prefixes swapColumns(Prefixes prefixes) {
    return new Prefixes(swapFirstTwo(prefixes.columns()), prefixes.length(), prefixes.count());
  }

  /** Converts SPO intervals of one predicate to the order of the copies. */
  static List<KeyInterval> swapColumns(List<KeyInterval> intervals) {
    return intervals.stream()
        .map(interval -> {
          Key start = interval.start();
          Key end = interval.end();
          return new KeyInterval(
              new Key(start.second(), start.first(), start.third(), start.fourth()),
              new Key(
                  start.second(),
                  start.first() + end.second() - start.second(),
                  end.third(),
                  end.fourth()));
        })
        .toList();
  }

  private static <T extends @Nullable Object> T[] swapFirstTwo(T[] columns) {
    T[] swapped = columns.clone();
    swapped[0] = columns[1];
    swapped[1] = columns[0];
    return swapped;
  }

  private boolean isSwapped() {
    return !readsObjectColumn && readsCopy && order == IndexOrder.SPO;
  }

  private RowReader getCurrentReader() {
    if (readsObjectColumn) {
      if (objectReader == null) {
        objectReader = source.getCopySource().openReader(IndexOrder.POS);
      }
      return objectReader;
    }
    if (!readsCopy) {
      return getBaseReader();
    }
    if (copyReader == null) {
      copyReader = source.getCopySource().openReader(isSwapped() ? ColumnRead.PSO_ORDER : order);
      if (runCounts != null && !isSwapped()) {
        copyReader.setRunCounts(runCounts);
      }
    }
    return copyReader;
  }

  private RowReader getBaseReader() {
    if (baseReader == null) {
      baseReader = baseFactory.get();
      if (runCounts != null) {
        baseReader.setRunCounts(runCounts);
      }
    }
    return baseReader;
  }
}
