package org.nunatak.cli;

import java.io.IOException;
import java.util.UUID;
import java.util.concurrent.Callable;
import org.nunatak.server.http.Json;
import org.nunatak.server.protocol.SparqlRoutes;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Sends one update. */
@Command(
    description = "Runs a SPARQL update as one atomic transaction and prints its commit timestamp.")
final class UpdateCommand implements Callable<Integer> {
  @Mixin private SparqlOptions options = new SparqlOptions();
  @Mixin private MessageOption message = new MessageOption();

  @Option(
      names = "--idempotency-key",
      paramLabel = "KEY",
      description = "Runs with the same key commit at most once (default: a random key).")
  private String idempotencyKey = UUID.randomUUID().toString();

  @Option(
      names = "--counts",
      description = "Also prints how many statements it added and retracted.")
  private boolean printsCounts;

  @Option(
      names = "--dry-run",
      description = "Prints how many statements it would add and retract, and commits nothing.")
  private boolean isDryRun;

  @Override
  public Integer call() throws IOException {
    CommandOutcome.setSignalHandler(() -> CommandOutcome.Statement.NOT_APPLIED);
    NodeClient.Request request = options.createRequest("/update", "application/sparql-update");
    if (isDryRun) {
      System.out.println(readReport(request.addParameter("dry-run", true)));
      return 0;
    }
    message
        .addHeader(request)
        .addParameter("counts", printsCounts ? true : null)
        .setHeader("Idempotency-Key", idempotencyKey);
    System.out.println(
        WriteRequests.sendWrite(
            () -> readReport(request), "Retry with --idempotency-key " + idempotencyKey));
    return 0;
  }

  private String readReport(NodeClient.Request request) throws IOException {
    try (NodeClient.Response response = request.send()) {
      String timestamp = response.requireSnapshot();
      String outcome = (isDryRun ? "Dry run at snapshot " : "Committed at ") + timestamp;
      if (!isDryRun && !printsCounts) {
        return outcome;
      }
      if (!isDryRun && response.getHeader("Content-Type") == null) {
        return outcome + "; for the counts, repeat it with --idempotency-key " + idempotencyKey;
      }
      response.requireMediaType(NodeClient.JSON_MEDIA_TYPE);
      SparqlRoutes.UpdateCounts counts =
          Json.MAPPER.readValue(response.getBody(), SparqlRoutes.UpdateCounts.class);
      return outcome + ": " + counts.added() + " added, " + counts.retracted() + " retracted";
    }
  }
}
