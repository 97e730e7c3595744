package org.nunatak.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nunatak.admin.backup.BackupDirectory;
import org.nunatak.protocol.AccessRules;
import org.nunatak.protocol.GraphPermissions;
import org.nunatak.runtime.Deadline;

/** Backups, restores and exports that the nodes write to a shared directory. */
@Timeout(240)
class BackupJobTest {
  @TempDir Path directory;
  @TempDir Path root;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsBoundShapesThroughRestartAndRestore(boolean isOlderThanRetention) throws Exception {
    String query = "?location=" + root + "/backups";
    Map<String, String> settings = Map.of("backup-roots", root.toString());
    try (JobCluster source = new JobCluster(directory, 1, settings)) {
      source.commitUpdate(
          "PREFIX sh: <http://www.w3.org/ns/shacl#> INSERT DATA { <urn:s> <urn:p> 1 "
              + "GRAPH <urn:shapes> { [] sh:targetObjectsOf <urn:p>; sh:nodeKind sh:IRI } }");
      source.sendRequest("PUT", "/shapes?shapes=urn:shapes&graph=default&skip-validation");
      source.nodes.stopNode(0);
      source.nodes.startNodes(0);
      source.runJob("backup" + query);
    }
    try (JobCluster target =
        isOlderThanRetention
            ? JobCluster.startOlderThanRetention(directory, root)
            : new JobCluster(directory, 1, settings)) {
      target.runJob("restore" + query);
      assertThat(target.getClient().sendUpdate("INSERT DATA { <urn:s> <urn:p> 2 }").statusCode())
          .isEqualTo(422);
      target.commitUpdate("DROP DEFAULT");
      assertThat(target.awaitEnd(target.startJob("restore" + query + "&default")).problem())
          .contains("SHACL validation failed");
    }
  }

  @Test
  void restoresAnIncrementalBackupThatAnotherNodeHasCompleted() throws Exception {
    Path mount = Files.createDirectory(root.resolve("mount"));
    String query = "?location=" + mount + "/backups";
    Map<String, String> settings = Map.of("backup-roots", mount.toString(), "retention", "1s");
    List<String> expectedLines;
    try (JobCluster source = new JobCluster(directory, 3, settings)) {
      source.putGraph("urn:g", 0, 60_000);
      long fullByteCount = source.runJob("backup" + query).byteCount();
      assertThat(source.runJob("backup" + query).byteCount()).isZero();

      // A file in place of its directory keeps the backup from storing anything.
      Path obstacle = Files.createFile(mount.resolve("backups/3"));
      String timestamp = source.commitUpdate("INSERT DATA { _:b <urn:p> 'a new term' }");
      expectedLines = source.exportLines("");
      long jobId = source.startJob("backup" + query);
      assertThat(source.awaitJob(jobId, job -> !job.problem().isEmpty()).problem())
          .contains("cannot access");
      source.commitUpdate("DROP ALL");
      source.nodes.stopNode(0);
      source.selectEndpoint(1);
      Files.delete(obstacle);
      assertThat(source.awaitResult(jobId).byteCount()).isBetween(1L, fullByteCount / 10);
      source.awaitCollected(timestamp);
    }
    try (JobCluster target = new JobCluster(directory, 2, settings)) {
      assertThat(target.runJob("restore" + query).statementCount()).isEqualTo(60_001);
      assertThat(target.exportLines("")).isEqualTo(expectedLines);
      target.assertConsistent();
      assertThat(target.getClient().sendRequest("POST", "/jobs/restore" + query).body())
          .contains("has statements");

      target.commitUpdate("DROP DEFAULT");
      target.runJob("restore" + query + "&default");
      assertThat(target.runJob("export?location=" + mount + "/export").statementCount())
          .isEqualTo(60_001);
      assertThat(readExport(mount.resolve("export"))).isEqualTo(expectedLines);
      assertThat(target.awaitEnd(target.startJob("export?location=" + mount + "/export")).problem())
          .contains("not empty");
      assertThat(target.runJob("export?default&location=" + mount + "/default").statementCount())
          .isOne();

      assertThat(target.runJob("verify" + query).backupNumber()).isEqualTo(3);
      Path dataFile = listFiles(mount.resolve("backups/1"), ".data").getFirst();
      Files.write(dataFile, new byte[(int) Files.size(dataFile)]);
      assertThat(target.awaitEnd(target.startJob("verify" + query)).problem())
          .contains(dataFile.getFileName().toString());
    }
  }

