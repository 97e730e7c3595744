package org.nunatak.cli;

import java.io.IOException;
import java.util.UUID;
import java.util.concurrent.Callable;
import org.nunatak.server.http.HttpExchange;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Sends one update. */
@Command(
    description = "Runs a SPARQL update as one atomic transaction and prints its commit timestamp.")
final class UpdateCommand implements Callable<Integer> {
  @Mixin private SparqlOptions options = new SparqlOptions();

  @Option(
      names = "--idempotency-key",
      paramLabel = "KEY",
      description = "Runs with the same key commit at most once (default: a random key).")
  private String idempotencyKey = UUID.randomUUID().toString();

  @Override
  public Integer call() throws IOException {
    NodeClient.Request request =
        options
            .createRequest("/update", "application/sparql-update")
            .setHeader("Idempotency-Key", idempotencyKey);
    String timestamp =
        WriteRequests.sendWrite(
            () -> readTimestamp(request), "Retry with --idempotency-key " + idempotencyKey);
    System.out.println("Committed at " + timestamp);
    return 0;
  }

  private static String readTimestamp(NodeClient.Request request) throws IOException {
    try (NodeClient.Response response = request.send()) {
      String timestamp = response.getHeader(HttpExchange.SNAPSHOT_HEADER);
      if (timestamp == null) {
        throw new IOException("the response has no " + HttpExchange.SNAPSHOT_HEADER + " header");
      }
      return timestamp;
    }
  }
}
