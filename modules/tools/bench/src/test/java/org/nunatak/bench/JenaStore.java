package org.nunatak.bench;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import org.apache.jena.graph.Graph;
import org.apache.jena.query.ARQ;
import org.apache.jena.query.ResultSet;
import org.apache.jena.query.ResultSetFormatter;
import org.apache.jena.riot.Lang;
import org.apache.jena.riot.RDFParser;
import org.apache.jena.sparql.core.DatasetGraphFactory;
import org.apache.jena.sparql.exec.QueryExec;
import org.apache.jena.sparql.exec.UpdateExec;
import org.apache.jena.sparql.graph.GraphFactory;
import org.nunatak.bench.graph.LifeScienceGraph;
import org.nunatak.bench.graph.ReleaseWriter;
import org.nunatak.bench.graph.Shard;

/** The oracle: an in-memory Jena graph whose operations are atomic. */
final class JenaStore {
  final Graph graph = GraphFactory.createDefaultGraph();

  static byte[] generateTriples(LifeScienceGraph source, Shard shard) throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    new ReleaseWriter(source, 4).writeShard(shard, output, count -> {});
    return output.toByteArray();
  }

  void loadLastRelease(LifeScienceGraph source) throws IOException {
    loadTriples(generateTriples(source, Shard.WHOLE));
  }

  synchronized void loadTriples(byte[] triples) {
    RDFParser.source(new ByteArrayInputStream(triples))
        .lang(Lang.NTRIPLES)
        .strict(true)
        .parse(graph);
  }

  synchronized byte[] executeQuery(String text) {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    // Filter placement splits the patterns before they are ordered, which causes cross products.
    try (QueryExec execution =
        QueryExec.graph(graph).query(text).set(ARQ.optFilterPlacement, false).build()) {
      ResultSetFormatter.outputAsJSON(output, ResultSet.adapt(execution.select()));
    }
    return output.toByteArray();
  }

  synchronized void executeUpdate(String text) {
    UpdateExec.dataset(DatasetGraphFactory.wrap(graph)).update(text).execute();
  }
}
