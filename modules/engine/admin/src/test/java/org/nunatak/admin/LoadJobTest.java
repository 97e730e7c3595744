package org.nunatak.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nunatak.admin.job.JobReport;
import org.nunatak.admin.job.JobRequest;
import org.nunatak.admin.job.JobService;
import org.nunatak.gateway.bulk.BulkCommit;
import org.nunatak.protocol.ClusterJob;
import org.nunatak.protocol.LoadPolicy;

/** A job loads all files of a location in one commit, at most once, and only while it runs. */
@Timeout(120)
class LoadJobTest {
  private static final String BLANK_STATEMENT = "_:node <urn:p> <urn:o> .\n";

  @TempDir Path directory;
  private final CompletableFuture<BulkCommit> pausedLoad = new CompletableFuture<>();
  private final CompletableFuture<Void> resumption = new CompletableFuture<>();
  private AdminCluster cluster;
  private JobService jobs;
  private Path input;

  @BeforeEach
  void startCluster() throws IOException {
    cluster = new AdminCluster(directory, 3);
    jobs = cluster.getBackupService().getJobs();
    input = Files.createDirectory(directory.resolve("input"));
  }

  @AfterEach
  void stopCluster() {
    resumption.complete(null);
    cluster.close();
  }

  @Test
  void loadsADirectoryTreeOnAllNodes() throws Exception {
    // The first file has several ranges and parts.
    writeFile("a.nq", AdminCluster.generateQuads(0, 15_000));
    writeFile("b/c.nq", AdminCluster.generateQuads(15_000, 15_100));
    try (OutputStream output =
        new GZIPOutputStream(Files.newOutputStream(input.resolve("d.nq.gz")))) {
      output.write(AdminCluster.generateQuads(15_100, 15_200).getBytes(StandardCharsets.UTF_8));
    }
    writeFile("README.md", "The files of the release");
    writeFile(".hidden/e.nt", "invalid");

    JobReport job = awaitSuccess(startJob(input, false));

    assertThat(job.taskCount()).isEqualTo(3);
    assertThat(job.result().statementCount()).isEqualTo(4 * 15_200);
    assertThat(
            AdminCluster.parseQuads(exportText())
                .equals(AdminCluster.parseQuads(AdminCluster.generateQuads(0, 15_200))))
        .isTrue();
    assertThat(cluster.checkConsistency().problems()).isEmpty();
  }

  @Test
  void replacesAGraphByOneFileAndKeepsItsBlankNodes() throws Exception {
    writeFile("a.ttl", BLANK_STATEMENT + "<urn:s> <urn:p> <old> .");
    writeFile("b.nt", "invalid");
    awaitSuccess(startJob(input.resolve("a.ttl"), false));
    String expected = exportText().replace("/old>", "/new>");

    writeFile("a.ttl", BLANK_STATEMENT + "<urn:s> <urn:p> <new> .");
    awaitSuccess(startJob(input.resolve("a.ttl"), true));

    assertThat(exportText().lines()).containsExactlyInAnyOrderElementsOf(expected.lines().toList());
    assertThat(expected).contains(input.toUri() + "new");
  }

  @ParameterizedTest
  @ValueSource(strings = {"a.nt", "b.nt", "c.nt"})
  void anErrorInAnyShardFailsTheJob(String invalidName) throws Exception {
    writeThreeFiles();
    writeFile(invalidName, "<urn:s> <urn:p> invalid .\n");
    JobReport job = JobStorage.awaitJob(jobs, startJob(input, false), _ -> false);
    assertThat(job.status()).isEqualTo("failed");
    assertThat(job.problem()).contains(input.resolve(invalidName) + ", line 1");
    assertThat(exportText()).isEmpty();
  }

