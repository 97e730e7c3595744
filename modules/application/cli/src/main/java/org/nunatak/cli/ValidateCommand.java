package org.nunatak.cli;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.nunatak.server.http.HttpExchange;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Validates stored data against SHACL shapes. */
@Command(
    description =
        "Prints the SHACL validation report of stored data in Turtle, and fails unless the data conforms.")
final class ValidateCommand implements Callable<Integer> {
  @Mixin private EndpointOptions endpoint = new EndpointOptions();

  @Option(
      names = "--shapes",
      paramLabel = "IRI",
      description = "The shapes graph; needs --graph (default: all bindings).")
  private @Nullable String shapesIri;

  @Option(names = "--graph", paramLabel = "GRAPHS", description = ShapesCommand.GRAPH_DESCRIPTION)
  private List<String> graphs = new ArrayList<>();

  @Option(
      names = "--reference",
      paramLabel = "GRAPH",
      description = ShapesCommand.REFERENCE_DESCRIPTION)
  private List<String> references = new ArrayList<>();

  @Option(
      names = "--snapshot",
      paramLabel = "T",
      description = "The name, timestamp or time to validate (default: the current one).")
  private @Nullable String snapshot;

  @Option(
      names = "--limit",
      paramLabel = "N",
      description = "Stops after this many results (default: 1000).")
  private @Nullable Integer resultLimit;

  @Override
  public Integer call() throws IOException {
    NodeClient.Request request =
        endpoint
            .createClient()
            .createRequest("POST", "/validate")
            .addParameter("shapes", shapesIri)
            .addParameter("snapshot", snapshot)
            .addParameter("limit", resultLimit);
    graphs.forEach(graph -> request.addParameter("graph", graph));
    references.forEach(graph -> request.addParameter("reference", graph));
    try (NodeClient.Response response = request.send()) {
      response.getBody().transferTo(System.out);
      String resultCount = response.getHeader(HttpExchange.RESULT_COUNT_HEADER);
      if (!"0".equals(resultCount)) {
        throw new CommandException(
            "the data does not conform; the report has " + resultCount + " result(s)");
      }
    }
    return 0;
  }
}
