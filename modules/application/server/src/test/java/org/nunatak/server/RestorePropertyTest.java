package org.nunatak.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nunatak.admin.job.JobReport;
import org.nunatak.admin.job.JobResult;
import org.nunatak.server.http.Json;

/** Restores random points of a random history, and compares each with the source at that point. */
@Timeout(240)
class RestorePropertyTest {
  @TempDir Path directory;
  @TempDir Path root;
  private static final int STEP_COUNT = 80;
  private static final int RESTORE_COUNT = 8;

  /**
   * A timestamp or a time.
   *
   * @param isReleased whether the log released it during an outage, so that a restore may be
   *     refused
   */
  private record Point(String target, ClusterContents contents, boolean isReleased) {}

  private final List<Point> points = new ArrayList<>();
  private final List<String> timestamps = new ArrayList<>();
  private final Set<String> names = new TreeSet<>();
  private Random random;
  private Path mount;
  private JobCluster source;
  private boolean isBound;

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void aRestoredPointEqualsTheSource(long seed) throws Exception {
    random = new Random(seed);
    mount = Files.createDirectory(root.resolve("mount"));
    try (JobCluster cluster = startCluster()) {
      source = cluster;
      ClusterContents.insertShapes(source);
      timestamps.add(source.putGraph("urn:g", 0, 10));
      changeCluster(5, false);
      long jobId = source.startJob("archive?location=" + mount);
      source.awaitArchived(jobId, "0");
      points.clear();
      // A snapshot before the archive is lost if it has a name only between two rounds.
      timestamps.clear();
      commitChange();
      for (int phase = 0; phase < 4; phase++) {
        changeCluster(STEP_COUNT / 8, false);
        if (random.nextBoolean()) {
          source.awaitArchived(jobId, commitChange());
          source.runJob("backup?location=" + mount);
        }
        changeDuringOutage(jobId, /* releasesLog= */ random.nextInt(3) == 0);
      }
      points.add(new Point("latest", ClusterContents.readContents(source), false));
      source.runJob("verify?location=" + mount);
    }
    Collections.shuffle(points.subList(0, points.size() - 1), random);
    for (Point point : points.reversed().subList(0, RESTORE_COUNT)) {
      assertRestored(point, startCluster());
    }
    for (Point point : points.reversed().subList(0, 2)) {
      assertRestored(point, JobCluster.startOlderThanRetention(directory, mount));
    }
  }

  private void changeDuringOutage(long jobId, boolean releasesLog) throws Exception {
    source.awaitArchived(jobId, commitChange());
    Files.move(mount, root.resolve("unmounted"));
    changeCluster(STEP_COUNT / 8, releasesLog);
    if (releasesLog) {
      ClusterContents.releaseLog(source);
    }
    Files.move(root.resolve("unmounted"), mount);
    source.awaitArchived(jobId, commitChange());
  }

  private void changeCluster(int stepCount, boolean isReleased) throws Exception {
    for (int step = 0; step < stepCount; step++) {
      switch (random.nextInt(6)) {
        case 0 ->
            ClusterContents.putRole(source, "role" + random.nextInt(2), "user" + random.nextInt(3));
        case 1 -> ClusterContents.removeRole(source, "role" + random.nextInt(2));
        case 2 -> {
          source.sendRequest(
              isBound ? "DELETE" : "PUT",
              "/shapes?shapes=urn:shapes" + (isBound ? "" : "&graph=default"));
          isBound = !isBound;
        }
        default -> changeName("name" + random.nextInt(4));
      }
      String target = random.nextBoolean() ? commitChange() : ClusterContents.readTime();
      points.add(new Point(target, ClusterContents.readContents(source), isReleased));
    }
  }

  /** Drops {@code name}, or gives it to an earlier snapshot. */
  private void changeName(String name) throws Exception {
    if (names.remove(name)) {
      source.sendRequest("DELETE", "/snapshots?name=" + name);
    } else {
      String timestamp = timestamps.get(random.nextInt(timestamps.size()));
      source.sendRequest("POST", "/snapshots?name=" + name + "&snapshot=" + timestamp);
      names.add(name);
    }
  }

  private String commitChange() throws Exception {
    int first = random.nextInt(50);
    String timestamp =
        switch (random.nextInt(3)) {
          case 0 -> source.putGraph("urn:g", first, first + 1 + random.nextInt(50));
          case 1 ->
              source.commitUpdate(
                  "INSERT DATA { <urn:s> <urn:p> 'value %d' }".formatted(first % 8));
          default ->
              source.commitUpdate(
                  "DELETE DATA { <urn:s> <urn:p> 'value %d' }; INSERT DATA { <urn:t> <urn:p> %d }"
                      .formatted(first % 8, first));
        };
    timestamps.add(timestamp);
    return timestamp;
  }

  /** Closes {@code target}. */
  private void assertRestored(Point point, JobCluster target) throws Exception {
    try (target) {
      HttpResponse<String> response =
          target
              .getClient()
              .sendRequest("POST", "/jobs/restore?location=" + mount + "&until=" + point.target());
      if (point.isReleased() && response.statusCode() == 400) {
        assertThat(response.body()).contains("the archive lacks");
        return;
      }
      assertThat(response.statusCode()).as(response.body()).isEqualTo(202);
      JobResult result =
          target.awaitResult(Json.MAPPER.readValue(response.body(), JobReport.class).id());
      assertThat(ClusterContents.readContents(target))
          .as(point.target())
          .isEqualTo(point.contents());
      assertThat(result.statementCount()).isEqualTo(point.contents().lines().size());
    }
  }

  private JobCluster startCluster() throws Exception {
    return new JobCluster(
        directory, 1, Map.of("backup-roots", mount.toString(), "max-log-size", "1m"));
  }
}
