package org.nunatak.cli;

import java.io.IOException;
import java.util.function.Function;
import org.nunatak.gateway.change.ChangeReport;
import org.nunatak.server.http.Json;
import picocli.CommandLine.Option;

/** The options with which a write only reports its changes. */
final class DryRunOptions {
  @Option(
      names = "--dry-run",
      description =
          "Prints how many statements it would add and retract in each graph, and commits nothing.")
  private boolean isDryRun;

  @Option(
      names = "--patch",
      description = "With --dry-run, prints the changes themselves, as an RDF Patch.")
  private boolean printsPatch;

  boolean isDryRun() {
    if (printsPatch && !isDryRun) {
      throw new CommandException("--patch needs --dry-run");
    }
    return isDryRun;
  }

  boolean printsPatch() {
    return printsPatch;
  }

  /** Sends {@code request} as a dry run, whose counts have the type {@code responseType}. */
  <T> void printDryRun(
      NodeClient.Request request, Class<T> responseType, Function<T, ChangeReport> getReport)
      throws IOException {
    CommandOutcome.setSignalHandler(() -> CommandOutcome.Statement.NOT_APPLIED);
    request.addParameter("dry-run", true);
    if (printsPatch) {
      ChangeOutput.printPatch(request);
      return;
    }
    try (NodeClient.Response response = request.send()) {
      response.requireMediaType(NodeClient.JSON_MEDIA_TYPE);
      System.out.println(
          ChangeOutput.formatCounts(
              "Dry run at snapshot " + response.requireSnapshot(),
              getReport.apply(Json.MAPPER.readValue(response.getBody(), responseType))));
    }
  }
}
