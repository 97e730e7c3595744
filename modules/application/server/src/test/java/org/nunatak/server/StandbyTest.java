package org.nunatak.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Stopwatch;
import com.google.common.io.MoreFiles;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.nunatak.admin.backup.StandbyReport;
import org.nunatak.protocol.AccessRules;
import org.nunatak.protocol.GraphPermissions;
import org.nunatak.protocol.SiteState;
import org.nunatak.runtime.Deadline;
import org.nunatak.server.http.Json;
import org.nunatak.server.monitoring.StatusReport;

/** A second cluster that follows an archive, and its promotion. */
@Timeout(180)
class StandbyTest {
  private static final String COUNT_QUERY = "/sparql?query=SELECT(COUNT(*)AS?n)%7B?s?p?o%7D";

  @TempDir Path directory;
  @TempDir Path root;

  private final List<JobCluster> clusters = new ArrayList<>();
  private JobCluster primary;
  private long archiveJobId;

  @BeforeEach
  void startPrimary() throws Exception {
    primary = startCluster(1);
    primary.putGraph("urn:g", 0, 100);
  }

  @AfterEach
  void closeClusters() throws Exception {
    for (JobCluster cluster : clusters.reversed()) {
      cluster.close();
    }
  }

  @Test
  void servesTheSnapshotsOfThePrimaryAcrossRestartsOfBoth() throws Exception {
    startArchive();
    JobCluster standby = startStandby(3);
    Map<String, List<String>> linesByTimestamp = new LinkedHashMap<>();
    for (int round = 0; round < 4; round++) {
      primary.putGraph("urn:g", 10 * round, round == 1 ? 70_000 : 200);
      String timestamp =
          primary.commitUpdate("INSERT DATA { [] <urn:p> 'round %d' }".formatted(round));
      standby.selectEndpoint(round % 3);
      awaitSnapshot(standby, timestamp);
      linesByTimestamp.put(timestamp, primary.exportLines(""));
      assertThat(standby.exportLines("")).isEqualTo(linesByTimestamp.get(timestamp));
      HttpResponse<String> response = standby.getClient().sendRequest("GET", COUNT_QUERY);
      String servedTimestamp = response.headers().firstValue("Nunatak-Snapshot").orElseThrow();
      assertThat(primary.sendRequest("GET", COUNT_QUERY + "&snapshot=" + servedTimestamp))
          .isEqualTo(response.body());
      if (round == 1) {
        primary.nodes.stopNode(0);
        primary.nodes.startNodes(0);
      } else if (round == 2) {
        for (int index = 0; index < 3; index++) {
          standby.nodes.stopNode(index);
        }
        standby.nodes.startNodes(0, 1, 2);
      }
    }
    for (Map.Entry<String, List<String>> entry : linesByTimestamp.entrySet()) {
      assertThat(standby.exportLines("?snapshot=" + entry.getKey())).isEqualTo(entry.getValue());
    }
    assertStatus(standby, "GET", "/export?snapshot=1", 410);
    assertStatus(
        standby, "GET", "/export?snapshot=" + (fetchReport(standby).snapshot() + 1_000_000), 503);
    assertThat(standby.sendRequest("GET", "/metrics")).contains("\nnunatak_standby_lag_seconds");
    standby.assertConsistent();
  }

