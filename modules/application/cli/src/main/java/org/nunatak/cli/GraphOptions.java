package org.nunatak.cli;

import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Option;

/** Restricts a command to some graphs. */
final class GraphOptions {
  @Option(
      names = "--graph",
      paramLabel = "IRI",
      description = "Only this named graph; may be repeated.")
  private List<String> graphIris = new ArrayList<>();

  @Option(names = "--default-graph", description = "Only the default graph and any --graph.")
  private boolean includesDefaultGraph;

  boolean isEmpty() {
    return graphIris.isEmpty() && !includesDefaultGraph;
  }

  NodeClient.Request addParameters(NodeClient.Request request) {
    graphIris.forEach(iri -> request.addParameter("graph", iri));
    return request.addParameter("default", includesDefaultGraph ? "true" : null);
  }
}
