package org.nunatak.cli;

import java.io.IOException;
import java.util.Locale;
import java.util.concurrent.Callable;
import org.nunatak.admin.UndoReport;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** Undoes one commit. */
@Command(
    description = "Undoes one retained or archived commit as a new commit, and keeps later ones.")
final class UndoCommand implements Callable<Integer> {
  @Mixin private EndpointOptions endpoint = new EndpointOptions();
  @Mixin private MessageOption message = new MessageOption();

  @Parameters(paramLabel = "T", description = "The timestamp of the commit.")
  private long commitTimestamp;

  @Mixin private DryRunOptions dryRun = new DryRunOptions();

  @Override
  public Integer call() throws IOException {
    NodeClient.Request request =
        message
            .addHeader(endpoint.createClient().createRequest("POST", "/undo"))
            .addParameter("commit", commitTimestamp);
    if (dryRun.isDryRun()) {
      dryRun.printDryRun(request, UndoReport.class, UndoReport::toChangeReport);
      return 0;
    }
    UndoReport report =
        WriteRequests.sendWrite(
            () -> request.sendForJson(UndoReport.class),
            "Repeat the command: a commit is undone at most once.");
    System.out.printf(
        Locale.ROOT,
        "Undid commit %d: added %,d and retracted %,d statements at snapshot %d%s%n",
        commitTimestamp,
        report.addedCount(),
        report.retractedCount(),
        report.timestamp(),
        ChangeOutput.formatGraphs(report.toChangeReport()));
    return 0;
  }
}
