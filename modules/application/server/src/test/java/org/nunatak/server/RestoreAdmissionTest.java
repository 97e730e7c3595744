package org.nunatak.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Predicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nunatak.admin.backup.BackupDirectory;
import org.nunatak.admin.job.JobReport;
import org.nunatak.server.http.Json;

/** A whole restore runs alone, and changes nothing if it is refused. */
@Timeout(240)
class RestoreAdmissionTest {
  @TempDir Path directory;
  @TempDir Path root;
  private String restore;
  private ClusterContents firstContents;
  private ClusterContents secondContents;

  @BeforeEach
  void writeTwoBackups() throws Exception {
    restore = "restore?location=" + root + "/old";
    try (JobCluster source = startCluster(1)) {
      source.putGraph("urn:g", 0, 300);
      ClusterContents.putRole(source, "revoked", "ada");
      source.runJob("backup?location=" + root + "/old");
      firstContents = ClusterContents.readContents(source);
      source.putGraph("urn:g", 300, 600);
      ClusterContents.removeRole(source, "revoked");
      source.runJob("backup?location=" + root + "/old");
      secondContents = ClusterContents.readContents(source);
    }
  }

  @Test
  void refusesAClusterThatIsBeingArchived() throws Exception {
    try (JobCluster target = startCluster(1)) {
      target.awaitArchived(target.startJob("archive?location=" + root + "/new"), "0");
      assertThat(target.getClient().sendRequest("POST", "/jobs/" + restore).body())
          .contains("archive job");
      assertThat(target.getClient().sendRequest("GET", "/restore").statusCode()).isEqualTo(409);
    }
  }

  @Test
  void refusesBoundShapesAndRolesBeforeAJobStarts() throws Exception {
    try (JobCluster target = startCluster(1)) {
      ClusterContents.putRole(target, "leftover", "mallory");
      assertThat(target.getClient().sendRequest("POST", "/jobs/" + restore).body())
          .contains("'leftover'");
      ClusterContents.removeRole(target, "leftover");
      ClusterContents.insertShapes(target);
      target.sendRequest("PUT", "/shapes?shapes=urn:shapes&graph=default");
      target.commitUpdate("DROP ALL");
      assertThat(target.getClient().sendRequest("POST", "/jobs/" + restore).body())
          .contains("has bound shapes");
    }
  }

  /** In cluster version 4, a job that fails leaves the roles of its backup. */
  @Test
  void aJobAcceptsOnlyRolesThatEqualThoseOfItsBackup() throws Exception {
    try (JobCluster target = startCluster(1)) {
      ClusterContents.putRole(target, "revoked", "mallory");
      assertThat(target.getClient().sendRequest("POST", "/jobs/" + restore + "&backup=1").body())
          .contains("'revoked'");
      ClusterContents.putRole(target, "revoked", "ada");
      assertThat(target.getClient().sendRequest("POST", "/jobs/" + restore + "&backup=2").body())
          .contains("'revoked'");

      target.runJob(restore + "&backup=1");

      assertThat(ClusterContents.readContents(target)).isEqualTo(firstContents);
    }
  }

