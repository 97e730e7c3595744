package org.nunatak.query;

import org.jspecify.annotations.Nullable;
import org.nunatak.expression.QueryTerms;
import org.nunatak.gateway.snapshot.Snapshot;

/**
 * One execution of a prepared query.
 *
 * @param terms the dictionary of the execution, which also holds its deadline
 * @param parameterIds the ID in {@code terms} of each parameter
 * @param addedQuads the quads that the transaction has added and not yet committed
 * @param retractedQuads the quads that it has retracted; none of them is in {@code addedQuads}
 * @param readRecorder present if the transaction must be checked against what it reads
 */
public record QueryRequest(
    Snapshot snapshot,
    QueryTerms terms,
    long[] parameterIds,
    QueryDataset dataset,
    long[] addedQuads,
    long[] retractedQuads,
    ServiceHandler serviceHandler,
    @Nullable ReadRecorder readRecorder) {
  /** Creates a request whose reads are not recorded. */
  public QueryRequest(
      Snapshot snapshot,
      QueryTerms terms,
      long[] parameterIds,
      QueryDataset dataset,
      long[] addedQuads,
      long[] retractedQuads,
      ServiceHandler serviceHandler) {
    this(snapshot, terms, parameterIds, dataset, addedQuads, retractedQuads, serviceHandler, null);
  }

  /**
   * Returns the snapshot's timestamp, for a read that bypasses the source of the execution. The
   * transaction then depends on all matches of the query's triple patterns.
   */
  long beginUnobservedRead() {
    if (readRecorder != null) {
      readRecorder.recordUnobservedReads();
    }
    return snapshot.getTimestamp();
  }
}
