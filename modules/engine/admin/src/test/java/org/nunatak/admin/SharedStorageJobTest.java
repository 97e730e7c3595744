package org.nunatak.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import com.google.common.reflect.Reflection;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nunatak.admin.backup.BackupDirectory;
import org.nunatak.admin.job.JobReport;
import org.nunatak.admin.job.JobRequest;
import org.nunatak.admin.job.JobService;
import org.nunatak.admin.job.JobState;
import org.nunatak.gateway.access.AccessService;
import org.nunatak.gateway.snapshot.Snapshot;
import org.nunatak.protocol.AccessRules;
import org.nunatak.protocol.Attribution;
import org.nunatak.protocol.ClusterJob;
import org.nunatak.protocol.GraphPermissions;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.FileDisk;

/** A job reports success only for its own objects on its own storage. */
@Timeout(120)
class SharedStorageJobTest {
  private static final String STATEMENT = "<urn:s> <urn:p> <urn:o> .\n";

  @TempDir Path directory;
  private AdminCluster cluster;
  private JobService jobs;
  private JobStorage storage;
  private Path location;
  private long position;

  @BeforeEach
  void startCluster() throws IOException {
    cluster = new AdminCluster(directory, 1);
    jobs = cluster.getBackupService().getJobs();
    storage = new JobStorage(directory);
    location = storage.mountPoint.resolve("main");
    position = cluster.commitText(STATEMENT, "");
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void anOwnerWithoutItsMountWritesNoSecondPlan() throws Exception {
    long jobId = startBlockedBackup();
    storage.unmount();
    assertThat(awaitProblem(jobId, "must have the same storage").status()).isEqualTo("running");
    storage.mount();
    Files.delete(location.resolve("1"));
    assertThat(awaitEnd(jobId).status()).isEqualTo("succeeded");
    assertThat(location.resolve("1.manifest")).exists();
  }

  @Test
  void refusesToVerifyALocationWithoutABackup() {
    assertThatThrownBy(() -> startJob(new JobRequest.Verify(location.toString())))
        .hasMessageContaining("holds no backup");
  }

  @Test
  void continuesAJobThatHasOnlyThePlanOfThePreviousRelease() throws Exception {
    long jobId = startBlockedBackup();
    Files.delete(location.resolve("jobs/" + jobId + ".start"));
    Files.delete(location.resolve("1"));
    assertThat(awaitEnd(jobId).status()).isEqualTo("succeeded");
  }

  @Test
  void continuesAnArchiveThatHasOnlyTheBackupOfThePreviousRelease() throws Exception {
    long jobId = startJob(new JobRequest.Archive(location.toString(), position, 0));
    awaitArchived(jobId, position);
    cluster.stopServices(0);
    MoreFiles.deleteRecursively(location.resolve("jobs"));
    cluster.startServices(0);
    jobs = cluster.getBackupService().getJobs();

    awaitArchived(jobId, cluster.commitText("<urn:s> <urn:p> <urn:later> .\n", ""));
  }

  /** A recovery gives the cluster a new ID, so the marker is then that of another cluster. */
  @Test
  void failsAJobThatAnotherClusterHasStarted() throws Exception {
    long jobId = startBlockedBackup();
    Path otherDirectory = Files.createDirectory(directory.resolve("other"));
    try (AdminCluster other = new AdminCluster(otherDirectory, 1)) {
      long otherId =
          other
              .getBackupService()
              .getJobs()
              .startJob(
                  new JobRequest.Backup(otherDirectory + "/main", 0),
                  ClusterJob.NO_HOLD,
                  "admin",
                  AdminCluster.TIMEOUT)
              .id();
      Files.move(
          otherDirectory.resolve("main/jobs/" + otherId + ".start"),
          location.resolve("jobs/" + jobId + ".start"),
          StandardCopyOption.ATOMIC_MOVE);
    }
    assertThat(awaitEnd(jobId).problem()).contains("before the recovery");
    assertThat(location.resolve("1.manifest")).doesNotExist();
  }

  @ParameterizedTest
  @ValueSource(strings = {"00000-00000.nq.gz", "00000-00001.nq.gz", "00009-00000.nq.gz"})
  void anExportAdoptsNoFileOfAnotherJob(String name) throws Exception {
    // A directory in place of an object makes each attempt fail when it reads that.
    Path plan = Files.createDirectories(location.resolve("_job/plan"));
    long jobId = startJob(new JobRequest.Export(location.toString(), position, null));
    Path result = Files.createDirectory(location.resolve("_job/" + jobId + ".start-0"));
    Files.delete(plan);
    awaitProblem(jobId, "node ");
    try (OutputStream output =
        new GZIPOutputStream(Files.newOutputStream(location.resolve(name)))) {
      output.write("<urn:s> <urn:p> <urn:retracted> .\n".getBytes(StandardCharsets.UTF_8));
    }
    Files.delete(result);
    assertThat(awaitEnd(jobId).problem()).contains(name, "is not a file of this export");
    assertThat(location.resolve("_SUCCESS")).doesNotExist();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aJobThatIsCancelledAfterItsLastTaskDoesNotComplete(boolean isExport) throws Exception {
    Path output = location.resolve(isExport ? "00000-00000.nq.gz" : "1");
    CompletableFuture<Thread> jobThread = new CompletableFuture<>();
    CompletableFuture<Void> resumption = new CompletableFuture<>();
    // After its last task, a job converts its position to a timestamp.
    cluster.timelineListener =
        () -> {
          if (Thread.currentThread().getName().startsWith("admin-job-") && Files.exists(output)) {
            jobThread.complete(Thread.currentThread());
            resumption.join();
          }
        };
    long jobId =
        startJob(
            isExport
                ? new JobRequest.Export(location.toString(), position, null)
                : new JobRequest.Backup(location.toString(), position));
    Thread thread = jobThread.join();
    assertThat(jobs.cancelJob(jobId).status()).isEqualTo("cancelled");
    resumption.complete(null);
    while (Arrays.toString(thread.getStackTrace()).contains("runJob")) {
      Thread.sleep(10);
    }
    assertThat(location.resolve(isExport ? "_SUCCESS" : "1.manifest")).doesNotExist();
  }

  @Test
  void aBackupFollowsTheLateManifestOfAnEarlierJob() throws Exception {
    assertThat(awaitEnd(startJob(new JobRequest.Backup(location.toString(), position))).result())
        .isNotNull();
    Path manifest = location.resolve("1.manifest");
    Path delayedManifest = Files.move(manifest, directory.resolve("delayed"));
    Path delayedObjects = Files.move(location.resolve("1"), directory.resolve("objects"));
    position = cluster.commitText("<urn:s> <urn:p> <urn:later> .", "");
    long jobId = startBlockedBackup();

    Files.move(delayedManifest, manifest);
    storage.unmount();
    Files.move(
        delayedObjects,
        storage.detachedPath.resolve("main/1"),
        StandardCopyOption.REPLACE_EXISTING);
    storage.mount();

    JobReport job = awaitEnd(jobId);
    assertThat(job.status()).as(job.problem()).isEqualTo("succeeded");
    assertThat(job.result().backupNumber()).isEqualTo(2);
    assertThat(job.result().statementCount()).isEqualTo(2);
    new BackupDirectory(location).verifyBackups();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBackupStoresNoManifestIfAReusedObjectIsDeletedWhileItRuns(boolean isStreamed)
      throws Exception {
    cluster.addBackup(new BackupDirectory(Files.createDirectory(location)));
    position = cluster.commitText("<urn:s> <urn:p> <urn:later> .", "");
    List<Path> reusedFiles =
        MoreFiles.listFiles(location.resolve("1")).stream()
            .filter(file -> file.toString().endsWith(".data"))
            .toList();
    // After its last task, a backup converts its position to a timestamp.
    cluster.timelineListener =
        () -> {
          if (Arrays.toString(Thread.currentThread().getStackTrace()).contains("writeIndexes")) {
            reusedFiles.forEach(file -> file.toFile().delete());
          }
        };

    if (isStreamed) {
      assertThatThrownBy(() -> cluster.addBackup(new BackupDirectory(location)))
          .hasMessageContaining("is truncated or missing");
    } else {
      assertThat(awaitEnd(startJob(new JobRequest.Backup(location.toString(), position))).problem())
          .contains("is truncated or missing");
    }
    assertThat(location.resolve("2.manifest")).doesNotExist();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRestoreThatSetsTheRolesCannotBeCancelled(boolean isStreamed) throws Exception {
    BackupDirectory backups = new BackupDirectory(Files.createDirectory(location));
    cluster.addBackup(backups);
    Path targetDirectory = Files.createDirectory(directory.resolve("target"));
    try (AdminCluster target = new AdminCluster(targetDirectory, directory, 1, FileDisk::new)) {
      JobService targetJobs = target.getBackupService().getJobs();
      CompletableFuture<JobReport> cancellation = new CompletableFuture<>();
      target.accessListener =
          () ->
              cancellation
                  .completeAsync(() -> targetJobs.cancelJob(targetJobs.listJobs().getLast().id()))
                  .exceptionally(_ -> null)
                  .join();

      if (isStreamed) {
        ByteArrayOutputStream stream = new ByteArrayOutputStream();
        backups.writeRestoreStream(1, true, stream, _ -> {});
        target.restoreStream(stream.toByteArray());
      } else {
        JobRequest request = new JobRequest.Restore(location.toString(), 1, null);
        targetJobs.startJob(request, ClusterJob.NO_HOLD, "admin", AdminCluster.TIMEOUT);
      }

      assertThat(cancellation)
          .failsWithin(AdminCluster.TIMEOUT)
          .withThrowableThat()
          .withMessageContaining("has begun to commit");
      long jobId = targetJobs.listJobs().getLast().id();
      assertThat(JobStorage.awaitJob(targetJobs, jobId, _ -> false).status())
          .isEqualTo("succeeded");
    }
  }

  @Test
  void aRestoreSetsTheRolesLast() throws Exception {
    List<AccessRules.GraphRole> roles =
        List.of(
            new AccessRules.GraphRole(
                "curators", List.of("ada"), List.of(), GraphPermissions.NONE));
    cluster.getGateway().getAccess().putRole(roles.getFirst(), new Deadline(AdminCluster.TIMEOUT));
    cluster.addBackup(new BackupDirectory(Files.createDirectory(location)));
    Path targetDirectory = Files.createDirectory(directory.resolve("target"));
    try (AdminCluster target = new AdminCluster(targetDirectory, directory, 1, FileDisk::new)) {

      JobService targetJobs = target.getBackupService().getJobs();
      AccessService access = target.getGateway().getAccess();
      CompletableFuture<AccessRules> checkpointRules = new CompletableFuture<>();
      CompletableFuture<Boolean> rolesFollowCheckpoint = new CompletableFuture<>();
      target.accessListener = () -> rolesFollowCheckpoint.complete(hasCheckpoint(target));
      // After its last commit, a restore converts its position to a timestamp.
      target.timelineListener =
          () -> {
            if (hasCheckpoint(target)) {
              checkpointRules.complete(access.fetchRules(AdminCluster.TIMEOUT));
            }
          };

      JobRequest request = new JobRequest.Restore(location.toString(), 1, null);
      long jobId =
          targetJobs.startJob(request, ClusterJob.NO_HOLD, "admin", AdminCluster.TIMEOUT).id();

      assertThat(JobStorage.awaitJob(targetJobs, jobId, _ -> false).status())
          .isEqualTo("succeeded");
      assertThat(rolesFollowCheckpoint).isCompletedWithValue(true);
      assertThat(checkpointRules.resultNow().roles()).isEmpty();
      assertThat(access.fetchRules(AdminCluster.TIMEOUT).roles()).isEqualTo(roles);
    }
  }

  @Test
  void theRetriesOfAnArchiveStoreItsChangesOnce() throws Exception {
    // The load precedes the job, so that the window of its first round always has the load.
    cluster.loadText(AdminCluster.generateQuads(0, 20_000));
    long jobId = startBlockedJob(new JobRequest.Archive(location.toString(), position, 0));
    long archiveId = cluster.getService().getReads().toTimestamp(position);
    Path firstRecord = location.resolve("archive/%016d-%010d".formatted(archiveId, 0));
    Files.createDirectories(firstRecord);
    Files.delete(location.resolve("1"));
    awaitProblem(jobId, "Is a directory");
    List<Path> storedFiles = MoreFiles.listFiles(location.resolve("archive-data"));
    long lastPosition = cluster.commitText("", STATEMENT);
    Files.delete(firstRecord);
    awaitArchived(jobId, lastPosition);
    assertThat(MoreFiles.listFiles(location.resolve("archive-data")))
        .containsExactlyInAnyOrderElementsOf(storedFiles);
  }

  @Test
  void aStreamedBackupRenewsItsPinWithinARange() throws IOException {
    int initialCount = countPinRenewals("first");
    cluster.loadText(AdminCluster.generateQuads(0, 10_000));
    assertThat(countPinRenewals("second")).isGreaterThan(initialCount);
  }

  private int countPinRenewals(String directoryName) throws IOException {
    AtomicInteger renewalCount = new AtomicInteger();
    try (Snapshot snapshot = cluster.openSnapshot()) {
      Snapshot observedSnapshot =
          Reflection.newProxy(
              Snapshot.class,
              (_, method, arguments) -> {
                renewalCount.addAndGet(method.getName().equals("renewPin") ? 1 : 0);
                return method.invoke(snapshot, arguments);
              });
      new BackupDirectory(directory.resolve(directoryName))
          .addBackup(
              request -> {
                ByteArrayOutputStream output = new ByteArrayOutputStream();
                cluster
                    .getBackupService()
                    .streamBackup(
                        observedSnapshot,
                        new Attribution(0, "admin"),
                        new ByteArrayInputStream(request),
                        () -> output,
                        Deadline.createUnlimited());
                return new ByteArrayInputStream(output.toByteArray());
              },
              _ -> {});
    }
    return renewalCount.get();
  }

  /** A dangling link in place of its directory lets the backup store its plan, but no data. */
  private long startBlockedBackup() throws Exception {
    return startBlockedJob(new JobRequest.Backup(location.toString(), position));
  }

  private long startBlockedJob(JobRequest request) throws Exception {
    Files.createSymbolicLink(Files.createDirectories(location).resolve("1"), Path.of("absent"));
    long jobId = startJob(request);
    awaitProblem(jobId, "cannot access");
    assertThat(location.resolve("jobs/" + jobId + ".plan")).exists();
    return jobId;
  }

  private static boolean hasCheckpoint(AdminCluster target) {
    return target.getGateway().getClusterState().getMetadata().jobs().stream()
        .anyMatch(job -> JobState.decodeState(job).checkpoint() != null);
  }

  private long startJob(JobRequest request) {
    return jobs.startJob(request, position, "admin", AdminCluster.TIMEOUT).id();
  }

  private void awaitArchived(long jobId, long archivedPosition) throws InterruptedException {
    long timestamp = cluster.getService().getReads().toTimestamp(archivedPosition);
    JobReport report =
        JobStorage.awaitJob(
            jobs,
            jobId,
            job -> job.archivedTimestamp() != null && job.archivedTimestamp() >= timestamp);
    assertThat(report.status()).as(report.problem()).isEqualTo("running");
  }

  private JobReport awaitProblem(long jobId, String text) throws InterruptedException {
    return JobStorage.awaitJob(jobs, jobId, job -> job.problem().contains(text));
  }

  private JobReport awaitEnd(long jobId) throws InterruptedException {
    return JobStorage.awaitJob(jobs, jobId, _ -> false);
  }
}