  @Test
  void aClusterWithOtherTermsKeepsItsTimestamps() throws Exception {
    try (JobCluster target = startCluster(1)) {
      String timestamp = target.putGraph("urn:other", 1000, 1300);
      target.commitUpdate("DROP ALL");
      assertThat(target.awaitEnd(target.startJob(restore)).problem()).contains("other terms");
      assertThat(target.exportLines("?snapshot=" + timestamp)).hasSize(300);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aStreamThatEndsEarlyLeavesNoRole(boolean isOlderThanRetention) throws Exception {
    try (JobCluster target =
        isOlderThanRetention
            ? JobCluster.startOlderThanRetention(directory, root)
            : startCluster(1)) {
      byte[] stream = createStream(1);
      assertThat(sendStream(target, Arrays.copyOf(stream, stream.length - 1)).body())
          .contains("truncated");
      assertThat(sendStream(target, createStream(2)).statusCode()).isEqualTo(200);
      assertThat(ClusterContents.readContents(target)).isEqualTo(secondContents);
    }
  }

  @Test
  void aCancelledJobLeavesNoRoleAndExcludesAStreamUntilThen() throws Exception {
    try (JobCluster target = startCluster(1)) {
      List<Path> indexFiles = blockIndexes(name -> !name.contains("terms"));
      long jobId = target.startJob(restore + "&backup=1");
      target.awaitJob(jobId, job -> !job.problem().isEmpty());
      assertThat(target.getClient().sendRequest("GET", "/restore").statusCode()).isEqualTo(409);
      target.sendRequest("DELETE", "/jobs?id=" + jobId);
      unblockIndexes(indexFiles);
      target.runJob(restore);
      assertThat(ClusterContents.readContents(target)).isEqualTo(secondContents);
    }
  }

  @Test
  void admitsOneOfThreeConcurrentRestores() throws Exception {
    byte[] stream = createStream(2);
    try (JobCluster target = startCluster(3);
        ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      List<Callable<HttpResponse<String>>> requests =
          List.of(
              () ->
                  new TestClient(target.nodes.getUrl(1))
                      .sendRequest("POST", "/jobs/" + restore + "&backup=1"),
              () ->
                  new TestClient(target.nodes.getUrl(2))
                      .sendRequest("POST", "/jobs/" + restore + "&backup=1"),
              () -> sendStream(target, stream));
      List<ClusterContents> reportedContents = new ArrayList<>();
      for (Future<HttpResponse<String>> future : executor.invokeAll(requests)) {
        // A refusal during the upload may close the connection.
        int status = future.state() == Future.State.SUCCESS ? future.get().statusCode() : 0;
        if (status == 200) {
          reportedContents.add(secondContents);
        } else if (status == 202
            && target
                .awaitEnd(Json.MAPPER.readValue(future.get().body(), JobReport.class).id())
                .status()
                .equals("succeeded")) {
          reportedContents.add(firstContents);
        }
      }
      assertThat(reportedContents).containsExactly(ClusterContents.readContents(target));
    }
  }

  @Test
  void continuesIfItsNodeStopsWhileItMintsTerms() throws Exception {
    try (JobCluster target = startCluster(3)) {
      List<Path> indexFiles = blockIndexes(name -> name.contains("terms"));
      target.selectEndpoint(2);
      long jobId = target.startJob(restore + "&backup=1&outage-timeout=60");
      target.awaitJob(jobId, job -> !job.problem().isEmpty());
      target.nodes.stopNode(2);
      target.selectEndpoint(0);
      unblockIndexes(indexFiles);
      target.awaitResult(jobId);
      assertThat(ClusterContents.readContents(target)).isEqualTo(firstContents);
    }
  }

  private JobCluster startCluster(int nodeCount) throws Exception {
    return new JobCluster(directory, nodeCount, Map.of("backup-roots", root.toString()));
  }

  private byte[] createStream(int backupNumber) throws IOException {
    ByteArrayOutputStream stream = new ByteArrayOutputStream();
    new BackupDirectory(root.resolve("old"))
        .writeRestoreStream(backupNumber, true, stream, _ -> {});
    return stream.toByteArray();
  }

  private static HttpResponse<String> sendStream(JobCluster target, byte[] stream)
      throws Exception {
    return target.getClient().sendRequest("POST", "/restore?backup-timestamp=0", stream);
  }

  /**
   * Puts a directory in place of indexes of the first backup, so that a job retries their reads.
   */
  private List<Path> blockIndexes(Predicate<String> nameFilter) throws IOException {
    List<Path> files =
        MoreFiles.listFiles(root.resolve("old/1")).stream()
            .filter(file ->
                file.toString().endsWith(".index")
                    && nameFilter.test(file.getFileName().toString()))
            .toList();
    for (Path file : files) {
      Files.move(file, root.resolve(file.getFileName()));
      Files.createDirectory(file);
    }
    return files;
  }

  private void unblockIndexes(List<Path> files) throws IOException {
    // Without its manifest, the location is unavailable and not damaged.
    Path manifest = Files.move(root.resolve("old/1.manifest"), root.resolve("1.manifest"));
    for (Path file : files) {
      Files.move(root.resolve(file.getFileName()), file, StandardCopyOption.REPLACE_EXISTING);
    }
    Files.move(manifest, root.resolve("old/1.manifest"));
  }
}
