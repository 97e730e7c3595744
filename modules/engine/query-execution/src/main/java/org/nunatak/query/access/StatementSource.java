package org.nunatak.query.access;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.Key;
import org.nunatak.storage.key.KeyInterval;

/** The statements that one query reads, wherever they are stored. Thread-safe and blocking. */
public interface StatementSource {
  /** Returns whether this node serves the SPO and POS orders, which nearly all lookups use. */
  boolean isLocal();

  RowReader openReader(IndexOrder order);

  /** Opens a reader of the SPO or POS order whose prefixes have the predicates of {@code star}. */
  default RowReader openStarReader(IndexOrder order, Star star) {
    return openReader(order);
  }

  /**
   * Starts fetching what {@link #openStarReader} would read for the sorted, distinct {@code nodes}.
   */
  default void prefetchStars(IndexOrder order, Star star, long[] nodes) {}

  /** Estimates the number of statements that have each of {@code prefixes}. */
  long[] estimateRowCounts(IndexOrder order, Prefixes prefixes);

  /** Estimates the number of statements in sorted, disjoint {@code intervals}. */
  long estimateRowCount(IndexOrder order, List<KeyInterval> intervals);

  /**
   * Like {@link #estimateRowCount}, but need not wait for other nodes, and may outlast the query.
   */
  default CompletableFuture<Long> requestRowCount(IndexOrder order, List<KeyInterval> intervals) {
    return CompletableFuture.completedFuture(estimateRowCount(order, intervals));
  }

  /** Estimates the distinct objects of {@code predicate}. */
  long estimateObjectCount(long predicate);

  /** Returns up to {@code count} sorted keys, evenly spaced over sorted, disjoint intervals. */
  List<Key> sampleKeys(IndexOrder order, List<KeyInterval> intervals, int count);
}
