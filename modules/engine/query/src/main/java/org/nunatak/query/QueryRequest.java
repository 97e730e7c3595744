package org.nunatak.query;

import org.jspecify.annotations.Nullable;
import org.nunatak.expression.QueryTerms;
import org.nunatak.gateway.snapshot.PreviewSnapshot;
import org.nunatak.gateway.snapshot.Snapshot;
import org.nunatak.protocol.GraphScope;
import org.nunatak.query.access.ChangeLog;
import org.nunatak.query.access.StatementSource;
import org.nunatak.runtime.StoreException;

/**
 * One execution of a prepared query.
 *
 * @param terms the dictionary of the execution, which also holds its deadline
 * @param parameterIds the ID in {@code terms} of each parameter
 * @param readableGraphs the graphs whose statements the user may see
 * @param overlay the changes that the transaction has not yet committed, if any
 * @param pendingCommits present if the transaction is part of a chain
 * @param readRecorder present if the transaction must be checked against what it reads
 * @param source the result of {@link QueryEngine#startLookups}
 */
public record QueryRequest(
    Snapshot snapshot,
    QueryTerms terms,
    long[] parameterIds,
    QueryDataset dataset,
    GraphScope readableGraphs,
    ChangeLog.@Nullable Overlay overlay,
    @Nullable PendingCommits pendingCommits,
    ServiceHandler serviceHandler,
    @Nullable ReadRecorder readRecorder,
    @Nullable StatementSource source) {
  /** Creates a request outside any transaction. */
  public QueryRequest(
      Snapshot snapshot,
      QueryTerms terms,
      long[] parameterIds,
      QueryDataset dataset,
      GraphScope readableGraphs,
      ServiceHandler serviceHandler) {
    this(
        snapshot,
        terms,
        parameterIds,
        dataset,
        readableGraphs,
        null,
        null,
        serviceHandler,
        null,
        null);
  }

  /** Returns whether the query reads a held load, which no stage includes. */
  boolean isPreview() {
    return snapshot instanceof PreviewSnapshot;
  }

  /** Returns whether the query may see terms that are newer than its snapshot. */
  boolean hasUncommittedAdds() {
    return overlay != null && overlay.hasAdds();
  }

  /**
   * Returns the snapshot's timestamp, for a read that bypasses the source of the execution. The
   * transaction then depends on all matches of the query's triple patterns.
   */
  long beginUnobservedRead() {
    if (pendingCommits != null && pendingCommits.changes() != null) {
      throw new StoreException(
          StoreException.Code.LIMIT_EXCEEDED,
          "stages and the text index cannot read pending commits");
    }
    if (readRecorder != null) {
      readRecorder.recordUnobservedReads();
    }
    return snapshot.getTimestamp();
  }
}
