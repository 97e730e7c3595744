package org.nunatak.cli;

import java.io.IOException;
import java.util.Locale;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.nunatak.admin.job.JobReport;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Lists, follows and cancels jobs. */
@Command(description = "Lists the running and the last ended jobs on shared storage.")
final class JobsCommand implements Callable<Integer> {
  @Mixin private EndpointOptions endpoint = new EndpointOptions();

  @Option(
      names = "--wait",
      paramLabel = "ID",
      description = "Waits for this job, and fails if it does.")
  private @Nullable Long awaitedJobId;

  @Option(
      names = "--cancel",
      paramLabel = "ID",
      description = "Ends this job, or stops this archive.")
  private @Nullable Long cancelledJobId;

  @Override
  public Integer call() throws IOException {
    NodeClient client = endpoint.createClient();
    if (cancelledJobId != null) {
      NodeClient.Request request =
          client.createRequest("DELETE", "/jobs").addParameter("id", cancelledJobId);
      printJob(
          WriteRequests.sendWrite(
              () -> request.sendForJson(JobReport.class), "See 'nunatak jobs'."));
    }
    if (awaitedJobId != null) {
      JobOptions.awaitJob(client, awaitedJobId);
    }
    if (cancelledJobId == null && awaitedJobId == null) {
      JobOptions.listJobs(client).forEach(JobsCommand::printJob);
    }
    return 0;
  }

  private static void printJob(JobReport job) {
    String progress = "%d of %d tasks".formatted(job.completedTaskCount(), job.taskCount());
    if (job.result() != null) {
      progress = JobOptions.describeResult(job.kind(), job.result());
    } else if (job.archivedTimestamp() != null) {
      progress =
          "Archived through timestamp "
              + job.archivedTimestamp()
              + (job.archiveLagSeconds() == null ? "" : ", lag " + job.archiveLagSeconds() + " s");
    }
    System.out.printf(
        Locale.ROOT,
        "%d %s %s: %s, started at %s by %s%n  %s%n",
        job.id(),
        job.kind(),
        job.location(),
        job.status(),
        job.startTime(),
        job.user(),
        (progress + ". " + job.problem()).strip());
  }
}
