package org.nunatak.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nunatak.admin.backup.BackupDirectory;

/** An archive without a reported problem can be restored. */
@Timeout(240)
class ArchiveVerificationTest {
  @TempDir Path directory;
  @TempDir Path root;

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void theJobAndTheVerificationReportALostRecord(int indexFromEnd) throws Exception {
    try (JobCluster source = startCluster()) {
      long jobId = archiveCommits(source);
      Path record = listRecords().reversed().get(indexFromEnd);
      Path savedRecord = Files.move(record, root.resolve("saved"));

      assertThat(source.awaitEnd(source.startJob("verify?location=" + root)).status())
          .isEqualTo("failed");
      assertThat(source.awaitJob(jobId, job -> !job.problem().isEmpty()).problem())
          .contains("put the missing objects back");

      Files.move(savedRecord, record);
      source.awaitArchived(jobId, source.putGraph("urn:g", 5, 6));
      source.runJob("verify?location=" + root);
    }
  }

  @Test
  void theLocationAloneShowsThatItsLastRecordsAreLost() throws Exception {
    String firstTimestamp;
    List<Path> firstRecords;
    try (JobCluster source = startCluster()) {
      long jobId = source.startJob("archive?location=" + root);
      firstTimestamp = source.putGraph("urn:g", 0, 1);
      source.awaitArchived(jobId, firstTimestamp);
      firstRecords = listRecords();
      source.awaitArchived(jobId, source.putGraph("urn:g", 0, 2));
    }
    for (Path record : listRecords()) {
      if (!firstRecords.contains(record)) {
        Files.delete(record);
      }
    }

    assertThatThrownBy(new BackupDirectory(root)::verifyBackups).hasMessageContaining("has lost");
    try (JobCluster target = startCluster()) {
      String restore = "restore?location=" + root + "&until=";
      assertThat(target.getClient().sendRequest("POST", "/jobs/" + restore + "latest").body())
          .contains("has lost");
      assertThat(target.runJob(restore + firstTimestamp).statementCount()).isEqualTo(1);
    }
  }

  @Test
  void theLocationAloneShowsThatAnEarlierArchiveHasLostItsLastRecord() throws Exception {
    Path lostRecord;
    try (JobCluster source = startCluster()) {
      source.sendRequest("DELETE", "/jobs?id=" + archiveCommits(source));
      String firstArchiveId = getArchiveId(listRecords().getFirst());
      source.putGraph("urn:g", 0, 1);
      source.awaitArchived(
          source.startJob("archive?location=" + root), source.putGraph("urn:g", 0, 3));
      lostRecord =
          listRecords().stream()
              .filter(record -> getArchiveId(record).equals(firstArchiveId))
              .toList()
              .getLast();
    }
    BackupDirectory location = new BackupDirectory(root);
    location.verifyBackups();
    Files.delete(lostRecord);

    assertThatThrownBy(location::verifyBackups)
        .hasMessageContainingAll("has lost", lostRecord.getFileName().toString());
    try (JobCluster target = startCluster()) {
      assertThat(target.runJob("restore?until=latest&location=" + root).statementCount())
          .isEqualTo(3);
    }
  }

  @Test
  void noBackupReusesTheNumberOfTheLostManifestOfAnArchive() throws Exception {
    try (JobCluster source = startCluster()) {
      source.sendRequest("DELETE", "/jobs?id=" + archiveCommits(source));
      Path savedManifest = Files.move(root.resolve("1.manifest"), root.resolve("saved"));

      assertThat(source.awaitEnd(source.startJob("backup?location=" + root)).problem())
          .contains("loss of a manifest", "use another directory");

      Files.move(savedManifest, root.resolve("1.manifest"));
      assertThat(source.runJob("backup?location=" + root).backupNumber()).isEqualTo(2);
    }
  }

  @Test
  void anArchiveResumesDespiteADamagedLaterManifest() throws Exception {
    try (JobCluster source = startCluster()) {
      long jobId = archiveCommits(source);
      source.runJob("backup?location=" + root);
      source.nodes.stopNode(0);
      Files.write(root.resolve("2.manifest"), new byte[40]);
      source.nodes.startNodes(0);

      String timestamp = source.putGraph("urn:g", 0, 3);
      source.awaitArchived(jobId, timestamp);
      assertThat(source.awaitEnd(source.startJob("verify?location=" + root)).problem())
          .contains("2.manifest");
      assertThat(source.awaitEnd(source.startJob("backup?location=" + root)).problem())
          .contains("2.manifest", "use another directory");
      try (JobCluster target = startCluster()) {
        target.runJob("restore?location=" + root + "&until=" + timestamp);
        assertThat(target.exportLines("")).isEqualTo(source.exportLines(""));
      }
    }
  }

