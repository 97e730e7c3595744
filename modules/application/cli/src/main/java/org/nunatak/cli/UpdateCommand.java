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
    try (NodeClient.Response response = request.send()) {
      System.out.println("Committed at " + response.getHeader(HttpExchange.SNAPSHOT_HEADER));
      return 0;
    } catch (CommandException e) {
      throw e.getHttpStatus() == 504 ? createUnknownOutcomeException(e) : e;
    } catch (IOException e) {
      throw createUnknownOutcomeException(e);
    }
  }

  private CommandException createUnknownOutcomeException(Exception cause) {
    return new CommandException(
        cause.getMessage()
            + "\nThe outcome is unknown. Retry with --idempotency-key "
            + idempotencyKey);
  }
}
