package org.nunatak.cli;

import java.io.IOException;
import org.nunatak.runtime.ProgramVersion;
import org.nunatak.server.monitoring.UpgradeReport;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** Shows and ends a rolling upgrade. */
@Command(description = "Shows or finalizes a rolling upgrade.")
final class UpgradeCommand {
  @Command(name = "status", description = "Shows the cluster version and each node's release.")
  void printStatus(@Mixin EndpointOptions endpoint) throws IOException {
    UpgradeReport report =
        endpoint.createClient().createRequest("GET", "/upgrade").sendForJson(UpgradeReport.class);
    TextTable table = new TextTable("NODE", "RELEASE", "VERSIONS", "REACHABLE", "ID");
    for (UpgradeReport.NodeReport node : report.nodes()) {
      ProgramVersion program = node.program();
      table.addRow(
          node.address(),
          program == null ? "?" : program.release(),
          program == null
              ? "?"
              : program.oldestClusterVersion() + "-" + program.newestClusterVersion(),
          node.reachable() ? "yes" : "no",
          node.id());
    }
    System.out.print(
        "Cluster version %d. %s\n%s"
            .formatted(report.clusterVersion(), describePhase(report), table.formatRows()));
  }

  @Command(
      name = "finalize",
      description = "Activates the new formats once all nodes are upgraded. Cannot be undone.")
  void finalizeUpgrade(@Mixin EndpointOptions endpoint) throws IOException {
    NodeClient.Request request = endpoint.createClient().createRequest("POST", "/upgrade/finalize");
    UpgradeReport.Finalization result =
        WriteRequests.sendWrite(
            () -> request.sendForJson(UpgradeReport.Finalization.class),
            "Check the output of 'nunatak upgrade status'.");
    System.out.println("Cluster version " + result.clusterVersion() + " is active");
  }

  private static String describePhase(UpgradeReport report) {
    String target = "version " + report.targetVersion();
    return switch (report.phase()) {
      case "mixed" -> "Not all nodes are reachable and support " + target + ".";
      case "ready" -> "All nodes support " + target + ": finalize the upgrade, or roll it back.";
      case "finalizing" -> "The finalization of " + target + " is incomplete: repeat it.";
      default -> "No upgrade is in progress.";
    };
  }
}
