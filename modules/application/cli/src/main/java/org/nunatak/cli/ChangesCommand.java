package org.nunatak.cli;

import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Prints the change feed. */
@Command(description = "Prints the commits after a timestamp, in order, as RDF Patch.")
final class ChangesCommand implements Callable<Integer> {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

  @Mixin private EndpointOptions endpoint = new EndpointOptions();
  @Mixin private HistoryOptions filters = new HistoryOptions();

  @Option(
      names = "--after",
      paramLabel = "T",
      required = true,
      description =
          "The last timestamp that is already processed, or a time such as 2027-01-31T09:30:00Z.")
  private volatile String afterTimestamp = "";

  @Option(names = "--follow", description = "Keeps printing new commits.")
  private boolean follows;

  @Option(
      names = "--no-net",
      description = "Also lists adds of present statements and retractions of absent ones.")
  private boolean includesRedundantWrites;

  private boolean isPositionPrinted;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (follows && filters.hasEnd()) {
      throw new CommandException("expected either --follow or --through");
    }
    NodeClient client = endpoint.createClient();
    // Unlike System.out, this stream reports a full disk or a closed pipe.
    OutputStream output = new FileOutputStream(FileDescriptor.out);
    // A signal runs no finally block.
    Runtime.getRuntime().addShutdownHook(new Thread(this::printPosition));
    try {
      copyFirstChanges(client, output);
      while (follows) {
        Thread.sleep(POLL_INTERVAL);
        copyChanges(client, output);
      }
    } finally {
      printPosition();
    }
    return 0;
  }

  /** A position that the node refuses is none to continue from. */
  private void copyFirstChanges(NodeClient client, OutputStream output) throws IOException {
    try {
      copyChanges(client, output);
    } catch (CommandException failure) {
      synchronized (this) {
        isPositionPrinted |= failure.getHttpStatus() / 100 == 4;
      }
      throw failure;
    }
  }

  private synchronized void printPosition() {
    if (!isPositionPrinted) {
      isPositionPrinted = true;
      System.err.println("Complete through timestamp " + afterTimestamp);
    }
  }

  private void copyChanges(NodeClient client, OutputStream output) throws IOException {
    try (NodeClient.Response response =
        filters
            .addParameters(client.createRequest("GET", "/changes"))
            .addParameter("after", afterTimestamp)
            .addParameter("net", includesRedundantWrites ? "false" : null)
            .send()) {
      String lastTimestamp = response.requireSnapshot();
      response.getBody().transferTo(output);
      afterTimestamp = lastTimestamp;
    }
  }
}
