package org.nunatak.admin;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Random;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.nunatak.admin.job.JobReport;
import org.nunatak.admin.job.JobRequest;
import org.nunatak.admin.job.JobService;
import org.nunatak.gateway.snapshot.Snapshot;
import org.nunatak.protocol.ClusterJob;
import org.nunatak.runtime.FileDisk;
import org.nunatak.runtime.StoreException;

/**
 * Runs each kind of job under random faults, and restores or reads back what succeeded. The seed
 * selects the jobs, the faults and their delays, but not the schedule of the threads.
 */
@Timeout(600)
class JobFaultTest {
  private static final int NODE_COUNT = 3;
  private static final int ROUND_COUNT = 3;
  private static final int SUBJECTS_PER_ROUND = 500;
  private static final Duration OUTAGE_TIMEOUT = Duration.ofMinutes(5);

  private enum Fault {
    UNMOUNT,
    KILL,
    SHUTDOWN,
    CANCELLATION
  }

  @TempDir Path directory;
  private Random random;
  private boolean isOlderThanRetention;
  private JobStorage storage;
  private final List<Fault> remainingFaults = new ArrayList<>();

  @ParameterizedTest
  @CsvSource({
    "1, false, false",
    "2, false, false",
    "7, false, false",
    "4, false, true",
    "3, true, true"
  })
  void everyJobThatSucceedsHasExactlyItsSnapshot(
      long seed, boolean isOlderThanRetention, boolean cancelsArchive) throws Exception {
    this.isOlderThanRetention = isOlderThanRetention;
    random = new Random(seed);
    storage = new JobStorage(directory);
    String location = storage.getLocation("main");
    Map<Integer, List<String>> expectedLinesByBackup = new HashMap<>();
    List<String> latestLines;
    try (AdminCluster source = startCluster("source", NODE_COUNT)) {
      long archiveId = startArchive(source, location);
      for (int round = 0; round < ROUND_COUNT; round++) {
        changeStatements(source, round);
        exportSnapshot(source, "export-" + round);
        try (Snapshot snapshot = source.openSnapshot()) {
          long position = snapshot.getTimestamp();
          JobReport backup =
              runJob(source, new JobRequest.Backup(location, position), position, true);
          if (backup.result() != null) {
            expectedLinesByBackup.put(backup.result().backupNumber(), exportLines(source));
          }
        }
      }
      assertThat(source.getBackupService().listBackups(location))
          .as("the archive's backup, and those that succeeded")
          .hasSize(1 + expectedLinesByBackup.size());
      runJob(source, new JobRequest.Verify(location), ClusterJob.NO_HOLD, false);
      restoreGraphs(source, location, expectedLinesByBackup);
      awaitArchived(source, archiveId, source.commitText("<urn:s> <urn:p> <urn:last> .", ""));
      latestLines = exportLines(source);
      if (cancelsArchive) {
        cancelJob(source.getBackupService().getJobs(), archiveId);
      }
    }
    for (Map.Entry<Integer, List<String>> entry : expectedLinesByBackup.entrySet()) {
      try (AdminCluster target = startCluster("backup-" + entry.getKey(), 1)) {
        JobRequest restore =
            target.getBackupService().planRestore(location, OptionalLong.of(entry.getKey()), null);
        runJob(target, restore, ClusterJob.NO_HOLD, false);
        assertThat(exportLines(target)).isEqualTo(entry.getValue());
      }
    }
    try (AdminCluster target = startCluster("latest", NODE_COUNT)) {
      JobRequest restore =
          target.getBackupService().planRestoreToTimestamp(location, OptionalLong.empty());
      runJob(target, restore, ClusterJob.NO_HOLD, false);
      assertThat(exportLines(target)).isEqualTo(latestLines);
    }
    for (Map.Entry<Integer, List<String>> entry : expectedLinesByBackup.entrySet()) {
      cancelAndRepeatRestore(location, entry.getKey(), entry.getValue());
    }
  }

  /** A backup without named snapshots is one commit, so a cancellation leaves all or nothing. */
  private void cancelAndRepeatRestore(String location, int backupNumber, List<String> expectedLines)
      throws Exception {
    try (AdminCluster target = startCluster("cancelled-" + backupNumber, 1)) {
      JobRequest restore = new JobRequest.Restore(location, backupNumber, null);
      remainingFaults.add(Fault.CANCELLATION);
      if (runJob(target, restore, ClusterJob.NO_HOLD, true).result() == null
          && exportLines(target).isEmpty()) {
        runJob(target, restore, ClusterJob.NO_HOLD, false);
      }
      assertThat(exportLines(target)).isEqualTo(expectedLines);
    }
  }

  private AdminCluster startCluster(String name, int nodeCount)
      throws IOException, InterruptedException {
    Path clusterDirectory = Files.createDirectory(directory.resolve(name));
    AdminCluster cluster =
        isOlderThanRetention
            ? AdminCluster.startOlderThanRetention(clusterDirectory, directory, nodeCount)
            : new AdminCluster(clusterDirectory, directory, nodeCount, FileDisk::new);
    cluster.nodes.waitUntilSettled();
    return cluster;
  }

