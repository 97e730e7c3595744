package org.nunatak.cli;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.nunatak.admin.job.JobReport;
import org.nunatak.admin.job.JobResult;
import org.nunatak.admin.storage.StorageRoots;
import org.nunatak.server.settings.Units;
import picocli.CommandLine.Option;

/** Has the nodes run a command as a job on shared storage. */
final class JobOptions {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  @Option(
      names = "--shared",
      description =
          "All nodes access the location themselves, within their backup-roots. Implied by s3://.")
  private boolean isSharedDirectory;

  @Option(
      names = "--detach",
      description = "With a shared location, returns once the job has started.")
  private boolean detaches;

  boolean isShared(String location) {
    boolean isShared = isSharedDirectory || location.startsWith(StorageRoots.S3_SCHEME);
    if (detaches && !isShared) {
      throw new CommandException("--detach needs a shared location; add --shared");
    }
    return isShared;
  }

  static NodeClient.Request createRequest(NodeClient client, String kind, String location) {
    return client.createRequest("POST", "/jobs/" + kind).addParameter("location", location);
  }

  static List<JobReport> listJobs(NodeClient client) throws IOException {
    return List.of(client.createRequest("GET", "/jobs").sendForJson(JobReport[].class));
  }

  boolean detaches() {
    return detaches;
  }

  void runJob(NodeClient client, NodeClient.Request request) {
    runJob(client, request, /* printsResult= */ true);
  }

  /** Returns null if the job is still running. */
  @Nullable JobResult runJob(NodeClient client, NodeClient.Request request, boolean printsResult) {
    JobReport job =
        WriteRequests.sendWrite(() -> request.sendForJson(JobReport.class), "See 'nunatak jobs'.");
    (detaches ? System.out : System.err).println("Started job " + job.id());
    return detaches ? null : awaitJob(client, job.id(), printsResult);
  }

  /** Waits until the job has ended, or an archive has its backup, and prints the outcome. */
  static void awaitJob(NodeClient client, long jobId) {
    awaitJob(client, jobId, /* printsResult= */ true);
  }

  /** Waits until {@code isReady} holds or the job has ended, and throws if it has failed. */
  static JobReport awaitProgress(NodeClient client, long jobId, Predicate<JobReport> isReady) {
    CommandOutcome.setSignalHandler(() ->
        new CommandOutcome.Statement(
            "Job %1$d is not cancelled. See 'nunatak jobs --wait %1$d' or '--cancel %1$d'."
                .formatted(jobId),
            false));
    JobReport job = fetchJob(client, jobId);
    try (ProgressLine progress = new ProgressLine()) {
      for (String problem = "";
          job.status().equals("running") && !isReady.test(job);
          job = fetchJob(client, jobId)) {
        if (!job.problem().isEmpty() && !job.problem().equals(problem)) {
          problem = job.problem();
          progress.showText("");
          System.err.println("Retrying: " + problem);
        }
        progress.showText("%d of %d tasks".formatted(job.completedTaskCount(), job.taskCount()));
        Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
      }
    }
    if (job.result() == null && !job.status().equals("running")) {
      throw new CommandException(
          job.problem().isEmpty()
              ? "job %d was cancelled".formatted(jobId)
              : "job %d failed: %s".formatted(jobId, job.problem()));
    }
    return job;
  }

  private static @Nullable JobResult awaitJob(NodeClient client, long jobId, boolean printsResult) {
    JobReport job = awaitProgress(client, jobId, report -> report.archivedTimestamp() != null);
    JobResult result = job.result();
    if (result == null) {
      System.out.println(
          "Archiving to " + job.location() + " from snapshot " + job.archivedTimestamp());
    } else if (printsResult) {
      System.out.println(describeResult(job.kind(), result));
    }
    return result;
  }

  static String describeResult(String kind, JobResult result) {
    String format =
        switch (kind) {
          case "backup" -> "Backup %1$d: snapshot %2$d, %4$s";
          case "verify" -> "Verified the backups up to %1$d";
          case "export" -> "Exported %3$,d statements, %4$s, of snapshot %2$d";
          case "standby" -> "Promoted with snapshot %2$d of the primary";
          case "load" ->
              result.heldLoadId() != 0
                  ? "Held %3$,d statements as load %5$d"
                  : "Loaded %3$,d statements at snapshot %2$d";
          default -> "Restored %3$,d statements from backup %1$d, at timestamp %2$d";
        };
    return String.format(
        Locale.ROOT,
        format,
        result.backupNumber(),
        result.timestamp(),
        result.statementCount(),
        Units.formatSize(result.byteCount()),
        result.heldLoadId());
  }

  /** A node answers 503 during an election, and while it is cut off or behind. */
  private static List<JobReport> listJobsWithRetry(NodeClient client) throws IOException {
    Stopwatch stopwatch = Stopwatch.createStarted();
    while (true) {
      try {
        return listJobs(client);
      } catch (CommandException failure) {
        if (failure.getHttpStatus() != HttpURLConnection.HTTP_UNAVAILABLE
            || stopwatch.elapsed().compareTo(client.getStallTimeout()) > 0) {
          throw failure;
        }
        Uninterruptibles.sleepUninterruptibly(
            Objects.requireNonNullElse(failure.getRetryDelay(), POLL_INTERVAL));
      }
    }
  }

  private static JobReport fetchJob(NodeClient client, long jobId) {
    List<JobReport> jobs;
    try {
      jobs = listJobsWithRetry(client);
    } catch (IOException | CommandException failure) {
      throw new CommandException(
          "%s\nThe job does not depend on this node. Follow it with 'nunatak jobs --wait %d' on any node."
              .formatted(failure.getMessage(), jobId));
    }
    return jobs.stream()
        .filter(job -> job.id() == jobId)
        .findAny()
        .orElseThrow(() -> new CommandException("there is no job " + jobId));
  }
}
