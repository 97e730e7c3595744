package org.nunatak.cli;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.nunatak.server.settings.Units;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Starts the archive. */
@Command(
    description =
        "Adds a backup to a shared location, and from then on archives every change there, for restore --to.")
final class ArchiveCommand implements Callable<Integer> {
  @Mixin private EndpointOptions endpoint = new EndpointOptions();
  @Mixin private JobOptions job = new JobOptions();

  @Parameters(paramLabel = "LOCATION", description = "Within the backup-roots of the nodes.")
  private String location = "";

  @Option(
      names = "--outage-timeout",
      paramLabel = "DURATION",
      converter = Units.DurationConverter.class,
      description =
          "How long the nodes keep old versions for an unreachable archive, before it fails (default: 6h).")
  private @Nullable Duration outageTimeout;

  @Override
  public Integer call() throws IOException {
    NodeClient client = endpoint.createClient();
    job.runJob(
        client,
        JobOptions.createRequest(client, "archive", location)
            .addParameter(
                "outage-timeout", outageTimeout == null ? null : outageTimeout.toSeconds()));
    return 0;
  }
}
