package org.nunatak.query;

import org.jspecify.annotations.Nullable;

/**
 * The graphs that a query reads, as term IDs.
 *
 * @param defaultGraphs the graphs whose merge is the default graph, where 0 is the stored default
 *     graph; null for the merge of all graphs
 * @param namedGraphs the graphs that GRAPH can match; null for all named graphs
 */
public record QueryDataset(long @Nullable [] defaultGraphs, long @Nullable [] namedGraphs) {
  /** The stored default graph and all named graphs. */
  public static final QueryDataset STORED = new QueryDataset(new long[] {0}, null);

  /** The merge of all graphs as the default graph, and all named graphs. */
  public static final QueryDataset UNION = new QueryDataset(null, null);
}