  @Test
  void refusesALocationFromWhichItWouldOmitOrLeakData() throws IOException {
    assertThatThrownBy(() -> startJob(input, false)).hasMessageContaining("has no file");
    assertThatThrownBy(() -> startJob(input.resolve("absent.nt"), false))
        .hasMessageContaining("is absent");
    assertThatThrownBy(() -> startJob(directory.resolveSibling("a.nt"), false))
        .hasMessageContaining("not within");
    writeThreeFiles();
    writeFile("d.nt.part", BLANK_STATEMENT);
    assertThatThrownBy(() -> startJob(input, false)).hasMessageContaining("may hold statements");
    Files.delete(input.resolve("d.nt.part"));
    Files.createSymbolicLink(input.resolve("e.nt"), input.resolve("a.nt"));
    assertThatThrownBy(() -> startJob(input, false)).hasMessageContaining("symbolic link");
  }

  @Test
  void failsIfAFileIsRewrittenWithTheSameSize() throws Exception {
    long jobId = startPausedJob();
    Files.setLastModifiedTime(input.resolve("b.nt"), FileTime.fromMillis(0));
    resumption.complete(null);
    assertThat(JobStorage.awaitJob(jobs, jobId, _ -> false).problem())
        .contains("changed during the load");
    assertThat(exportText()).isEmpty();
  }

  @Test
  void commitsNothingAfterACancellation() throws Exception {
    assertThat(jobs.cancelJob(startPausedJob()).status()).isEqualTo("cancelled");
    resumption.complete(null);
    assertThatThrownBy(pausedLoad.join().getOutcome()::join)
        .isInstanceOf(CompletionException.class);
    assertThat(exportText()).isEmpty();
  }

  @Test
  void onlyTheNextOwnerCommitsAfterATakeover() throws Exception {
    long jobId = startPausedJob();
    cluster.transferJob(jobId);
    resumption.complete(null);
    assertThatThrownBy(pausedLoad.join().getOutcome()::join)
        .isInstanceOf(CompletionException.class);
    awaitSuccess(jobId);
    assertThat(exportText().lines()).hasSize(3);
  }

  @Test
  void theNextOwnerAdoptsACommitWhoseResultWasNotStored() throws Exception {
    writeThreeFiles();
    JobReport first = awaitSuccess(startJob(input, false));
    cluster.transferJob(first.id());
    assertThat(awaitSuccess(first.id()).result()).isEqualTo(first.result());
    assertThat(exportText().lines()).hasSize(3);
  }

  @Test
  void holdsItsLoadOnceDespiteATakeover() throws Exception {
    writeThreeFiles();
    JobReport first =
        awaitSuccess(startJob(input, false, new LoadPolicy(null, 600_000, false, "")));

    cluster.transferJob(first.id());

    assertThat(first.result().heldLoadId()).isPositive();
    assertThat(awaitSuccess(first.id()).result()).isEqualTo(first.result());
    assertThat(exportText()).isEmpty();
  }

  /** A second load of these files would create three more blank nodes. */
  private void writeThreeFiles() throws IOException {
    for (String name : List.of("a.nt", "b.nt", "c.nt")) {
      writeFile(name, BLANK_STATEMENT);
    }
  }

  private void writeFile(String name, String text) throws IOException {
    Files.createDirectories(input.resolve(name).getParent());
    Files.writeString(input.resolve(name), text);
  }

  private String exportText() {
    return cluster.exportText(OptionalLong.empty());
  }

  private long startJob(Path location, boolean replacesGraph) {
    return startJob(location, replacesGraph, LoadPolicy.DEFAULT);
  }

  private long startJob(Path location, boolean replacesGraph, LoadPolicy policy) {
    return jobs.startJob(
            new JobRequest.Load(
                location.toString(), null, null, null, replacesGraph, false, "", policy),
            ClusterJob.NO_HOLD,
            "admin",
            AdminCluster.TIMEOUT)
        .id();
  }

  /** Returns once all files are parsed. */
  private long startPausedJob() throws IOException {
    writeThreeFiles();
    cluster.loadListener =
        load -> {
          if (pausedLoad.complete(load)) {
            resumption.join();
          }
        };
    long jobId = startJob(input, false);
    pausedLoad.join();
    return jobId;
  }

  private JobReport awaitSuccess(long jobId) throws InterruptedException {
    JobReport job = JobStorage.awaitJob(jobs, jobId, _ -> false);
    assertThat(job.status()).as(job.problem()).isEqualTo("succeeded");
    return job;
  }
}
