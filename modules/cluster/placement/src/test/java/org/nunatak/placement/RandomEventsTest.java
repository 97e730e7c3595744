package org.nunatak.placement;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.nunatak.protocol.Keyspace;
import org.nunatak.protocol.NodeInfo;

/** Subjects the policies to random cluster shapes and events, after which they must converge. */
class RandomEventsTest {
  private static final int KEY_COUNT = 300;

  static IntStream listSeeds() {
    return IntStream.range(0, Integer.getInteger("seedCount", 4));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void reachesFullReplicationAndStops(int seed) {
    RandomGenerator random = new SplittableRandom(seed);
    int replicationFactor = List.of(1, 3, 3, 5).get(random.nextInt(4));
    int zoneCount = random.nextInt(1, 5);
    ModelCluster cluster =
        new ModelCluster(
            BalancerTest.createSettings(replicationFactor, true),
            replicationFactor + random.nextInt(8),
            zoneCount);
    cluster.runFor(Duration.ofSeconds(3));
    for (int count = 0; count < 10; count++) {
      applyRandomEvent(cluster, random, zoneCount);
      cluster.runFor(Duration.ofMillis(random.nextInt(100, 6000)));
    }
    cluster.runFor(Duration.ofMinutes(10));

    assertThat(cluster.getState().getNodes())
        .allMatch(
            node -> node.state() == NodeInfo.State.ACTIVE && cluster.isReachable(node.getNodeId()));
    assertThat(
            cluster.getRanges().stream()
                .filter(range -> !range.isSettled() || range.voters().size() != replicationFactor))
        .isEmpty();
    cluster.actionCount = 0;
    cluster.runFor(Duration.ofMinutes(1));
    assertThat(cluster.actionCount).isZero();
  }

  private static void applyRandomEvent(
      ModelCluster cluster, RandomGenerator random, int zoneCount) {
    Keyspace keyspace = Keyspace.values()[random.nextInt(4)];
    List<Long> healthyIds =
        cluster.getState().getNodes().stream()
            .filter(node -> node.state() == NodeInfo.State.ACTIVE)
            .map(NodeInfo::getNodeId)
            .filter(cluster::isReachable)
            .toList();
    long nodeId = healthyIds.get(random.nextInt(healthyIds.size()));
    int replicationFactor = cluster.getState().getReplicationFactor();
    boolean hasSpareNode = healthyIds.size() > Math.max(3, replicationFactor);
    switch (random.nextInt(6)) {
      case 0 -> cluster.addNode("zone" + random.nextInt(zoneCount));
      case 1 -> {
        if (hasSpareNode) {
          cluster.setNodeState(nodeId, NodeInfo.State.DECOMMISSIONING);
        }
      }
      case 2 -> {
        if (hasSpareNode
            && replicationFactor > 1
            && cluster.getState().getNodes().stream()
                .allMatch(node -> cluster.isReachable(node.getNodeId()))) {
          cluster.failNode(nodeId);
        }
      }
      case 3 ->
          cluster
              .workByKey
              .get(keyspace)
              .put(ModelCluster.createKey(random.nextInt(KEY_COUNT)), random.nextDouble(5000));
      default -> {
        long keyBytes = random.nextLong(1_000_000);
        IntStream.range(0, KEY_COUNT)
            .forEach(
                key -> cluster.bytesByKey.get(keyspace).put(ModelCluster.createKey(key), keyBytes));
      }
    }
  }
}
