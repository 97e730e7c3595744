package org.nunatak.query;

import org.nunatak.expression.QueryTerms;
import org.nunatak.gateway.snapshot.Snapshot;

/**
 * One execution of a prepared query.
 *
 * @param terms the dictionary of the execution, which also holds its deadline
 * @param parameterIds the ID in {@code terms} of each parameter
 * @param addedQuads the quads that the transaction has added and not yet committed
 * @param retractedQuads the quads that it has retracted; none of them is in {@code addedQuads}
 */
public record QueryRequest(
    Snapshot snapshot,
    QueryTerms terms,
    long[] parameterIds,
    QueryDataset dataset,
    long[] addedQuads,
    long[] retractedQuads,
    ServiceHandler serviceHandler) {}
