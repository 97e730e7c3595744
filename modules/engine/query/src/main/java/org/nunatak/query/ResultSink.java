package org.nunatak.query;

import org.nunatak.query.schedule.RunningQuery;

/** Receives the result of a query. Calls never overlap. Blocking in one applies backpressure. */
@FunctionalInterface
public interface ResultSink {
  /**
   * Consumes {@code rowCount} rows. {@code columns[i]} holds the term IDs of result variable {@code
   * i}, with 0 for unbound, and is valid only during the call.
   *
   * @return false to end the query without further rows
   */
  boolean acceptRows(long[][] columns, int rowCount);

  /** Offers the helper threads of {@code query}, before the first row. */
  default void startRows(RunningQuery query) {}

  /** Ends a successful result. Computed terms may not be decoded after this call. */
  default void finishRows() {}

  /** Ends a failed result. It returns once no helper thread uses the query's memory any more. */
  default void abortRows() {}
}
