package org.nunatak.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nunatak.admin.job.JobResult;
import org.nunatak.protocol.NamedSnapshot;

/** A restore to a point has the names, roles and bindings of that point, or is refused. */
@Timeout(240)
class RestoredCatalogTest {
  @TempDir Path directory;
  @TempDir Path root;
  private Path mount;
  private JobCluster source;

  @BeforeEach
  void startSource() throws Exception {
    mount = Files.createDirectory(root.resolve("mount"));
    source = startCluster();
  }

  @AfterEach
  void stopSource() throws IOException {
    source.close();
  }

  @Test
  void keepsANameThatWasDroppedAfterTheTime() throws Exception {
    long jobId = startArchive();
    source.putGraph("urn:g", 0, 1);
    source.sendRequest("POST", "/snapshots?name=paper");
    source.commitUpdate("DROP ALL");
    ClusterContents expected = ClusterContents.readContents(source);
    String time = ClusterContents.readTime();
    source.sendRequest("DELETE", "/snapshots?name=paper");
    source.awaitArchived(jobId, source.putGraph("urn:g", 1, 2));

    assertRestored(time, expected);
  }

  @Test
  void takesNamesOfSnapshotsBeforeTheLastBackupFromThePoint() throws Exception {
    long jobId = startArchive();
    source.putGraph("urn:g", 0, 1);
    source.sendRequest("POST", "/snapshots?name=release");
    source.sendRequest("POST", "/snapshots?name=dropped");
    String unnamedTimestamp = source.putGraph("urn:g", 1, 2);
    source.putGraph("urn:g", 2, 3);
    source.sendRequest("POST", "/snapshots?name=nightly");
    source.putGraph("urn:g", 3, 4);
    source.runJob("backup?location=" + mount);
    source.sendRequest("DELETE", "/snapshots?name=release");
    source.sendRequest("DELETE", "/snapshots?name=dropped");
    source.sendRequest("POST", "/snapshots?name=release&snapshot=nightly");
    String timestamp = source.putGraph("urn:g", 4, 5);
    ClusterContents expected = ClusterContents.readContents(source);
    source.sendRequest("POST", "/snapshots?name=paper&snapshot=" + unnamedTimestamp);
    source.awaitArchived(jobId, source.putGraph("urn:g", 5, 6));

    assertRestored(timestamp, expected);
    assertRestored("latest", ClusterContents.readContents(source));
  }

  @Test
  void storesASnapshotBeforeTheArchiveThatGetsANameLater() throws Exception {
    String earlierTimestamp = source.putGraph("urn:g", 0, 1);
    source.putGraph("urn:g", 1, 2);
    long jobId = startArchive();
    source.sendRequest("POST", "/snapshots?name=paper&snapshot=" + earlierTimestamp);
    String timestamp = source.putGraph("urn:g", 2, 3);
    ClusterContents expected = ClusterContents.readContents(source);
    source.awaitArchived(jobId, source.putGraph("urn:g", 3, 4));

    assertRestored(timestamp, expected);
  }

  @Test
  void startsAnotherBackupForANameIfTheFirstIsCancelled() throws Exception {
    String earlierTimestamp = source.putGraph("urn:g", 0, 1);
    source.putGraph("urn:g", 1, 2);
    long jobId = startArchive();
    // A regular file at the path of the directory of backup 2 keeps that backup retrying.
    Path conflictingFile = Files.createFile(mount.resolve("2"));
    source.sendRequest("POST", "/snapshots?name=paper&snapshot=" + earlierTimestamp);

    source.sendRequest("DELETE", "/jobs?id=" + source.awaitJobOfKind("backup").id());
    Files.delete(conflictingFile);

    source.awaitArchived(jobId, source.putGraph("urn:g", 2, 3));
    assertRestored("latest", ClusterContents.readContents(source));
  }

  @Test
  void restoresASourceThatReplacesOneOfTheMaximumNumberOfNames() throws Exception {
    String timestamp = source.putGraph("urn:g", 0, 1);
    for (int index = 0; index < NamedSnapshot.MAX_COUNT; index++) {
      source.sendRequest("POST", "/snapshots?name=n%d&snapshot=%s".formatted(index, timestamp));
    }
    long jobId = startArchive();
    source.putGraph("urn:g", 1, 2);
    source.sendRequest("DELETE", "/snapshots?name=n0");
    source.sendRequest("POST", "/snapshots?name=newest");
    source.awaitArchived(jobId, source.putGraph("urn:g", 2, 3));

    assertRestored("latest", ClusterContents.readContents(source));
  }

