package org.nunatak.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.nunatak.protocol.ClusterStatus;
import org.nunatak.protocol.NodeStatistics;

@Timeout(120)
final class ZoneRestartTest {
  @TempDir private Path directory;

  @Test
  void aZoneMayStopOnlyWhileTheOthersAreCompleteAndWarm() throws Exception {
    try (EmbeddedCluster cluster =
        EmbeddedCluster.start(
            directory, 3, Map.of("zone", "zone" + EmbeddedCluster.INDEX_PLACEHOLDER))) {
      waitForStatus(cluster, "zone1", 200);
      waitForStatus(cluster, "other", 404);

      ClusterStatus status = cluster.getNode(0).getClusterStatus().join();
      ZoneStopCheck.checkZone(markWarmingUp(status, "zone1"), "zone1");
      assertThatThrownBy(() -> ZoneStopCheck.checkZone(markWarmingUp(status, "zone2"), "zone1"))
          .hasMessageContaining("warming up");

      cluster.stopNode(2);
      waitForStatus(cluster, "zone1", 503);
    }
  }

  @Test
  void aZoneWithAMajorityMustNotStop() throws Exception {
    try (EmbeddedCluster cluster = EmbeddedCluster.start(directory, 1, Map.of("zone", "only"))) {
      waitForStatus(cluster, "only", 409);
    }
  }

  @Test
  void theWeightRisesDuringTheWarmUp() throws Exception {
    try (EmbeddedCluster cluster = EmbeddedCluster.start(directory, 1)) {
      assertThat(WeightAgent.computeWeightPercent(null, 0)).isZero();
      assertThat(List.of(1.0, 0.5, 0.0))
          .map(remaining ->
              WeightAgent.computeWeightPercent(cluster.getNode(0).getGateway(), remaining))
          .containsExactly(1, 6, 100);
    }
  }

  private static ClusterStatus markWarmingUp(ClusterStatus status, String zone) {
    return new ClusterStatus(
        status.leaderId(),
        status.committedPosition(),
        status.snapshot(),
        0,
        true,
        status.metadata(),
        status.nodes().stream()
            .map(node ->
                new ClusterStatus.NodeStatus(
                    node.node(),
                    true,
                    node.progress(),
                    new NodeStatistics(
                        node.node().getNodeId(),
                        1,
                        0,
                        List.of(),
                        Map.of(),
                        1,
                        node.node().zone().equals(zone) ? 0.5 : 0)))
            .toList());
  }

  private static void waitForStatus(EmbeddedCluster cluster, String zone, int expectedStatus)
      throws IOException, InterruptedException {
    while (true) {
      HttpURLConnection connection =
          (HttpURLConnection)
              URI.create(cluster.getUrl(0) + "/health?stop-zone=" + zone).toURL().openConnection();
      int status = connection.getResponseCode();
      connection.disconnect();
      if (status == expectedStatus) {
        return;
      }
      assertThat(status)
          .as("the status before %d", expectedStatus)
          .isEqualTo(expectedStatus == 503 ? 200 : 503);
      Thread.sleep(Duration.ofMillis(50));
    }
  }
}