  private static String getArchiveId(Path record) {
    String name = record.getFileName().toString();
    return name.substring(0, name.indexOf('-'));
  }

  @Test
  void aLocalVerificationReadsTheArchive() throws Exception {
    try (JobCluster source = startCluster()) {
      archiveCommits(source);
    }
    BackupDirectory location = new BackupDirectory(root);
    location.verifyBackups();
    Path record = listRecords().reversed().get(1);
    Files.write(record, Arrays.copyOf(Files.readAllBytes(record), 20));
    assertThatThrownBy(location::verifyBackups)
        .hasMessageContaining(record.getFileName().toString());
  }

  @Test
  void aRestoreFindsADamagedRecordBeforeItsFirstCommit() throws Exception {
    try (JobCluster source = startCluster()) {
      source.putGraph("urn:first", 0, 1);
      long jobId = archiveCommits(source);
      // The rows alone exceed the 2 MiB that a record holds itself.
      source.awaitArchived(jobId, source.putGraph("urn:g", 0, 70_000));
    }
    for (Path file : MoreFiles.listFiles(root.resolve("archive-data"))) {
      Files.write(file, new byte[(int) Files.size(file)]);
    }
    assertFailsWithoutACommit("&until=latest");
  }

  @Test
  void aRestoreFindsADamagedLastSnapshotBeforeItsFirstCommit() throws Exception {
    try (JobCluster source = startCluster()) {
      source.commitUpdate("INSERT DATA { <urn:a> <urn:p> 1 }");
      source.sendRequest("POST", "/snapshots?name=paper");
      source.runJob("backup?location=" + root);
      source.commitUpdate("INSERT DATA { <urn:a> <urn:p> 2 }");
      source.runJob("backup?location=" + root);
    }
    for (Path file : MoreFiles.listFiles(root.resolve("2"))) {
      if (file.toString().endsWith(".data")) {
        Files.write(file, new byte[(int) Files.size(file)]);
      }
    }
    assertThatThrownBy(() -> new BackupDirectory(root).verifyLaterCommits(2))
        .hasMessageContaining("checksum");
    assertFailsWithoutACommit("");
  }

  private void assertFailsWithoutACommit(String parameters) throws Exception {
    try (JobCluster target = startCluster()) {
      assertThat(target.awaitEnd(target.startJob("restore?location=" + root + parameters)).status())
          .isEqualTo("failed");
      assertThat(target.exportLines("")).isEmpty();
    }
  }

  @Test
  void aRolledBackClusterAddsNoLocalBackup() throws Exception {
    try (JobCluster source = startCluster()) {
      long jobId = archiveCommits(source);
      source.nodes.stopNode(0);
      FileUtils.copyDirectory(directory.toFile(), root.resolve("copy").toFile());
      source.nodes.startNodes(0);
      source.awaitArchived(jobId, source.commitUpdate("DROP ALL"));
      source.nodes.stopNode(0);
      FileUtils.cleanDirectory(directory.toFile());
      FileUtils.copyDirectory(root.resolve("copy").toFile(), directory.toFile());
      source.startCopiedNode();

      assertThatThrownBy(() ->
              new BackupDirectory(root)
                  .addBackup(
                      request -> {
                        throw new IOException(sendBackupRequest(source, request));
                      },
                      _ -> {}))
          .hasMessageContaining("commits that this cluster lacks");
    }
  }

  private static String sendBackupRequest(JobCluster source, byte[] request) {
    try {
      return source.getClient().sendRequest("POST", "/backup", request).body();
    } catch (Exception failure) {
      throw new IllegalStateException(failure);
    }
  }

  private JobCluster startCluster() throws Exception {
    return new JobCluster(directory, 1, Map.of("backup-roots", root.toString(), "retention", "1h"));
  }

  private long archiveCommits(JobCluster source) throws Exception {
    long jobId = source.startJob("archive?location=" + root);
    for (int index = 0; index < 2; index++) {
      source.awaitArchived(jobId, source.putGraph("urn:g", index, index + 1));
    }
    return jobId;
  }

  private List<Path> listRecords() throws IOException {
    return MoreFiles.listFiles(root.resolve("archive")).stream().sorted().toList();
  }
}
