package org.nunatak.query.access;

import java.util.List;
import org.nunatak.storage.IndexOrder;
import org.nunatak.storage.Key;
import org.nunatak.storage.KeyInterval;

/** The statements that one query reads, wherever they are stored. Thread-safe and blocking. */
public interface StatementSource {
  /** Returns whether this node serves the SPO and POS orders, which nearly all lookups use. */
  boolean isLocal();

  RowReader openReader(IndexOrder order);

  /**
   * Opens a reader of the SPO order for subjects from which the query reads all of {@code
   * predicates}, which are sorted and distinct and include the predicate of every prefix.
   */
  default RowReader openStarReader(long[] predicates) {
    return openReader(IndexOrder.SPO);
  }

  /** Estimates the number of statements that have each of {@code prefixes}. */
  long[] estimateRowCounts(IndexOrder order, Prefixes prefixes);

  /** Estimates the number of statements in sorted, disjoint {@code intervals}. */
  long estimateRowCount(IndexOrder order, List<KeyInterval> intervals);

  /** Returns up to {@code count} sorted keys, evenly spaced over sorted, disjoint intervals. */
  List<Key> sampleKeys(IndexOrder order, List<KeyInterval> intervals, int count);
}
