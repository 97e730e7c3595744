package org.nunatak.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.nunatak.admin.job.JobReport;
import org.nunatak.protocol.AccessRules;
import org.nunatak.protocol.GraphPermissions;
import org.nunatak.runtime.Deadline;

/** Continuous archiving, and restores to a point in time. */
@Timeout(240)
class ArchiveTest {
  @TempDir Path directory;
  @TempDir Path root;

  @Test
  void restoresTimestampsAndTimesAcrossARestart() throws Exception {
    Map<String, String> settings = Map.of("backup-roots", root.toString());
    String query = "?location=" + root;
    Map<String, List<String>> expectedLinesByTarget = new LinkedHashMap<>();
    try (JobCluster source = new JobCluster(directory, 1, settings)) {
      source.putGraph("urn:g", 0, 100);
      long jobId = source.startJob("archive" + query);
      // The rows alone exceed the 2 MiB that a record holds itself.
      source.awaitArchived(jobId, source.putGraph("urn:g", 50, 70_000));
      assertThat(root.resolve("archive-data")).isNotEmptyDirectory();
      source.commitUpdate("INSERT DATA { <urn:a> <urn:p> 'the first term' }");
      String timestamp = source.commitUpdate("DELETE DATA { <urn:a> <urn:p> 'the first term' }");
      expectedLinesByTarget.put(timestamp, source.exportLines(""));
      source.awaitArchived(
          jobId, source.commitUpdate("INSERT DATA { <urn:a> <urn:p> 'the first term' }"));

      source.nodes.stopNode(0);
      source.nodes.startNodes(0);
      source.putGraph("urn:g", 0, 10);
      timestamp = source.commitUpdate("INSERT DATA { <urn:a> <urn:p> 'the second term' }");
      String patch = source.sendRequest("GET", "/changes?after=" + (Long.parseLong(timestamp) - 1));
      String time = patch.replaceAll("(?s).*H time \"([^\"]+).*", "$1");
      expectedLinesByTarget.put(time, source.exportLines("?snapshot=" + time));
      source.awaitArchived(jobId, source.commitUpdate("DROP DEFAULT"));
      expectedLinesByTarget.put("latest", source.exportLines(""));
    }
    for (Map.Entry<String, List<String>> entry : expectedLinesByTarget.entrySet()) {
      try (JobCluster target = new JobCluster(directory, 1, settings)) {
        target.runJob("restore" + query + "&until=" + entry.getKey());
        assertThat(target.exportLines("")).as(entry.getKey()).isEqualTo(entry.getValue());
        target.assertConsistent();
      }
    }
    try (JobCluster target = new JobCluster(directory, 1, settings)) {
      String request = "/jobs/restore" + query + "&until=";
      assertThat(target.getClient().sendRequest("POST", request + "2999-01-01T00:00:00Z").body())
          .contains("the archive ends at");
      assertThat(target.getClient().sendRequest("POST", request + "2001-01-01T00:00:00Z").body())
          .contains("has a gap");
      Files.delete(MoreFiles.listFiles(root.resolve("archive")).stream().sorted().toList().get(1));
      assertThat(target.getClient().sendRequest("POST", request + "latest").body())
          .contains("has a gap after timestamp");
    }
  }

  @Test
  void restoresTheBindingsOfATimestampWithinARecord() throws Exception {
    Map<String, String> settings = Map.of("backup-roots", root.toString());
    String query = "?location=" + root;
    String timestamp;
    try (JobCluster source = new JobCluster(directory, 1, settings)) {
      source.commitUpdate(
          "PREFIX sh: <http://www.w3.org/ns/shacl#> INSERT DATA { "
              + "GRAPH <urn:shapes> { [] sh:targetObjectsOf <urn:p>; sh:nodeKind sh:IRI } }");
      source.sendRequest("PUT", "/shapes?shapes=urn:shapes&graph=default");
      long jobId = source.startJob("archive" + query);
      source.awaitArchived(jobId, source.commitUpdate("INSERT DATA { <urn:a> <urn:p> <urn:b> }"));
      source.sendRequest("DELETE", "/shapes?shapes=urn:shapes");
      timestamp = source.commitUpdate("INSERT DATA { <urn:a> <urn:p> 1 }");
      source.awaitArchived(jobId, source.commitUpdate("DROP DEFAULT"));
    }
    try (JobCluster target = new JobCluster(directory, 1, settings)) {
      target.runJob("restore" + query + "&until=" + timestamp);
      assertThat(target.sendRequest("GET", "/shapes")).doesNotContain("urn:shapes");
    }
  }

