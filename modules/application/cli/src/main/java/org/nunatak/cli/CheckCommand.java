package org.nunatak.cli;

import java.io.IOException;
import java.util.Locale;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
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
    CheckReport report =
        endpoint
            .createClient()
            .createRequest("POST", "/check")
            .addParameter("snapshot", snapshot)
            .addParameter("replica-timeout", replicaTimeout)
            .sendForJson(CheckReport.class);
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
}
