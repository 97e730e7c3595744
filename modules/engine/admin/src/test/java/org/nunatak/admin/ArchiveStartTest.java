package org.nunatak.admin;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Stopwatch;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.nunatak.admin.job.JobReport;
import org.nunatak.admin.job.JobRequest;
import org.nunatak.admin.job.JobService;
import org.nunatak.gateway.snapshot.Snapshot;
import org.nunatak.protocol.ClusterJob;

/** A backup job and the first backup of an archive use one location concurrently. */
@Timeout(120)
class ArchiveStartTest {
  private final CompletableFuture<Boolean> suspension = new CompletableFuture<>();
  private final CompletableFuture<Boolean> resumption = new CompletableFuture<>();
  @TempDir Path directory;
  private AdminCluster cluster;
  private JobService jobs;
  private String location;
  private Snapshot firstSnapshot;

  @BeforeEach
  void startCluster() {
    cluster = new AdminCluster(directory, 1);
    jobs = cluster.getBackupService().getJobs();
    location = directory.resolve("main").toString();
    cluster.commitText("<urn:s> <urn:p> <urn:first> .", "");
    firstSnapshot = cluster.openSnapshot();
  }

  @AfterEach
  void stopCluster() {
    firstSnapshot.close();
    cluster.close();
  }

  @Test
  void theArchiveFollowsABackupThatPrecedesItsPlan() throws InterruptedException {
    addLaterBackup();
    assertArchivesCommits(startArchive());
  }

  @Test
  void theArchiveFollowsABackupThatTakesItsPlannedNumber() throws InterruptedException {
    suspendNextBackup();
    long jobId = startArchive();
    suspension.join();
    addLaterBackup();
    resumption.complete(true);
    assertArchivesCommits(jobId);
  }

  @Test
  void theArchiveWaitsForABackupOfAnEarlierSnapshot() throws InterruptedException {
    suspendNextBackup();
    long position = firstSnapshot.getTimestamp();
    long backupId = startJob(new JobRequest.Backup(location + "/", position), position);
    suspension.join();
    long archiveId = startArchive(cluster.commitText("<urn:s> <urn:p> <urn:second> .", ""));
    // An archive that does not wait stores its manifest in less than this timeout.
    Stopwatch stopwatch = Stopwatch.createStarted();
    JobStorage.awaitJob(
        jobs,
        archiveId,
        report -> report.archivedTimestamp() != null || stopwatch.elapsed().toSeconds() >= 3);
    resumption.complete(true);
    assertSucceeds(backupId);
    assertArchivesCommits(archiveId);
  }

  /** After its last task, a backup converts its position to a timestamp. */
  private void suspendNextBackup() {
    cluster.timelineListener =
        () -> {
          if (Arrays.toString(Thread.currentThread().getStackTrace()).contains("writeIndexes")
              && suspension.complete(true)) {
            resumption.join();
          }
        };
  }

  private long startArchive() {
    return startArchive(firstSnapshot.getTimestamp());
  }

  private long startArchive(long position) {
    return startJob(
        new JobRequest.Archive(location, position, jobs.getClock().fetchMillis()), position);
  }

  private void addLaterBackup() throws InterruptedException {
    long position = cluster.commitText("<urn:s> <urn:p> <urn:second> .", "");
    assertSucceeds(startJob(new JobRequest.Backup(location, position), position));
  }

  private long startJob(JobRequest request, long position) {
    return jobs.startJob(request, position, "admin", AdminCluster.TIMEOUT).id();
  }

  private void assertSucceeds(long jobId) throws InterruptedException {
    JobReport job = JobStorage.awaitJob(jobs, jobId, _ -> false);
    assertThat(job.status()).as(job.problem()).isEqualTo("succeeded");
  }

  private void assertArchivesCommits(long jobId) throws InterruptedException {
    awaitArchived(jobId, 0);
    long position = cluster.commitText("<urn:s> <urn:p> <urn:third> .", "");
    long timestamp = cluster.getService().getReads().toTimestamp(position);
    awaitArchived(jobId, timestamp);
    JobRequest.Restore restore =
        (JobRequest.Restore)
            cluster.getBackupService().planRestoreToTimestamp(location, OptionalLong.of(timestamp));
    assertThat(restore.backupNumber()).isEqualTo(2);
    assertSucceeds(startJob(new JobRequest.Verify(location), ClusterJob.NO_HOLD));
  }

  private void awaitArchived(long jobId, long timestamp) throws InterruptedException {
    JobReport job =
        JobStorage.awaitJob(
            jobs,
            jobId,
            report ->
                report.archivedTimestamp() != null && report.archivedTimestamp() >= timestamp);
    assertThat(job.status()).as(job.problem()).isEqualTo("running");
  }
}
