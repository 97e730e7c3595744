package org.nunatak.cli;

import java.io.IOException;
import java.util.Locale;
import java.util.concurrent.Callable;
import org.nunatak.admin.UndoReport;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Undoes the commits after a snapshot. */
@Command(description = "Returns graphs, or the store, to a retained snapshot as a new commit.")
final class RevertCommand implements Callable<Integer> {
  @Mixin private EndpointOptions endpoint = new EndpointOptions();
  @Mixin private MessageOption message = new MessageOption();
  @Mixin private GraphOptions graphs = new GraphOptions();

  @Option(
      names = "--to",
      paramLabel = "T",
      required = true,
      description =
          "The snapshot to return to: a name, a timestamp, or a time such as 2027-01-31T09:30:00Z.")
  private String targetSnapshot = "";

  @Option(names = "--all", description = "All graphs.")
  private boolean includesAllGraphs;

  @Mixin private DryRunOptions dryRun = new DryRunOptions();

  @Override
  public Integer call() throws IOException {
    if (includesAllGraphs != graphs.isEmpty()) {
      throw new CommandException("expected either --all, or --graph or --default-graph");
    }
    NodeClient.Request request =
        graphs
            .addParameters(
                message.addHeader(endpoint.createClient().createRequest("POST", "/revert")))
            .addParameter("to", targetSnapshot)
            .addParameter("all", includesAllGraphs ? "true" : null);
    if (dryRun.isDryRun()) {
      dryRun.printDryRun(request, UndoReport.class, UndoReport::toChangeReport);
      return 0;
    }
    UndoReport report =
        WriteRequests.sendWrite(
            () -> request.sendForJson(UndoReport.class),
            "Check the data, or the output of the changes command, before you revert again.");
    System.out.printf(
        Locale.ROOT,
        "Reverted to snapshot %s: added %,d and retracted %,d statements at snapshot %d%s%n",
        targetSnapshot,
        report.addedCount(),
        report.retractedCount(),
        report.timestamp(),
        ChangeOutput.formatGraphs(report.toChangeReport()));
    return 0;
  }
}
