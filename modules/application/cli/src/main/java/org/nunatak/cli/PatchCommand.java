package org.nunatak.cli;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.UUID;
import java.util.concurrent.Callable;
import org.nunatak.gateway.change.ChangeReport;
import org.nunatak.load.parse.PatchParser;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Sends an RDF Patch. */
@Command(description = "Applies an RDF Patch, such as the output of changes, as one atomic commit.")
final class PatchCommand implements Callable<Integer> {
  @Mixin private EndpointOptions endpoint = new EndpointOptions();
  @Mixin private MessageOption message = new MessageOption();

  @Parameters(paramLabel = "FILE", description = "The patch; - is standard input.")
  private Path file = Path.of("");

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
    try (InputStream input = PipedInput.openFile(file)) {
      NodeClient.Request request =
          message
              .addHeader(endpoint.createClient().createRequest("POST", "/patch"))
              .setHeader("Idempotency-Key", idempotencyKey);
      if (dryRun.isDryRun()) {
        dryRun.printDryRun(
            request.setBody(PatchParser.MEDIA_TYPE, input::transferTo),
            ChangeReport.class,
            report -> report);
        return 0;
      }
      request.addParameter("counts", printsCounts ? true : null);
      String report =
          WriteRequests.sendStreamedWrite(
              endGuard -> sendPatch(request, input, endGuard),
              "Retry with --idempotency-key " + idempotencyKey);
      System.out.println(report);
    }
    return 0;
  }

  private String sendPatch(NodeClient.Request request, InputStream input, Runnable endGuard)
      throws IOException {
    request.setBody(
        PatchParser.MEDIA_TYPE,
        output -> {
          input.transferTo(output);
          endGuard.run();
        });
    try (NodeClient.Response response = request.send()) {
      return ChangeOutput.describeCommit(response, printsCounts, idempotencyKey);
    }
  }
}
