package org.nunatak.query.access;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.Key;
import org.nunatak.storage.key.KeyInterval;

/** The statements that one query reads, wherever they are stored. Thread-safe and blocking. */
public interface StatementSource {
  /** Returns whether this node serves the SPO and POS orders, which nearly all lookups use. */
  boolean isLocal();

  RowReader openReader(IndexOrder order);

  /**
   * Opens a reader whose prefixes start with a node and the predicates of {@code star}.
   *
   * @param trees supplies what the query reads from such nodes, if they are not fetched yet
   */
  default RowReader openStarReader(IndexOrder order, Star star, Supplier<List<FetchTree>> trees) {
    return openReader(order);
  }

  /** Starts fetching stars that the readers of {@link #openStarReader} are likely to need. */
  default void startFetch(List<FetchTree.Task> tasks) {}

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
