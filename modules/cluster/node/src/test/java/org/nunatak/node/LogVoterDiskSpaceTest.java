package org.nunatak.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.nunatak.gateway.Gateway;
import org.nunatak.protocol.ClusterSettings;
import org.nunatak.protocol.NodeInfo;
import org.nunatak.runtime.Disk;
import org.nunatak.runtime.FileDisk;
import org.nunatak.runtime.ForwardingDisk;

class LogVoterDiskSpaceTest {
  @Test
  @Timeout(120)
  void aBulkWriteNeedsSpaceOnLogVotersThatHoldNoRange(@TempDir Path directory)
      throws InterruptedException {
    try (LocalCluster cluster =
        LocalCluster.start(
            directory, 3, ClusterSettings.DEFAULTS, LogVoterDiskSpaceTest::openDisk)) {
      Gateway gateway = cluster.getGateway(0);
      List<Long> lowSpaceIds =
          IntStream.range(0, 3).mapToObj(index -> cluster.getGateway(index).getNodeId()).toList();
      while (gateway.getBulkCommits().findRequiredNodesWithoutDiskSpace().size() < 3) {
        Thread.sleep(10);
      }
      IntStream.range(3, 6).forEach(cluster::startNode);
      while (gateway.getClusterState().getRangeMap().getRanges().stream()
          .flatMap(range -> range.voters().stream())
          .anyMatch(lowSpaceIds::contains)) {
        Thread.sleep(10);
      }
      cluster.waitUntilSettled();

      assertThat(gateway.getBulkCommits().findRequiredNodesWithoutDiskSpace())
          .extracting(NodeInfo::getNodeId)
          .containsExactlyInAnyOrderElementsOf(lowSpaceIds);
    }
  }

  private static Disk openDisk(Path path) {
    boolean hasLowSpace = Stream.of("node-0", "node-1", "node-2").anyMatch(path::endsWith);
    return new ForwardingDisk(new FileDisk(path)) {
      @Override
      public long getUsableBytes() {
        return hasLowSpace ? 40L << 20 : 100L << 30;
      }
    };
  }
}
