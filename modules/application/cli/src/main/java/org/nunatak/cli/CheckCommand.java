package org.nunatak.cli;

import java.io.IOException;
import java.util.Locale;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.nunatak.admin.CheckProgress;
import org.nunatak.admin.CheckReport;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Verifies the consistency of a cluster. */
@Command(
    description =
        "Verifies at one snapshot that index orders agree, replicas agree, and terms and IDs map one to one.")
final class CheckCommand implements Callable<Integer> {
  @Mixin private EndpointOptions endpoint = new EndpointOptions();

  @Option(
      names = "--snapshot",
      paramLabel = "T",
      description = "The name, timestamp or time to check (default: the current one).")
  private @Nullable String snapshot;

  @Option(
      names = "--replica-timeout",
      paramLabel = "SECONDS",
      description = "How long a failing replica is retried before it is reported (default: 30).")
  private @Nullable String replicaTimeout;

  @Override
  public Integer call() throws IOException {
    NodeClient client = endpoint.createClient();
    CheckReport report;
    try (ProgressLine progress = new ProgressLine()) {
      progress.startPolling(() -> describeProgress(client));
      report =
          client
              .createRequest("POST", "/check")
              .addParameter("snapshot", snapshot)
              .addParameter("replica-timeout", replicaTimeout)
              .sendForJson(CheckReport.class);
    }
    if (!report.problems().isEmpty()) {
      throw new CommandException(
          "the check of snapshot %d failed:\n  %s"
              .formatted(report.snapshot(), String.join("\n  ", report.problems())));
    }
    System.out.printf(
        Locale.ROOT,
        "OK: snapshot %d has %,d statements and %,d stored terms in %d ranges%n",
        report.snapshot(),
        report.statementCount(),
        report.termCount(),
        report.rangeCount());
    return 0;
  }

  private static String describeProgress(NodeClient client) {
    try {
      CheckProgress[] checks =
          client.createRequest("GET", "/check").sendForJson(CheckProgress[].class);
      if (checks.length == 0) {
        return "";
      }
      CheckProgress check = checks[checks.length - 1];
      return String.format(
          Locale.ROOT,
          "%d of %d ranges, %,d rows, %,d terms%s",
          check.completedTaskCount(),
          check.taskCount(),
          check.rowCount(),
          check.termCount(),
          check.awaitedNode().isEmpty() ? "" : "; waiting for " + check.awaitedNode());
    } catch (IOException | CommandException _) {
      // The check's own request reports a failure, and an earlier release lacks the route.
      return "";
    }
  }
}
