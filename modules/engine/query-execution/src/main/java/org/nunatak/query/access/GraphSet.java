package org.nunatak.query.access;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.nunatak.storage.key.IndexOrder;

/**
 * The graphs in which a pattern matches.
 *
 * @param graphIds the sorted, distinct graph IDs, or null for all graphs
 * @param includesDefaultGraph whether "all graphs" includes the stored default graph
 */
public record GraphSet(long @Nullable [] graphIds, boolean includesDefaultGraph) {
  public static GraphSet of(long @Nullable [] graphIds, boolean includesDefaultGraph) {
    return new GraphSet(
        graphIds == null || graphIds.length == 1
            ? graphIds
            : Arrays.stream(graphIds).sorted().distinct().toArray(),
        includesDefaultGraph);
  }

  public boolean containsGraph(long graphId) {
    return graphIds == null
        ? includesDefaultGraph || graphId != IndexOrder.DEFAULT_GRAPH
        : Arrays.binarySearch(graphIds, graphId) >= 0;
  }

  /** Returns the ID of the only graph, or -1 if there is not exactly one. */
  public long getOnlyGraph() {
    return graphIds != null && graphIds.length == 1 ? graphIds[0] : -1;
  }

  public boolean isEmpty() {
    return graphIds != null && graphIds.length == 0;
  }
}
