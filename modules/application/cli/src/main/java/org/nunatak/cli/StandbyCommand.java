package org.nunatak.cli;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.nunatak.admin.backup.StandbyReport;
import org.nunatak.admin.backup.StandbyService;
import org.nunatak.admin.job.JobReport;
import org.nunatak.server.StandbyRoutes;
import org.nunatak.server.monitoring.StatusReport;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Creates and promotes a standby. */
@Command(description = "Keeps a second cluster up to date from an archive, and promotes it.")
final class StandbyCommand {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);
  private static final String STATUS_ADVICE = "See 'nunatak status'.";
  private static final String STOPPED_ADVICE =
      "The primary may have stopped its writes. Repeat the switchover, or run 'nunatak standby promote' on the primary to resume them.";

  @Command(
      name = "follow",
      description =
          "Makes a new cluster a read-only standby of an archive, and returns once it follows.")
  void followArchive(
      @Mixin EndpointOptions endpoint,
      @Parameters(paramLabel = "LOCATION", description = "That of the primary's archive.")
          String location)
      throws IOException {
    NodeClient client = endpoint.createClient();
    NodeClient.Request request =
        client.createRequest("POST", "/standby/follow").addParameter("location", location);
    JobReport job =
        WriteRequests.sendWrite(() -> request.sendForJson(JobReport.class), STATUS_ADVICE);
    System.err.println("Started job " + job.id());
    JobOptions.awaitProgress(
        client, job.id(), _ -> fetchReport(client).map(StandbyReport::snapshot).isPresent());
    System.out.print(formatStatus(awaitReport(client, _ -> true)));
  }

  @Command(
      name = "promote",
      description =
          "Fences the primary through the archive, applies the rest of that, and takes writes.")
  void promoteStandby(
      @Mixin EndpointOptions endpoint,
      @Option(
              names = "--force",
              description =
                  "Keeps the current snapshot, for when the archive is unreachable or damaged.")
          boolean isForced)
      throws IOException {
    promoteCluster(endpoint.createClient(), isForced);
  }

  @Command(
      name = "switchover",
      description =
          "Stops the writes of the primary, and promotes this standby with all its commits.")
  void switchOver(
      @Mixin EndpointOptions endpoint,
      @Option(
              names = "--primary",
              paramLabel = "URL",
              required = true,
              description = "Any node of the primary.")
          String primaryUrl,
      @Option(
              names = "--primary-token-file",
              paramLabel = "FILE",
              description = "The access token of the primary (default: that of the standby).")
          @Nullable Path tokenFile)
      throws IOException {
    NodeClient client = endpoint.createClient();
    StandbyReport standby =
        client.createRequest("GET", "/status").sendForJson(StatusReport.class).standby();
    if (standby == null
        || standby.lagSeconds() == null
        || !standby.isFollowing()
        || !standby.problem().isEmpty()) {
      throw new CommandException(
          "--endpoint is no standby that follows its archive; see 'nunatak status'");
    }
    NodeClient.Request request =
        endpoint
            .createClient(primaryUrl, tokenFile)
            .createRequest("POST", "/standby/stop")
            .addParameter("cluster", standby.primaryClusterId())
            .addParameter("archive", standby.archiveId());
    long timestamp =
        WriteRequests.sendWrite(() -> request.sendForJson(StandbyRoutes.Stop.class), STOPPED_ADVICE)
            .archivedTimestamp();
    System.err.println("The primary has stopped its writes, and archived snapshot " + timestamp);
    CommandOutcome.setSignalHandler(() -> new CommandOutcome.Statement(STOPPED_ADVICE, false));
    try {
      // The standby may see the storage later than the primary does.
      awaitReport(client, report -> report.snapshot() != null && report.snapshot() >= timestamp);
      promoteCluster(client, /* isForced= */ false);
    } catch (CommandException | IOException failure) {
      throw new CommandException(failure.getMessage() + "\n" + STOPPED_ADVICE);
    }
  }

  private static void promoteCluster(NodeClient client, boolean isForced) throws IOException {
    NodeClient.Request request =
        client
            .createRequest("POST", "/standby/promote")
            .addParameter("force", isForced ? true : null);
    StandbyService.Promotion promotion =
        WriteRequests.sendWrite(
            () -> request.sendForJson(StandbyService.Promotion.class), "Repeat the command.");
    CommandOutcome.setSignalHandler(
        () -> new CommandOutcome.Statement("The promotion continues. " + STATUS_ADVICE, false));
    StandbyReport report = awaitReport(client, state -> state.mode().equals("primary"));
    if (report == null) {
      System.out.println("The cluster takes writes again");
      return;
    }
    System.out.println(
        "Promoted with the primary's snapshot %d of %s"
                .formatted(report.snapshot(), report.snapshotTime())
            + (report.lastCommit() == null
                ? ""
                : "; its last commit is %d of %s"
                    .formatted(
                        report.lastCommit(),
                        Objects.requireNonNullElse(report.lastCommitTime(), "an unknown time"))));
    if (isForced && !promotion.isFenced()) {
      System.err.println(
          "nunatak: the archive is not sealed, so the old primary may go on taking writes; stop it");
    }
    System.err.println("This cluster has no archive yet; start one in a new location.");
  }

  /** Polls until {@code isReached} holds, or the cluster has no report. */
  private static @Nullable StandbyReport awaitReport(
      NodeClient client, Predicate<StandbyReport> isReached) {
    for (String problem = ""; ; Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL)) {
      StandbyReport report = fetchReport(client).orElse(null);
      if (report == null || isReached.test(report)) {
        return report;
      }
      if (!report.isFollowing()) {
        throw new CommandException(("the standby's job has ended. " + report.problem()).strip());
      }
      if (!report.problem().isEmpty() && !report.problem().equals(problem)) {
        problem = report.problem();
        System.err.println("Retrying: " + problem);
      }
    }
  }

  /** A node without a leader reports the last state that it has applied, so that is not used. */
  private static Optional<StandbyReport> fetchReport(NodeClient client) {
    for (Stopwatch stopwatch = Stopwatch.createStarted();
        ;
        Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL)) {
      String problem = "the node reaches no leader";
      try {
        StatusReport status =
            client.createRequest("GET", "/status").sendForJson(StatusReport.class);
        if (status.leader() != null) {
          return Optional.ofNullable(status.standby());
        }
      } catch (IOException | CommandException failure) {
        problem = String.valueOf(failure.getMessage());
      }
      if (stopwatch.elapsed().compareTo(client.getStallTimeout()) > 0) {
        throw new CommandException(
            problem + "\nThe cluster continues without this command. " + STATUS_ADVICE);
      }
    }
  }

  /** Returns the line of {@code status}, or nothing for a primary. */
  static String formatStatus(@Nullable StandbyReport report) {
    if (report == null) {
      return "";
    }
    return switch (report.mode()) {
      case "primary" -> "";
      case "stopped" -> "Writes are stopped for a switchover\n";
      case "fenced" -> "Writes are refused, because the standby has been promoted\n";
      default ->
          (report.lagSeconds() == null
                  ? "Standby without a snapshot"
                  : String.format(
                      Locale.ROOT,
                      "Standby at the primary's snapshot %d of %s; lag %.1f s",
                      report.snapshot(),
                      report.snapshotTime(),
                      report.lagSeconds()))
              + (report.isFollowing() ? "" : "; not following")
              + (report.problem().isEmpty() ? "" : ": " + report.problem())
              + "\n";
    };
  }
}