  @Test
  void refusesWritesUntilItsPromotionFencesThePrimary() throws Exception {
    startArchive();
    JobCluster standby = startStandby(1);
    assertThat(standby.getClient().sendUpdate("DROP ALL").statusCode()).isEqualTo(403);
    assertThat(
            standby
                .getClient()
                .sendText("PUT", "/data?graph=urn:x", "text/turtle", "<a:a> <a:b> 1 .")
                .statusCode())
        .isEqualTo(403);
    for (String target :
        List.of(
            "/snapshots?name=x",
            "/revert?all&to=1",
            "/jobs/archive?location=" + root + "/other",
            "/shapes?shapes=urn:g&graph=default")) {
      assertStatus(standby, target.startsWith("/shapes") ? "PUT" : "POST", target, 403);
    }
    String timestamp = primary.commitUpdate("INSERT DATA { <urn:a> <urn:p> 'the last commit' }");
    List<String> expectedLines = primary.exportLines("");
    primary.awaitArchived(archiveJobId, timestamp);

    StandbyReport report = promoteCluster(standby, "");
    assertThat(report.lastCommit()).isEqualTo(Long.valueOf(timestamp));
    assertThat(standby.exportLines("")).isEqualTo(expectedLines);
    assertThat(Long.parseLong(standby.commitUpdate("INSERT DATA { <urn:a> <urn:p> 'a new term' }")))
        .isGreaterThan(report.snapshot());
    assertThat(standby.exportLines("?snapshot=" + report.snapshot())).isEqualTo(expectedLines);
    standby.assertConsistent();

    // The primary finds the seal when it archives its next commit, which is lost.
    primary.getClient().sendUpdate("INSERT DATA { <urn:a> <urn:p> 'a lost commit' }");
    awaitReport(primary, state -> state.mode().equals("fenced"));
    assertThat(primary.getClient().sendUpdate("DROP ALL").body()).contains("has been promoted");
    assertThat(primary.sendRequest("GET", "/changes?after=" + timestamp)).contains("a lost commit");
    assertStatus(primary, "POST", "/standby/promote", 409);

    JobCluster restored = startCluster(1);
    restored.runJob("restore?until=latest&location=" + getLocation());
    assertThat(restored.exportLines("")).isEqualTo(expectedLines);
  }

  @Test
  void switchesOverAndBackWithoutLoss() throws Exception {
    startArchive();
    JobCluster standby = startStandby(1);
    StandbyReport report = fetchReport(standby);
    assertStatus(primary, "POST", "/standby/stop?cluster=1&archive=" + report.archiveId(), 409);
    String stop =
        "/standby/stop?cluster=%s&archive=%d"
            .formatted(report.primaryClusterId(), report.archiveId());
    primary.sendRequest("POST", stop);
    assertThat(primary.getClient().sendUpdate("DROP ALL").statusCode()).isEqualTo(503);
    primary.sendRequest("POST", "/standby/promote");
    primary.putGraph("urn:h", 0, 10);
    primary.sendRequest("POST", stop);

    promoteCluster(standby, "");
    assertThat(standby.exportLines("")).isEqualTo(primary.exportLines(""));
    awaitReport(primary, state -> state.mode().equals("fenced"));

    // A commit after the job's start is in a record, not in the first backup.
    long secondJobId = standby.startJob("archive?location=" + root + "/second");
    standby.awaitArchived(secondJobId, standby.putGraph("urn:h", 4, 15));
    JobCluster third = startCluster(1);
    third.sendRequest("POST", "/standby/follow?location=" + root + "/second");
    awaitSnapshot(third, standby.putGraph("urn:h", 5, 20));
    assertThat(third.exportLines("")).isEqualTo(standby.exportLines(""));
  }

  @Test
  void followsRolesShapesAndNames() throws Exception {
    primary.commitUpdate(
        "PREFIX sh: <http://www.w3.org/ns/shacl#> INSERT DATA { GRAPH <urn:shapes> { [] sh:targetObjectsOf <urn:p>; sh:nodeKind sh:IRI } }");
    primary.sendRequest("POST", "/snapshots?name=in-backup");
    primary.putGraph("urn:g", 1, 100);
    startArchive();
    String unservedTimestamp = primary.putGraph("urn:g", 2, 100);
    primary.sendRequest("POST", "/snapshots?name=in-archive");
    primary.sendRequest("POST", "/snapshots?name=dropped");
    String otherTimestamp = primary.putGraph("urn:g", 3, 110);
    primary.awaitArchived(archiveJobId, primary.putGraph("urn:g", 4, 100));
    JobCluster standby = startStandby(1);

    primary.sendRequest("PUT", "/shapes?shapes=urn:shapes&graph=default");
    primary
        .nodes
        .getNode(0)
        .getGateway()
        .getAccess()
        .putRole(
            new AccessRules.GraphRole("team", List.of("member"), List.of(), GraphPermissions.NONE),
            new Deadline(Duration.ofMinutes(1)));
    primary.putGraph("urn:g", 5, 100);
    primary.sendRequest("POST", "/snapshots?name=in-round");
    primary.sendRequest("DELETE", "/snapshots?name=dropped");
    primary.sendRequest("POST", "/snapshots?name=unserved&snapshot=" + otherTimestamp);
    primary.sendRequest("POST", "/snapshots?name=alias&snapshot=" + unservedTimestamp);
    String servedTimestamp = primary.putGraph("urn:g", 6, 100);
    awaitSnapshot(standby, servedTimestamp);
    primary.sendRequest("POST", "/snapshots?name=served&snapshot=" + servedTimestamp);
    primary.awaitArchived(archiveJobId, primary.putGraph("urn:g", 7, 100));
    while (!listNames(standby).equals(listNames(primary))) {
      Thread.sleep(50);
    }

    assertEqualSnapshots(standby);
    assertThat(
            standby
                .nodes
                .getNode(0)
                .getGateway()
                .getAccess()
                .fetchRules(Duration.ofMinutes(1))
                .roles())
        .extracting(AccessRules.GraphRole::name)
        .containsExactly("team");
    promoteCluster(standby, "");
    assertEqualSnapshots(standby);
    assertThat(standby.getClient().sendUpdate("INSERT DATA { <urn:a> <urn:p> 1 }").statusCode())
        .isEqualTo(422);
  }

