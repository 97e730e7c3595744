package org.nunatak.cli;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import java.util.concurrent.Callable;
import org.nunatak.load.parse.PatchParser;
import org.nunatak.server.http.HttpExchange;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Sends an RDF Patch. */
@Command(description = "Applies an RDF Patch, such as the output of changes, as one atomic commit.")
final class PatchCommand implements Callable<Integer> {
  @Mixin private EndpointOptions endpoint = new EndpointOptions();

  @Parameters(paramLabel = "FILE", description = "The patch; - is standard input.")
  private Path file = Path.of("");

  @Option(
      names = "--idempotency-key",
      paramLabel = "KEY",
      description = "Runs with the same key commit at most once (default: a random key).")
  private String idempotencyKey = UUID.randomUUID().toString();

  @Override
  public Integer call() throws IOException {
    try (InputStream input = file.toString().equals("-") ? System.in : Files.newInputStream(file)) {
      NodeClient.Request request =
          endpoint
              .createClient()
              .createRequest("POST", "/patch")
              .setHeader("Idempotency-Key", idempotencyKey)
              .setBody(PatchParser.MEDIA_TYPE, input::transferTo);
      System.out.println(
          WriteRequests.sendWrite(
              () -> readReport(request), "Retry with --idempotency-key " + idempotencyKey));
    }
    return 0;
  }

  private static String readReport(NodeClient.Request request) throws IOException {
    try (NodeClient.Response response = request.send()) {
      String timestamp = response.getHeader(HttpExchange.SNAPSHOT_HEADER);
      if (timestamp == null) {
        throw new IOException("the response has no " + HttpExchange.SNAPSHOT_HEADER + " header");
      }
      return "Committed at " + timestamp;
    }
  }
}
