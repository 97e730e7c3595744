package org.nunatak.query;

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
}
