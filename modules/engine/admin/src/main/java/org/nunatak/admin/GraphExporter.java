package org.nunatak.admin;

import java.io.OutputStream;
import java.util.function.Function;
import org.nunatak.gateway.Gateway;
import org.nunatak.gateway.dictionary.RequestDictionary;
import org.nunatak.gateway.snapshot.Snapshot;
import org.nunatak.load.write.GraphScanner;
import org.nunatak.protocol.GraphScope;
import org.nunatak.runtime.Deadline;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.term.TermIds;

/** Exports selected graphs as N-Quads. Blocks. Thread-safe. */
public record GraphExporter(Gateway gateway, GraphScanner scanner, OutputOrder outputOrder) {
  /**
   * Fails if a named graph has no statements, so that a mistyped IRI is no empty export. A graph
   * outside {@code readableGraphs} has none.
   *
   * @param errorFactory creates that failure from its message
   */
  public void exportGraphs(
      Snapshot snapshot,
      GraphSelection graphs,
      GraphScope readableGraphs,
      Deadline deadline,
      OutputStream output,
      Function<String, RuntimeException> errorFactory) {
    for (int index = 0; index < graphs.graphIris().size(); index++) {
      if (!readableGraphs.includesGraph(graphs.graphIris().get(index))) {
        throw errorFactory.apply(graphs.describeEmptyGraph(index));
      }
    }
    QuadWriter writer = new QuadWriter(gateway, output, /* bracketsBlankNodes= */ false, deadline);
    long[] graphIds =
        graphs.findNamedGraphIds(
            new RequestDictionary(gateway.getTermResolver(), deadline), snapshot.getTimestamp());
    for (int index = 0; index < graphs.graphIris().size(); index++) {
      // An earlier failure for an IRI without an ID would tell that no hidden graph mentions it.
      if (graphIds[index] == TermIds.UNBOUND
          || !writeGraph(snapshot, graphIds[index], readableGraphs, writer, deadline)) {
        throw errorFactory.apply(graphs.describeEmptyGraph(index));
      }
    }
    if (graphs.includesDefaultGraph() && readableGraphs.includesDefaultGraph()) {
      writeGraph(snapshot, IndexOrder.DEFAULT_GRAPH, readableGraphs, writer, deadline);
    }
    writer.flush();
  }

  /** Returns whether the graph has statements. */
  private boolean writeGraph(
      Snapshot snapshot,
      long graphId,
      GraphScope readableGraphs,
      QuadWriter writer,
      Deadline deadline) {
    boolean[] hasStatements = {false};
    outputOrder.orderQuads(
        readableGraphs,
        snapshot,
        deadline,
        consumer ->
            scanner.scanGraphs(
                new long[] {graphId},
                snapshot.getTimestamp(),
                deadline,
                quads -> {
                  snapshot.renewPin();
                  hasStatements[0] |= quads.length > 0;
                  consumer.accept(quads);
                }),
        quads -> writer.writeQuads(quads, _ -> {}));
    return hasStatements[0];
  }
}