  @Test
  void stopsAtADamagedOrLostRecordUntilItIsPutBack() throws Exception {
    startArchive();
    JobCluster standby = startStandby(1);
    List<String> oldLines = standby.exportLines("");
    standby.nodes.stopNode(0);
    List<Path> oldRecords = listRecords();
    primary.awaitArchived(archiveJobId, primary.putGraph("urn:g", 0, 50));
    String timestamp = primary.putGraph("urn:h", 0, 50);
    primary.awaitArchived(archiveJobId, timestamp);
    Path record = listRecords().get(oldRecords.size());
    byte[] content = Files.readAllBytes(record);
    Files.write(record, new byte[content.length]);
    standby.nodes.startNodes(0);

    assertThat(awaitReport(standby, report -> !report.problem().isEmpty()).problem())
        .contains(record.getFileName().toString());
    Files.delete(record);
    awaitReport(standby, report -> report.problem().contains("has lost"));
    assertThat(standby.getClient().sendRequest("POST", "/standby/promote").body())
        .contains("--force");
    assertThat(standby.exportLines("")).isEqualTo(oldLines);

    Files.write(record, content);
    awaitSnapshot(standby, timestamp);
    assertThat(standby.exportLines("")).isEqualTo(primary.exportLines(""));
  }

  @Test
  void aForcedPromotionNeedsNoStorage() throws Exception {
    startArchive();
    JobCluster standby = startStandby(1);
    awaitSnapshot(standby, primary.putGraph("urn:g", 0, 50));
    Files.move(getLocation(), root.resolve("unmounted"));

    assertThat(standby.getClient().sendRequest("POST", "/standby/promote").body())
        .contains("--force");
    promoteCluster(standby, "?force");
    assertThat(standby.exportLines("")).isEqualTo(primary.exportLines(""));
    standby.putGraph("urn:h", 0, 10);
  }

  @Test
  void neitherServesNorPromotesAnIncompleteStep() throws Exception {
    startArchive();
    JobCluster standby = startStandby(1);
    List<String> expectedLines = standby.exportLines("");
    standby.nodes.stopNode(0);
    primary.putGraph("urn:g", 50, 60);
    // The step commits the statements of this name, and then fails at the data of the next record.
    primary.sendRequest("POST", "/snapshots?name=middle");
    primary.awaitArchived(archiveJobId, primary.putGraph("urn:g", 50, 61));
    primary.awaitArchived(archiveJobId, primary.putGraph("urn:h", 0, 70_000));
    FileUtils.cleanDirectory(getLocation().resolve("archive-data").toFile());
    standby.nodes.startNodes(0);

    awaitReport(standby, report -> !report.problem().isEmpty());
    assertThat(
            standby
                .nodes
                .getNode(0)
                .getGateway()
                .getTimelines()
                .getSite()
                .getLocalState()
                .snapshots())
        .anyMatch(SiteState.Snapshot::isNamed);
    assertThat(standby.exportLines("")).isEqualTo(expectedLines);
    promoteCluster(standby, "?force");
    assertThat(standby.exportLines("")).isEqualTo(expectedLines);
    standby.putGraph("urn:h", 0, 100);
    standby.assertConsistent();
    awaitReport(primary, report -> report.mode().equals("fenced"));
  }