  private static long startArchive(AdminCluster cluster, String location)
      throws InterruptedException {
    cluster.commitText("<urn:s> <urn:p> <urn:first> .", "");
    JobService jobs = cluster.getBackupService().getJobs();
    try (Snapshot snapshot = cluster.openSnapshot()) {
      long position = snapshot.getTimestamp();
      JobRequest request =
          new JobRequest.Archive(location, position, jobs.getClock().fetchMillis());
      long jobId = jobs.startJob(request, position, "admin", OUTAGE_TIMEOUT).id();
      awaitArchived(cluster, jobId, position);
      return jobId;
    }
  }

  private static void awaitArchived(AdminCluster cluster, long jobId, long position)
      throws InterruptedException {
    long timestamp = cluster.getService().getReads().toTimestamp(position);
    JobReport report =
        JobStorage.awaitJob(
            cluster.getBackupService().getJobs(),
            jobId,
            job -> job.archivedTimestamp() != null && job.archivedTimestamp() >= timestamp);
    assertThat(report.status()).as(report.problem()).isEqualTo("running");
  }

  private static void changeStatements(AdminCluster cluster, int round) {
    int first = round * SUBJECTS_PER_ROUND;
    cluster.loadText(AdminCluster.generateQuads(first, first + SUBJECTS_PER_ROUND));
    cluster.commitText("", AdminCluster.generateQuads(first / 2, first / 2 + 10));
  }

  private void exportSnapshot(AdminCluster cluster, String name) throws Exception {
    try (Snapshot snapshot = cluster.openSnapshot()) {
      long position = snapshot.getTimestamp();
      JobRequest request = new JobRequest.Export(storage.getLocation(name), position, null);
      if (runJob(cluster, request, position, true).result() != null) {
        assertThat(storage.readExport(name)).isEqualTo(exportLines(cluster));
      } else {
        assertThat(storage.mountPoint.resolve(name).resolve("_SUCCESS")).doesNotExist();
      }
    }
  }

  private void restoreGraphs(
      AdminCluster cluster, String location, Map<Integer, List<String>> expectedLinesByBackup)
      throws Exception {
    for (Map.Entry<Integer, List<String>> entry : expectedLinesByBackup.entrySet()) {
      List<String> previousLines = exportLines(cluster);
      JobRequest request =
          cluster
              .getBackupService()
              .planRestore(
                  location,
                  OptionalLong.of(entry.getKey()),
                  new GraphSelection(true, List.of("urn:graph")));
      JobReport restore = runJob(cluster, request, ClusterJob.NO_HOLD, true);
      assertThat(exportLines(cluster))
          .isEqualTo(restore.result() != null ? entry.getValue() : previousLines);
    }
  }

  /** Injects the next fault into the job, which must succeed unless it is cancelled. */
  private JobReport runJob(
      AdminCluster cluster, JobRequest request, long heldPosition, boolean allowsCancellation)
      throws Exception {
    int nodeCount = cluster.getService().getReads().getNodeCount();
    JobService jobs = cluster.getBackupService(random.nextInt(nodeCount)).getJobs();
    long jobId = jobs.startJob(request, heldPosition, "admin", OUTAGE_TIMEOUT).id();
    Thread.sleep(random.nextInt(1 << random.nextInt(9)));
    Fault fault = takeFault(allowsCancellation);
    switch (fault) {
      case UNMOUNT -> remountStorage();
      case KILL, SHUTDOWN -> restartNode(cluster, random.nextInt(nodeCount), fault);
      case CANCELLATION -> cancelJob(jobs, jobId);
    }
    JobReport job = JobStorage.awaitJob(cluster.getBackupService().getJobs(), jobId, _ -> false);
    assertThat(job.status())
        .as("%s after %s: %s", request, fault, job.problem())
        .isIn("succeeded", fault == Fault.CANCELLATION ? "cancelled" : "succeeded");
    return job;
  }

  /** Takes the faults from shuffled rounds, so that each occurs. */
  private Fault takeFault(boolean allowsCancellation) {
    if (remainingFaults.isEmpty()) {
      remainingFaults.addAll(List.of(Fault.values()));
      Collections.shuffle(remainingFaults, random);
    }
    Fault fault = remainingFaults.removeLast();
    return fault == Fault.CANCELLATION && !allowsCancellation ? takeFault(false) : fault;
  }

  private void remountStorage() throws IOException, InterruptedException {
    for (int count = 0; count < 5; count++) {
      storage.unmount();
      Thread.sleep(random.nextInt(100));
      storage.mount();
      Thread.sleep(random.nextInt(300));
    }
  }

  private void restartNode(AdminCluster cluster, int index, Fault fault)
      throws InterruptedException {
    if (fault == Fault.SHUTDOWN) {
      cluster.stopServices(index);
      Thread.sleep(random.nextInt(500));
      cluster.nodes.stopNode(index);
    } else {
      cluster.nodes.stopNode(index);
      cluster.stopServices(index);
    }
    Thread.sleep(random.nextInt(1 << random.nextInt(13)));
    cluster.nodes.startNode(index);
    cluster.startServices(index);
    cluster.nodes.waitUntilSettled();
  }

  private static void cancelJob(JobService jobs, long jobId) {
    try {
      jobs.cancelJob(jobId);
    } catch (StoreException refusal) {
      assertThat(refusal).hasMessageContaining("has begun to commit");
    }
  }

  private static List<String> exportLines(AdminCluster cluster) {
    return cluster.exportText(OptionalLong.empty()).lines().sorted().toList();
  }
}