  @Test
  void carriesNamedSnapshotsAndRoles() throws Exception {
    Map<String, String> settings = Map.of("backup-roots", root.toString(), "retention", "1s");
    String query = "?location=" + root;
    Map<String, List<String>> expectedLinesByName = new LinkedHashMap<>();
    String expectedRoles;
    try (JobCluster source = new JobCluster(directory, 1, settings)) {
      source
          .nodes
          .getNode(0)
          .getGateway()
          .getAccess()
          .putRole(
              new AccessRules.GraphRole(
                  "readers", List.of("ada"), List.of(), GraphPermissions.NONE),
              new Deadline(Duration.ofMinutes(1)));
      expectedRoles = source.sendRequest("GET", "/roles");
      assertThat(expectedRoles).contains("ada");
      long jobId = 0;
      for (int release = 0; release < 4; release++) {
        String timestamp = source.putGraph("urn:g", 10 * release, 100 + 20 * release);
        source.sendRequest("POST", "/snapshots?name=r" + release);
        expectedLinesByName.put("r" + release, source.exportLines(""));
        if (release == 1) {
          source.commitUpdate("DROP ALL");
          source.awaitCollected(timestamp);
          source.runJob("export" + query + "/export&snapshot=r0");
          assertThat(readExport(root.resolve("export"))).isEqualTo(expectedLinesByName.get("r0"));
          source.runJob("backup" + query);
          jobId = source.startJob("archive" + query);
        }
      }
      source.awaitArchived(jobId, source.commitUpdate("DROP ALL"));
    }

    try (JobCluster target = new JobCluster(directory, 2, settings)) {
      target.runJob("restore" + query + "&until=latest");
      assertRestored(target, expectedLinesByName, expectedRoles);
    }

    expectedLinesByName.keySet().retainAll(List.of("r0", "r1"));
    ByteArrayOutputStream stream = new ByteArrayOutputStream();
    new BackupDirectory(root).writeRestoreStream(2, true, stream, _ -> {});
    try (JobCluster target = new JobCluster(directory, 1, Map.of())) {
      assertThat(
              target
                  .getClient()
                  .sendRequest("POST", "/restore?backup-timestamp=0", stream.toByteArray())
                  .body())
          .contains("\"statementCount\":0");
      assertRestored(target, expectedLinesByName, expectedRoles);
    }
  }

  private static void assertRestored(
      JobCluster cluster, Map<String, List<String>> expectedLinesByName, String expectedRoles)
      throws Exception {
    for (Map.Entry<String, List<String>> entry : expectedLinesByName.entrySet()) {
      assertThat(cluster.exportLines("?snapshot=" + entry.getKey()))
          .as(entry.getKey())
          .isEqualTo(entry.getValue());
    }
    assertThat(cluster.exportLines("")).isEmpty();
    assertThat(cluster.sendRequest("GET", "/roles")).isEqualTo(expectedRoles);
  }

  @Test
  void refusesToExtendADamagedBackup() throws Exception {
    try (JobCluster cluster =
        new JobCluster(directory, 1, Map.of("backup-roots", root.toString()))) {
      cluster.putGraph("urn:g", 0, 1);
      cluster.runJob("backup?location=" + root);
      List<Path> dataFiles = listFiles(root.resolve("1"), ".data");
      assertThat(dataFiles).as("the files of terms and of statements").hasSizeGreaterThan(1);
      for (Path dataFile : dataFiles) {
        byte[] intact = Files.readAllBytes(dataFile);
        byte[] damaged = intact.clone();
        damaged[damaged.length - 1] ^= 1;
        Files.write(dataFile, damaged);
        assertThat(cluster.awaitEnd(cluster.startJob("backup?location=" + root)).problem())
            .contains(dataFile.getFileName().toString(), "use another directory");
        Files.write(dataFile, intact);
      }
      assertThat(cluster.runJob("backup?location=" + root).backupNumber()).isEqualTo(2);
    }
  }

  @Test
  void refusesLocationsOutsideTheRoots() throws Exception {
    Files.createSymbolicLink(root.resolve("link"), directory);
    try (JobCluster cluster =
        new JobCluster(directory, 1, Map.of("backup-roots", root.toString()))) {
      for (String location :
          List.of(
              directory.toString(),
              root + "-sibling",
              root + "/../" + directory.getFileName(),
              root + "/link/backups",
              root + "/" + directory,
              "backups",
              "s3://bucket/backups")) {
        assertThat(
                cluster
                    .getClient()
                    .sendRequest("POST", "/jobs/backup?location=" + location)
                    .statusCode())
            .as(location)
            .isEqualTo(400);
      }
    }
  }

  private static List<String> readExport(Path location) throws IOException {
    assertThat(location.resolve("_SUCCESS")).exists();
    List<String> lines = new ArrayList<>();
    for (Path file : listFiles(location, ".nq.gz")) {
      try (InputStream input = new GZIPInputStream(Files.newInputStream(file))) {
        lines.addAll(new String(input.readAllBytes(), StandardCharsets.UTF_8).lines().toList());
      }
    }
    return lines.stream().sorted().toList();
  }

  private static List<Path> listFiles(Path location, String suffix) throws IOException {
    return MoreFiles.listFiles(location).stream()
        .filter(file -> file.toString().endsWith(suffix))
        .toList();
  }
}
