package org.nunatak.admin;

import java.io.OutputStream;
import org.nunatak.gateway.snapshot.Snapshot;
import org.nunatak.load.write.GraphScanner;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.term.TermDictionary;

/** Exports selected graphs as N-Quads. Blocks. Thread-safe. */
public record GraphExporter(TermDictionary dictionary, GraphScanner scanner) {
  /** Fails if a named graph has no statements, so that a mistyped IRI is no empty export. */
  public void exportGraphs(Snapshot snapshot, GraphSelection graphs, OutputStream output) {
    QuadWriter writer = new QuadWriter(dictionary, output, /* bracketsBlankNodes= */ false);
    long[] graphIds = graphs.findGraphIds(dictionary, snapshot.getTimestamp());
    for (int index = 0; index < graphIds.length; index++) {
      if (!writeGraph(snapshot, graphIds[index], writer)
          && graphIds[index] != IndexOrder.DEFAULT_GRAPH) {
        throw graphs.createEmptyGraphError(index, "");
      }
    }
    writer.flush();
  }

  /** Returns whether the graph has statements. */
  private boolean writeGraph(Snapshot snapshot, long graphId, QuadWriter writer) {
    boolean[] hasStatements = {false};
    scanner.scanGraphs(
        new long[] {graphId},
        snapshot.getTimestamp(),
        quads -> {
          hasStatements[0] |= quads.length > 0;
          writer.writeQuads(quads, _ -> {});
        });
    return hasStatements[0];
  }
}
