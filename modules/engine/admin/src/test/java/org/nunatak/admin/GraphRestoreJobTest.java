package org.nunatak.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Bytes;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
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
import org.nunatak.gateway.bulk.BulkCommit;
import org.nunatak.protocol.ClusterJob;
import org.nunatak.protocol.LeaderMethods;
import org.nunatak.protocol.Submission;
import org.nunatak.protocol.TransactionId;
import org.nunatak.runtime.Deadline;

/** A job that restores graphs commits at most once, and only while it runs. */
@Timeout(120)
class GraphRestoreJobTest {
  private static final String STATEMENT = "<urn:s> <urn:p> <urn:o> .\n";

  @TempDir Path directory;
  private final CompletableFuture<BulkCommit> pausedLoad = new CompletableFuture<>();
  private final CompletableFuture<Void> resumption = new CompletableFuture<>();
  private AdminCluster cluster;
  private JobService jobs;
  private JobRequest restore;

  @BeforeEach
  void backUpAndRetractStatement() throws InterruptedException {
    cluster = new AdminCluster(directory, 2);
    jobs = cluster.getBackupService().getJobs();
    String location = directory.resolve("backups").toString();
    awaitSuccess(startJob(new JobRequest.Backup(location, cluster.commitText(STATEMENT, ""))));
    cluster.commitText("", STATEMENT);
    restore = new JobRequest.RestoreGraphs(location, 1, new GraphSelection(true, List.of()), "");
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void commitsNothingAfterACancellation() {
    long jobId = startPausedRestore();
    assertThat(jobs.cancelJob(jobId).status()).isEqualTo("cancelled");
    assertResumedLoadFails();
  }

  @Test
  void aConflictIsAKnownOutcome() throws InterruptedException {
    String edit = "<urn:s> <urn:p> <urn:edit> .\n";
    cluster.commitText(edit, "");
    long jobId = startPausedRestore();
    cluster.commitText(edit, "");
    resumption.complete(null);
    assertThat(JobStorage.awaitJob(jobs, jobId, _ -> false).problem())
        .contains("was changed")
        .doesNotContain("unknown");
    assertThat(cluster.exportText(OptionalLong.empty())).isEqualTo(edit);
  }

  @Test
  void aFormerOwnerCommitsNothing() throws InterruptedException {
    long jobId = startPausedRestore();
    cluster.transferJob(jobId);
    awaitSuccess(jobId);
    assertThat(cluster.exportText(OptionalLong.empty())).isEqualTo(STATEMENT);
    cluster.commitText("", STATEMENT);
    assertResumedLoadFails();
  }

  @Test
  void theNextOwnerAdoptsACommitWhoseResultWasNotStored() throws InterruptedException {
    JobReport first = awaitSuccess(startJob(restore));
    cluster.commitText("", STATEMENT);
    cluster.transferJob(first.id());
    assertThat(awaitSuccess(first.id()).result()).isEqualTo(first.result());
    assertThat(cluster.exportText(OptionalLong.empty())).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theNextOwnerKnowsAnOutcomeThatTheLogHasReleased(boolean isPublished) throws Exception {
    cluster.close();
    cluster = AdminCluster.startOlderThanRetention(directory.resolve("other"), directory, 2);
    jobs = cluster.getBackupService().getJobs();
    String edit = "<urn:s> <urn:p> <urn:edit> .\n";
    cluster.commitText(edit, "");
    long jobId = startPausedRestore();
    if (!isPublished) {
      cluster.commitText(edit, "");
    }
    resumption.complete(null);
    JobReport first = JobStorage.awaitJob(jobs, jobId, _ -> false);
    assertThat(first.status()).isEqualTo(isPublished ? "succeeded" : "failed");
    cluster.commitText("", STATEMENT + edit);
    releaseOutcome(pausedLoad.join().getLoadId().join());

    cluster.transferJob(jobId);

    JobReport second = awaitSuccess(jobId);
    assertThat(cluster.exportText(OptionalLong.empty())).isEqualTo(isPublished ? "" : STATEMENT);
    assertThat(Objects.equals(second.result(), first.result())).isEqualTo(isPublished);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void translatesTheTermsThatTheClusterLacksOrHasUnderOtherIds(boolean isStreamed)
      throws Exception {
    Path location = Files.createDirectory(directory.resolve("other"));
    BackupDirectory backups = new BackupDirectory(location);
    String blankNodeQuad = "_:node <urn:p> <urn:o> <urn:graph> .\n";
    String templatedGraphQuad = "<urn:s> <urn:p> \"a\" <http://example.org/graph/7> .\n";
    List<String> expectedLines;
    try (AdminCluster source = new AdminCluster(directory.resolve("source"), 1)) {
      source.loadText(AdminCluster.generateQuads(0, 3000) + blankNodeQuad + templatedGraphQuad);
      expectedLines = new ArrayList<>(source.exportText(OptionalLong.empty()).lines().toList());
      source.commitText("<urn:s> <urn:p> \"unselected\" <urn:other> .", "");
      source.addBackup(backups);
    }
    String keptQuad = "<http://example.org/kept/1> <urn:p> \"kept\" <urn:other> .";
    expectedLines.add(keptQuad);
    cluster.commitText(keptQuad, "");
    cluster.loadText(AdminCluster.generateQuads(2000, 5000));
    GraphSelection graphs =
        new GraphSelection(true, List.of("urn:graph", "http://example.org/graph/7"));

    if (isStreamed) {
      ByteArrayOutputStream stream = new ByteArrayOutputStream();
      backups.writeRestoreStream(1, false, stream, _ -> {});
      cluster
          .getBackupService()
          .restoreStream(
              new ByteArrayInputStream(stream.toByteArray()),
              0,
              graphs,
              "admin",
              Deadline.createUnlimited());
    } else {
      awaitSuccess(startJob(new JobRequest.RestoreGraphs(location.toString(), 1, graphs, "")));
    }

    assertThat(cluster.exportText(OptionalLong.empty()).lines().sorted().toList())
        .isEqualTo(expectedLines.stream().sorted().toList());
    assertThat(cluster.checkConsistency().problems()).isEmpty();
    assertThat(directory.resolve("scratch-0")).isDirectoryNotContaining("glob:**.terms");
  }

  @Test
  void commitsNothingAfterDamageToTheScratchFileOfTerms() throws Exception {
    BackupDirectory backups =
        new BackupDirectory(Files.createDirectory(directory.resolve("other")));
    try (AdminCluster source = new AdminCluster(directory.resolve("source"), 1)) {
      source.commitText("<urn:s> <urn:p> \"dose 1\" .", "");
      source.addBackup(backups);
    }
    ByteArrayOutputStream stream = new ByteArrayOutputStream();
    backups.writeRestoreStream(1, false, stream, _ -> {});
    InputStream input =
        new ByteArrayInputStream(stream.toByteArray()) {
          @Override
          public synchronized int read(byte[] buffer, int offset, int length) {
            damageScratchTerm("dose 1");
            return super.read(buffer, offset, Math.min(length, 16));
          }
        };
    GraphSelection graphs = new GraphSelection(true, List.of());

    assertThatThrownBy(() ->
            cluster
                .getBackupService()
                .restoreStream(input, 0, graphs, "admin", Deadline.createUnlimited()))
        .hasMessageContainingAll("checksum mismatch", ".terms");
    assertThat(cluster.exportText(OptionalLong.empty())).isEmpty();
  }

  private void damageScratchTerm(String text) {
    try (DirectoryStream<Path> files =
        Files.newDirectoryStream(directory.resolve("scratch-0"), "*.terms")) {
      for (Path file : files) {
        byte[] bytes = Files.readAllBytes(file);
        int offset = Bytes.indexOf(bytes, text.getBytes(StandardCharsets.UTF_8));
        if (offset >= 0) {
          bytes[offset] ^= 1;
          Files.write(file, bytes);
        }
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  /** Writes until the leader no longer finds the load's outcome in the log. */
  private void releaseOutcome(long loadId) throws InterruptedException {
    TransactionId id = TransactionId.ofIdempotencyKey("\0load " + loadId);
    while (!(cluster
            .getGateway()
            .getLeaderClient()
            .callWithTerm(
                LeaderMethods.FIND_OUTCOME,
                term -> new LeaderMethods.OutcomeQuery(id, loadId, term),
                AdminCluster.TIMEOUT)
            .join()
        instanceof Submission.Unknown)) {
      String otherStatement = "<urn:s> <urn:p> <urn:o> <urn:other> .";
      cluster.loadText(otherStatement);
      cluster.commitText("", otherStatement);
      Thread.sleep(100);
    }
  }

  private long startJob(JobRequest request) {
    return jobs.startJob(request, ClusterJob.NO_HOLD, "admin", AdminCluster.TIMEOUT).id();
  }

  private long startPausedRestore() {
    cluster.loadListener =
        load -> {
          if (pausedLoad.complete(load)) {
            resumption.join();
          }
        };
    long jobId = startJob(restore);
    // The node has then applied its claim of the job.
    pausedLoad.join().getLoadId().join();
    return jobId;
  }

  private void assertResumedLoadFails() {
    resumption.complete(null);
    assertThatThrownBy(pausedLoad.join().getOutcome()::join).hasMessageContaining("no longer runs");
    assertThat(cluster.exportText(OptionalLong.empty())).isEmpty();
  }

  private JobReport awaitSuccess(long jobId) throws InterruptedException {
    while (JobState.decodeState(cluster.getJob(jobId)).status() == JobState.Status.RUNNING) {
      Thread.sleep(10);
    }
    JobReport job = jobs.listJobs().getLast();
    assertThat(job.status()).as(job.problem()).isEqualTo("succeeded");
    return job;
  }
}
