package org.nunatak.sparql.update;

import org.nunatak.runtime.StoreException;
import org.nunatak.storage.key.IndexOrder;

/** Refuses to replace a graph with a document whose statements all belong to other graphs. */
final class ReplacementCheck {
  private final long graphId;
  private boolean hasStatements;
  private boolean hasStatementsOfGraph;

  ReplacementCheck(long graphId) {
    this.graphId = graphId;
  }

  void observeQuads(long[] quads) {
    for (int index = IndexOrder.COLUMN_COUNT - 1;
        index < quads.length && !hasStatementsOfGraph;
        index += IndexOrder.COLUMN_COUNT) {
      hasStatements = true;
      hasStatementsOfGraph = quads[index] == graphId;
    }
  }

  void checkComplete() {
    if (hasStatements && !hasStatementsOfGraph) {
      throw new StoreException(
          StoreException.Code.INVALID_INPUT,
          "the request body has statements for other graphs, but none for the replaced graph;"
              + " POST /data adds quads to their own graphs");
    }
  }
}