  @Test
  void onlyOneOfTwoStandbysIsPromoted() throws Exception {
    startArchive();
    JobCluster first = startStandby(1);
    JobCluster second = startStandby(1);
    promoteCluster(first, "");

    assertThat(second.getClient().sendRequest("POST", "/standby/promote").body())
        .contains("promoted already");
    awaitReport(second, report -> report.problem().contains("was promoted"));
    assertThat(second.exportLines("")).isEqualTo(first.exportLines(""));
  }

  @Test
  void aClusterWithStatementsStaysWritable() throws Exception {
    startArchive();
    JobCluster other = startCluster(1);
    other.putGraph("urn:other", 0, 1);

    assertThat(
            other
                .getClient()
                .sendRequest("POST", "/standby/follow?location=" + getLocation())
                .statusCode())
        .isBetween(400, 409);
    assertStatus(other, "POST", "/standby/promote", 409);
    other.putGraph("urn:other", 0, 2);
  }

  private JobCluster startCluster(int nodeCount) throws Exception {
    clusters.add(new JobCluster(directory, nodeCount, Map.of("backup-roots", root.toString())));
    return clusters.getLast();
  }

  private Path getLocation() {
    return root.resolve("main");
  }

  private void startArchive() throws Exception {
    archiveJobId = primary.startJob("archive?location=" + getLocation());
    primary.awaitArchived(archiveJobId, primary.commitUpdate("INSERT DATA { <urn:a> <urn:q> 1 }"));
    primary.awaitArchived(archiveJobId, primary.commitUpdate("INSERT DATA { <urn:a> <urn:q> 2 }"));
  }

  private JobCluster startStandby(int nodeCount) throws Exception {
    JobCluster standby = startCluster(nodeCount);
    standby.sendRequest("POST", "/standby/follow?location=" + getLocation());
    awaitSnapshot(standby, "0");
    return standby;
  }

  private List<Path> listRecords() throws Exception {
    return MoreFiles.listFiles(getLocation().resolve("archive")).stream().sorted().toList();
  }

  private void assertEqualSnapshots(JobCluster standby) throws Exception {
    for (String name : listNames(primary).keySet()) {
      assertThat(standby.exportLines("?snapshot=" + name))
          .as(name)
          .isEqualTo(primary.exportLines("?snapshot=" + name));
    }
    assertThat(standby.exportLines("")).isEqualTo(primary.exportLines(""));
  }

  /** Returns the timestamps by name. */
  private static Map<String, Long> listNames(JobCluster cluster) throws Exception {
    Map<String, Long> timestampsByName = new LinkedHashMap<>();
    for (JsonNode named :
        Json.MAPPER.readTree(cluster.sendRequest("GET", "/snapshots")).findParents("name")) {
      timestampsByName.put(named.get("name").asText(), named.get("snapshot").asLong());
    }
    return timestampsByName;
  }

  private static StandbyReport promoteCluster(JobCluster standby, String query) throws Exception {
    standby.sendRequest("POST", "/standby/promote" + query);
    return awaitReport(standby, report -> report.mode().equals("primary"));
  }

  private static void awaitSnapshot(JobCluster standby, String timestamp) throws Exception {
    awaitReport(
        standby,
        report -> report.snapshot() != null && report.snapshot() >= Long.parseLong(timestamp));
  }

  private static StandbyReport awaitReport(JobCluster cluster, Predicate<StandbyReport> condition)
      throws Exception {
    for (Stopwatch stopwatch = Stopwatch.createStarted(); ; Thread.sleep(50)) {
      StandbyReport report = fetchReport(cluster);
      if (report != null && condition.test(report)) {
        return report;
      }
      if (stopwatch.elapsed().toSeconds() > 45) {
        throw new AssertionError(report + " " + cluster.sendRequest("GET", "/jobs"));
      }
    }
  }

  private static StandbyReport fetchReport(JobCluster cluster) throws Exception {
    return Json.MAPPER
        .readValue(cluster.sendRequest("GET", "/status"), StatusReport.class)
        .standby();
  }

  private static void assertStatus(
      JobCluster cluster, String method, String target, int expectedStatus) throws Exception {
    HttpResponse<String> response = cluster.getClient().sendRequest(method, target);
    assertThat(response.statusCode()).as(target + ": " + response.body()).isEqualTo(expectedStatus);
  }
}
