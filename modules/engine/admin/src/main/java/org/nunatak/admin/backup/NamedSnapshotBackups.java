package org.nunatak.admin.backup;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import org.nunatak.admin.AdminReads;
import org.nunatak.admin.job.JobReport;
import org.nunatak.admin.job.JobRequest;
import org.nunatak.admin.job.JobService;
import org.nunatak.admin.job.JobState;
import org.nunatak.admin.job.RunningJob;
import org.nunatak.gateway.snapshot.Snapshot;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.StoreException;

/**
 * Keeps the names of an archive restorable. A replay cannot produce a snapshot that precedes the
 * archive, so a backup must hold one that gets a name later. Methods block.
 */
record NamedSnapshotBackups(RunningJob archiveJob, JobService jobs, AdminReads reads) {
  /**
   * Returns once a backup holds the snapshot of each of {@code names} that has not been dropped.
   */
  void storeSnapshots(BackupChain chain, List<SnapshotName> names) {
    while (!names.isEmpty() && !listAbsentNames(chain, names).isEmpty()) {
      Optional<JobReport> runningBackup =
          jobs.listJobs().stream()
              .filter(job ->
                  job.kind().equals("backup")
                      && job.location().equals(getLocation())
                      && isRunning(job))
              .findFirst();
      if (runningBackup.isPresent()) {
        var _ = awaitEnd(runningBackup.get());
        continue;
      }
      JobReport backup = awaitEnd(startBackup());
      List<SnapshotName> absentNames = listAbsentNames(chain, names);
      if (!absentNames.isEmpty()) {
        // A failed backup has exhausted its retries. The archive's next attempt replaces any other.
        throw new StoreException(
            backup.status().equals("failed")
                ? StoreException.Code.INVALID_INPUT
                : StoreException.Code.UNAVAILABLE,
            "the name '%s' has a snapshot before the archive, and the status of job %d, which was to back it up, is '%s'. %s"
                .formatted(
                    absentNames.getFirst().name(), backup.id(), backup.status(), backup.problem())
                .strip());
      }
    }
  }

  private List<SnapshotName> listAbsentNames(BackupChain chain, List<SnapshotName> names) {
    Set<Long> storedTimestamps = chain.getBackupNumbersByTimestamp().keySet();
    Set<SnapshotName> currentNames =
        Set.copyOf(
            new ClusterCatalog(reads.getGateway(), Deadline.createUnlimited())
                .listNames(Long.MAX_VALUE));
    return names.stream()
        .filter(name -> currentNames.contains(name) && !storedTimestamps.contains(name.timestamp()))
        .toList();
  }

  private JobReport startBackup() {
    JobState state = archiveJob.getState();
    try (Snapshot snapshot = reads.openSnapshot(OptionalLong.empty())) {
      return jobs.startJob(
          new JobRequest.Backup(getLocation(), snapshot.getTimestamp()),
          snapshot.getTimestamp(),
          state.start().user(),
          Duration.ofMillis(state.outageTimeoutMillis()));
    } catch (StoreException failure) {
      // Another backup has started meanwhile.
      throw failure.getCode() == StoreException.Code.CONFLICT
          ? new StoreException(
              StoreException.Code.UNAVAILABLE, String.valueOf(failure.getMessage()))
          : failure;
    }
  }

  private JobReport awaitEnd(JobReport started) {
    archiveJob.awaitOtherJob(started.id());
    return jobs.listJobs().stream()
        .filter(job -> job.id() == started.id())
        .findFirst()
        .orElse(started);
  }

  private static boolean isRunning(JobReport job) {
    return job.status().equals("running");
  }

  private String getLocation() {
    return archiveJob.getState().request().location();
  }
}
