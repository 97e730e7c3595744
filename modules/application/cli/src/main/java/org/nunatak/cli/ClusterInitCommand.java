package org.nunatak.cli;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.nunatak.runtime.Deadline;
import org.nunatak.server.settings.Units;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Asks a node that has no cluster to create one. */
@Command(
    name = "init",
    description = {
      "Creates a new cluster from started, empty nodes. Run it once, as an administrator.",
      "Every node of the endpoint's join list must answer. Refused if one of them knows of a cluster."
    })
final class ClusterInitCommand implements Callable<Integer> {
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(200);

  @Mixin private EndpointOptions endpoint = new EndpointOptions();

  @Option(
      names = "--wait",
      paramLabel = "DURATION",
      defaultValue = "2m",
      converter = Units.DurationConverter.class,
      description = "How long to wait for the nodes to answer (default: ${DEFAULT-VALUE}).")
  private Duration waitDuration = Duration.ZERO;

  @Override
  public Integer call() throws IOException, InterruptedException {
    NodeClient client = endpoint.createClient();
    Deadline deadline = new Deadline(waitDuration);
    CommandOutcome.setSignalHandler(
        () -> CommandOutcome.Statement.createUnknown("Check the output of 'nunatak status'."));
    int reportedStatus = -1;
    boolean hasLostResponse = false;
    while (true) {
      try {
        System.out.print(client.createRequest("POST", "/init").sendForText());
        CommandOutcome.recordChange();
        return 0;
      } catch (IOException | CommandException e) {
        // A node that has just bound its port closes connections, as a proxy before it may.
        hasLostResponse |= e instanceof IOException;
        int status = e instanceof CommandException refusal ? refusal.getHttpStatus() : 0;
        if (status == 409 && hasLostResponse) {
          throw new CommandException(
              e.getMessage() + "\nAn earlier attempt got no response, and may have created it.");
        }
        if ((status != 0 && status != 503) || deadline.hasPassed()) {
          throw e;
        }
        if (status != reportedStatus) {
          reportedStatus = status;
          System.err.println("Waiting: " + e.getMessage());
        }
        Thread.sleep(RETRY_INTERVAL);
      }
    }
  }
}
