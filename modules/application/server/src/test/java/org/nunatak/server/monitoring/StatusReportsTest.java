package org.nunatak.server.monitoring;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nunatak.node.LocalCluster;
import org.nunatak.protocol.ClusterStatus;
import org.nunatak.protocol.ClusterStatus.NodeStatus;
import org.nunatak.protocol.Futures;
import org.nunatak.protocol.Gap;
import org.nunatak.protocol.Keyspace;
import org.nunatak.protocol.LeaderMethods;
import org.nunatak.protocol.NodeInfo;
import org.nunatak.protocol.ProgressReport;
import org.nunatak.protocol.Span;
import org.nunatak.runtime.DiskSpeed;
import org.nunatak.runtime.Empty;

class StatusReportsTest {
  @Test
  void listsAsIncompleteOnlyTheReplicasWithAGapInTheRange(@TempDir Path directory) {
    ClusterStatus settled = fetchSettledStatus(directory);
    List<NodeInfo> nodes =
        settled.nodes().stream()
            .map(NodeStatus::node)
            .map(node ->
                new NodeInfo(
                    node.peer(),
                    node.zone(),
                    "http://node" + node.getNodeId(),
                    node.state(),
                    node.program()))
            .toList();
    Gap gap = new Gap(Span.ofAll(Keyspace.LEXICON), 0, 1);
    ClusterStatus status =
        new ClusterStatus(
            settled.leaderId(),
            settled.committedPosition(),
            settled.snapshot(),
            settled.retainedLogBytes(),
            false,
            settled.metadata(),
            List.of(
                createNodeStatus(nodes.get(0), List.of(gap)),
                createNodeStatus(nodes.get(1), List.of()),
                new NodeStatus(nodes.get(2), false, null, null)));

    assertThat(StatusReports.createRangeReports(status))
        .anyMatch(range -> range.keyspace().equals(Keyspace.LEXICON.name()))
        .anyMatch(range -> !range.keyspace().equals(Keyspace.LEXICON.name()))
        .allSatisfy(range ->
            assertThat(range.incompleteReplicas())
                .isEqualTo(
                    range.keyspace().equals(Keyspace.LEXICON.name())
                        ? List.of("node" + nodes.get(0).getNodeId())
                        : List.of()));
  }

  private static ClusterStatus fetchSettledStatus(Path directory) {
    try (LocalCluster cluster = LocalCluster.start(directory, 3)) {
      cluster.waitUntilSettled();
      return Futures.await(
          cluster
              .getGateway(0)
              .getLeaderClient()
              .call(LeaderMethods.GET_STATUS, Empty.INSTANCE, Duration.ofSeconds(30)));
    }
  }

  private static NodeStatus createNodeStatus(NodeInfo node, List<Gap> gaps) {
    return new NodeStatus(
        node,
        true,
        new ProgressReport(
            node.getNodeId(), 1, 1, 1, 0, 1, 1, gaps, 1, false, DiskSpeed.NORMAL, 0, 0, 0, 0, 0),
        null);
  }
}