  @Test
  void restoresTheRolesAndBindingsBetweenTwoChangesOfOneRound() throws Exception {
    Map<String, String> settings = Map.of("backup-roots", root.toString());
    String archive = "?location=" + root + "/archived";
    String backup = "?location=" + root + "/earlier";
    String timestamp;
    Instant time;
    try (JobCluster source = new JobCluster(directory, 1, settings)) {
      source.commitUpdate(
          "PREFIX sh: <http://www.w3.org/ns/shacl#> INSERT DATA { "
              + "GRAPH <urn:shapes> { [] sh:targetObjectsOf <urn:p>; sh:nodeKind sh:IRI } }");
      setRoleUser(source, "revoked");
      long jobId = source.startJob("archive" + archive);
      source.awaitArchived(jobId, "0");
      setRoleUser(source, "granted");
      source.sendRequest("PUT", "/shapes?shapes=urn:shapes&graph=default");
      timestamp = source.putGraph("urn:secret", 0, 1);
      // The cluster's clock is sampled, and may differ by a few milliseconds.
      Thread.sleep(100);
      time = Instant.ofEpochMilli(System.currentTimeMillis());
      Thread.sleep(100);
      source.sendRequest("DELETE", "/shapes?shapes=urn:shapes");
      setRoleUser(source, "later");
      source.awaitArchived(jobId, source.commitUpdate("DROP ALL"));
      source.runJob("backup" + backup + "&snapshot=" + timestamp);
    }
    for (String point : List.of(timestamp, time.toString())) {
      try (JobCluster target = new JobCluster(directory, 1, settings)) {
        target.runJob("restore" + archive + "&until=" + point);
        assertThat(listRoleUsers(target)).containsExactly("granted");
        assertThat(target.sendRequest("GET", "/shapes")).contains("urn:shapes");
      }
    }
    try (JobCluster target = new JobCluster(directory, 1, settings)) {
      target.runJob("restore" + backup);
      assertThat(target.sendRequest("GET", "/shapes")).contains("urn:shapes");
      assertThat(listRoleUsers(target)).containsExactly("later");
    }
  }

  @Test
  void aRolledBackClusterAddsNothingToTheLocation() throws Exception {
    try (JobCluster cluster =
        new JobCluster(directory, 1, Map.of("backup-roots", root.toString()))) {
      String query = "?location=" + root + "/main";
      long jobId = cluster.startJob("archive" + query);
      cluster.awaitArchived(jobId, cluster.commitUpdate("INSERT DATA { <urn:a> <urn:p> 1 }"));
      cluster.nodes.stopNode(0);
      FileUtils.copyDirectory(directory.toFile(), root.resolve("copy").toFile());
      cluster.nodes.startNodes(0);
      // Without a new term, only the timestamps show the rollback.
      cluster.awaitArchived(jobId, cluster.commitUpdate("INSERT DATA { <urn:a> <urn:p> 2 }"));
      cluster.nodes.stopNode(0);
      FileUtils.cleanDirectory(directory.toFile());
      FileUtils.copyDirectory(root.resolve("copy").toFile(), directory.toFile());
      cluster.startCopiedNode();
      cluster.commitUpdate("INSERT DATA { <urn:a> <urn:p> 3 }");

      assertThat(cluster.awaitEnd(jobId).problem()).contains("commits that this cluster lacks");
      assertThat(cluster.awaitEnd(cluster.startJob("backup" + query)).problem())
          .contains("commits that this cluster lacks");
    }
  }

  @Test
  void anUnreachableArchiveStopsNoCommitAndFailsAfterItsTimeout() throws Exception {
    Path mount = Files.createDirectory(root.resolve("mount"));
    try (JobCluster cluster =
        new JobCluster(directory, 1, Map.of("backup-roots", mount.toString(), "retention", "1s"))) {
      long jobId = cluster.startJob("archive?outage-timeout=6&location=" + mount);
      cluster.awaitArchived(jobId, "0");
      Files.move(mount, root.resolve("unmounted"));
      String timestamp = cluster.commitUpdate("INSERT DATA { <urn:a> <urn:p> 1 }");

      JobReport job = cluster.awaitEnd(jobId);
      assertThat(job.problem()).contains("no progress", mount.toString());
      assertThat(job.archiveLagSeconds()).isGreaterThan(6);
      assertThat(cluster.sendRequest("GET", "/metrics"))
          .containsPattern("\nnunatak_archive_lag_seconds\\S* [1-9]");
      while (cluster.getClient().sendRequest("GET", "/export?snapshot=" + timestamp).statusCode()
          != 410) {
        Thread.sleep(50);
      }
    }
  }

  private static void setRoleUser(JobCluster cluster, String user) {
    cluster
        .nodes
        .getNode(0)
        .getGateway()
        .getAccess()
        .putRole(
            new AccessRules.GraphRole("team", List.of(user), List.of(), GraphPermissions.NONE),
            new Deadline(Duration.ofMinutes(1)));
  }

  private static List<String> listRoleUsers(JobCluster cluster) {
    return cluster
        .nodes
        .getNode(0)
        .getGateway()
        .getAccess()
        .fetchRules(Duration.ofMinutes(1))
        .roles()
        .getFirst()
        .users();
  }
}
