package org.nunatak.cli;

import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nunatak.server.ShapeListing;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Manages the SHACL shapes that writes must satisfy. */
@Command(description = "Lists, binds and unbinds the SHACL shapes that writes must satisfy.")
final class ShapesCommand {
  static final String GRAPH_DESCRIPTION =
      "A data graph: an IRI, PREFIX*, default, or * for all graphs. Repeatable.";
  static final String REFERENCE_DESCRIPTION =
      "A graph that the shapes read besides each data graph: an IRI, or default. Repeatable.";

  private static final String PATH = "/shapes";
  private static final String ADVICE = "Check the output of 'nunatak shapes list'.";

  @Command(name = "list", description = "Shows the data graphs of each bound shapes graph.")
  void listBindings(@Mixin EndpointOptions endpoint) throws IOException {
    TextTable table = new TextTable("SHAPES", "GRAPHS", "MODIFIED SINCE BINDING", "REFERENCES");
    for (ShapeListing.Binding binding :
        endpoint
            .createClient()
            .createRequest("GET", PATH)
            .sendForJson(ShapeListing.class)
            .bindings()) {
      table.addRow(
          binding.shapes(),
          String.join(" ", binding.graphs()),
          binding.modified() ? "yes" : "no",
          String.join(" ", binding.references()));
    }
    System.out.print(table.formatRows());
  }

  @Command(
      name = "bind",
      description =
          "Validates the data graphs, and then enforces the current contents of a shapes graph on them. Replaces its earlier binding.")
  void bindShapes(
      @Mixin EndpointOptions endpoint,
      @Parameters(paramLabel = "SHAPES", description = "The IRI of the shapes graph.")
          String shapesIri,
      @Option(
              names = "--graph",
              paramLabel = "GRAPHS",
              required = true,
              description = GRAPH_DESCRIPTION)
          List<String> graphs,
      @Option(names = "--reference", paramLabel = "GRAPH", description = REFERENCE_DESCRIPTION)
          @Nullable List<String> references,
      @Option(
              names = "--skip-validation",
              description = "Accepts the stored data as it is, and validates only later writes.")
          boolean skipsValidation)
      throws IOException {
    NodeClient.Request request =
        endpoint
            .createClient()
            .createRequest("PUT", PATH)
            .addParameter("shapes", shapesIri)
            .addParameter("skip-validation", skipsValidation);
    graphs.forEach(graph -> request.addParameter("graph", graph));
    if (references != null) {
      references.forEach(graph -> request.addParameter("reference", graph));
    }
    WriteRequests.sendWrite(request, ADVICE);
    System.out.println("Bound " + shapesIri + " to " + String.join(" ", graphs));
  }

  @Command(name = "unbind", description = "Stops enforcing a shapes graph.")
  void unbindShapes(
      @Mixin EndpointOptions endpoint,
      @Parameters(paramLabel = "SHAPES", description = "The IRI of the shapes graph.")
          String shapesIri)
      throws IOException {
    WriteRequests.sendWrite(
        endpoint.createClient().createRequest("DELETE", PATH).addParameter("shapes", shapesIri),
        ADVICE);
    System.out.println("Unbound " + shapesIri);
  }
}