  @Test
  void aBackupOfTheTimestampAddsNoLaterGrant() throws Exception {
    ClusterContents.putRole(source, "team", "ada");
    long jobId = startArchive();
    String timestamp = source.putGraph("urn:g", 0, 1);
    ClusterContents expected = ClusterContents.readContents(source);
    ClusterContents.putRole(source, "team", "mallory");
    source.runJob("backup?location=" + mount + "&snapshot=" + timestamp);
    source.awaitArchived(jobId, source.putGraph("urn:g", 1, 2));

    assertRestored(timestamp, expected);
  }

  @Test
  void refusesATimestampThatOnlyABackupWithLaterGrantsHas() throws Exception {
    String timestamp = source.putGraph("urn:g", 0, 1);
    ClusterContents.putRole(source, "team", "mallory");
    source.runJob("backup?location=" + mount + "&snapshot=" + timestamp);
    long laterTimestamp = source.runJob("backup?location=" + mount).timestamp();

    assertRefused(timestamp, "--backup 1");
    assertRestored(Long.toString(laterTimestamp), ClusterContents.readContents(source));
  }

  @ParameterizedTest
  @ValueSource(strings = {"role", "name", "binding"})
  void refusesAReleasedTimestampIfTheCatalogHasChanged(String kind) throws Exception {
    ClusterContents.insertShapes(source);
    long jobId = startArchive();
    interruptStorage(jobId);
    switch (kind) {
      case "role" -> ClusterContents.putRole(source, "team", "ada");
      case "name" -> source.sendRequest("POST", "/snapshots?name=paper");
      default -> source.sendRequest("PUT", "/shapes?shapes=urn:shapes&graph=default");
    }
    String timestamp = source.putGraph("urn:g", 0, 1);
    switch (kind) {
      case "role" -> ClusterContents.putRole(source, "team", "mallory");
      case "name" -> source.sendRequest("DELETE", "/snapshots?name=paper");
      default -> source.sendRequest("DELETE", "/shapes?shapes=urn:shapes");
    }
    releaseLogAndResume(jobId);

    assertRefused(timestamp, "lacks the roles, shapes and snapshot names");
    assertRestored("latest", ClusterContents.readContents(source));
  }

  @Test
  void refusesAReleasedTimeAndRestoresItsTimestamp() throws Exception {
    source.putGraph("urn:g", 0, 1);
    ClusterContents.putRole(source, "team", "ada");
    source.sendRequest("POST", "/snapshots?name=paper");
    long jobId = startArchive();
    interruptStorage(jobId);
    String timestamp = source.putGraph("urn:g", 1, 2);
    ClusterContents expected = ClusterContents.readContents(source);
    String time = ClusterContents.readTime();
    source.commitUpdate("DROP ALL");
    releaseLogAndResume(jobId);

    assertRefused(time, "lacks the times");
    assertRestored(timestamp, expected);
  }

  private JobCluster startCluster() throws Exception {
    return new JobCluster(
        directory, 1, Map.of("backup-roots", mount.toString(), "max-log-size", "1m"));
  }

  private long startArchive() throws Exception {
    long jobId = source.startJob("archive?location=" + mount);
    source.awaitArchived(jobId, "0");
    return jobId;
  }

  private void interruptStorage(long jobId) throws Exception {
    source.awaitArchived(jobId, source.commitUpdate("INSERT DATA { <urn:a> <urn:p> 1 }"));
    Files.move(mount, root.resolve("unmounted"));
    source.awaitJob(jobId, job -> !job.problem().isEmpty());
  }

  private void releaseLogAndResume(long jobId) throws Exception {
    ClusterContents.releaseLog(source);
    Files.move(root.resolve("unmounted"), mount);
    source.awaitArchived(jobId, source.commitUpdate("INSERT DATA { <urn:a> <urn:p> 2 }"));
  }

  private void assertRestored(String point, ClusterContents expected) throws Exception {
    try (JobCluster target = startCluster()) {
      JobResult result = target.runJob("restore?location=" + mount + "&until=" + point);
      assertThat(ClusterContents.readContents(target)).isEqualTo(expected);
      assertThat(result.statementCount()).isEqualTo(expected.lines().size());
    }
  }

  private void assertRefused(String point, String expectedMessage) throws Exception {
    try (JobCluster target = startCluster()) {
      HttpResponse<String> response =
          target
              .getClient()
              .sendRequest("POST", "/jobs/restore?location=" + mount + "&until=" + point);
      assertThat(response.statusCode()).isEqualTo(400);
      assertThat(response.body()).contains(expectedMessage);
    }
  }
}
