package org.nunatak.admin;

import java.io.OutputStream;
import java.util.List;
import org.apache.jena.graph.NodeFactory;
import org.nunatak.gateway.Snapshot;
import org.nunatak.load.parse.RdfSource;
import org.nunatak.load.write.GraphScanner;
import org.nunatak.runtime.StoreException;
import org.nunatak.storage.IndexOrder;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermDictionary;
import org.nunatak.term.TermIds;

/** Exports selected graphs as N-Quads. Blocks. Thread-safe. */
public record GraphExporter(TermDictionary dictionary, GraphScanner scanner) {
  /** Fails if a named graph has no statements, so that a mistyped IRI is no empty export. */
  public void exportGraphs(
      Snapshot snapshot,
      boolean includesDefaultGraph,
      List<String> graphIris,
      OutputStream output) {
    if (!includesDefaultGraph && graphIris.isEmpty()) {
      throw new StoreException(StoreException.Code.INVALID_INPUT, "no graph is selected");
    }
    graphIris.forEach(iri -> RdfSource.checkAbsolute("graph", iri));
    QuadWriter writer = new QuadWriter(dictionary, output, /* bracketsBlankNodes= */ false);
    for (String iri : graphIris.stream().distinct().toList()) {
      TermBatch term = TermBatch.fromNodes(List.of(NodeFactory.createURI(iri)));
      long graphId = dictionary.findIds(term, snapshot.getTimestamp())[0];
      if (graphId == TermIds.UNBOUND || !writeGraph(snapshot, graphId, writer)) {
        throw new StoreException(
            StoreException.Code.INVALID_INPUT, "graph " + iri + " has no statements");
      }
    }
    if (includesDefaultGraph) {
      writeGraph(snapshot, IndexOrder.DEFAULT_GRAPH, writer);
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
