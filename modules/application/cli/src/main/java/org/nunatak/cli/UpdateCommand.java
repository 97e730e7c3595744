package org.nunatak.cli;

import java.io.IOException;
import java.util.UUID;
import java.util.concurrent.Callable;
import org.nunatak.gateway.change.ChangeReport;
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

  @Mixin private DryRunOptions dryRun = new DryRunOptions();

  @Override
  public Integer call() throws IOException {
    CommandOutcome.setSignalHandler(() -> CommandOutcome.Statement.NOT_APPLIED);
    NodeClient.Request request = options.createRequest("/update", "application/sparql-update");
    if (dryRun.isDryRun()) {
      dryRun.printDryRun(request, ChangeReport.class, report -> report);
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
      return ChangeOutput.describeCommit(response, printsCounts, idempotencyKey);
    }
  }
}
