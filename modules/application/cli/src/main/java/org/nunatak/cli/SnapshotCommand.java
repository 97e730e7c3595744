package org.nunatak.cli;

import java.io.IOException;
import org.jspecify.annotations.Nullable;
import org.nunatak.server.monitoring.SnapshotReport;
import org.nunatak.server.settings.Units;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Manages named snapshots. */
@Command(description = "Creates, lists and drops named snapshots, which stay readable.")
final class SnapshotCommand {
  @Command(name = "create", description = "Keeps a snapshot readable until its name is dropped.")
  void createSnapshot(
      @Mixin EndpointOptions endpoint,
      @Parameters(
              paramLabel = "NAME",
              description = "A letter, followed by up to 63 letters, digits, '.', '_' or '-'.")
          String name,
      @Option(
              names = "--snapshot",
              paramLabel = "T",
              description = "A timestamp, a time or another name (default: the current snapshot).")
          @Nullable String snapshot)
      throws IOException {
    NodeClient.Request request =
        endpoint
            .createClient()
            .createRequest("POST", "/snapshots")
            .addParameter("name", name)
            .addParameter("snapshot", snapshot);
    SnapshotReport report =
        WriteRequests.sendWrite(
            () -> request.sendForJson(SnapshotReport.class),
            "Check the output of 'nunatak snapshot list'.");
    System.out.println("Created " + report.name() + " at snapshot " + report.snapshot());
  }

  @Command(name = "list", description = "Lists the names, and the disk space that each holds.")
  void listSnapshots(@Mixin EndpointOptions endpoint) throws IOException {
    SnapshotReport.Listing listing =
        endpoint
            .createClient()
            .createRequest("GET", "/snapshots")
            .sendForJson(SnapshotReport.Listing.class);
    TextTable table = new TextTable("NAME", "SNAPSHOT", "CREATED", "SIZE");
    for (SnapshotReport report : listing.snapshots()) {
      Long byteCount = report.retainedBytes();
      table.addRow(
          report.name(),
          report.snapshot(),
          report.created(),
          byteCount == null ? "?" : Units.formatSize(byteCount));
    }
    System.out.print(
        listing.snapshots().isEmpty() ? "No named snapshots\n" : table.formatRows().stripLeading());
  }

  @Command(name = "drop", description = "Removes a name and frees its space. Cannot be undone.")
  void dropSnapshot(
      @Mixin EndpointOptions endpoint,
      @Parameters(paramLabel = "NAME", description = "The name to remove.") String name)
      throws IOException {
    NodeClient.Request request =
        endpoint.createClient().createRequest("DELETE", "/snapshots").addParameter("name", name);
    WriteRequests.sendWrite(request, "Check the output of 'nunatak snapshot list'.");
    System.out.println("Dropped " + name);
  }
}
