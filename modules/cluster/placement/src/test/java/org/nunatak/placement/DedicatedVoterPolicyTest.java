package org.nunatak.placement;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Sets;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.nunatak.protocol.ClusterSettings;
import org.nunatak.protocol.Keyspace;
import org.nunatak.protocol.NodeInfo;

final class DedicatedVoterPolicyTest {
  private static final Duration SETTLING_DURATION = Duration.ofMinutes(3);

  @ParameterizedTest
  @CsvSource({
    "18, 3, 0",
    "24, 1, 3",
    "24, 2, 3",
    "24, 3, 3",
    "24, 24, 3",
    "101, 3, 5",
    "102, 3, 3"
  })
  void aLargeClusterDedicatesItsLeaderAndSpreadsTheOthersOverTheZones(
      int nodeCount, int zoneCount, int expectedCount) {
    ModelCluster cluster = new ModelCluster(ClusterSettings.DEFAULTS, nodeCount, zoneCount);
    cluster.runFor(Duration.ofSeconds(15));

    Set<Long> dedicatedIds = cluster.getState().getDedicatedVoters();
    assertThat(dedicatedIds).hasSize(expectedCount);
    assertThat(dedicatedIds.contains(cluster.getLeaderId())).isEqualTo(expectedCount > 0);
    assertThat(countZones(cluster, List.copyOf(dedicatedIds)))
        .isEqualTo(Math.min(zoneCount, expectedCount));
  }

  @Test
  void votersAreDrainedAsAClusterGrowsAndFilledAsItShrinks() {
    ModelCluster cluster = createFilledCluster(18);
    for (int index = 0; index < 6; index++) {
      cluster.addNode("zone" + index % 3);
    }
    assertSettles(cluster, 3);
    assertThat(cluster.countGroups()).isEqualTo(7);
    assertThat(cluster.getRelativeBytes().getMax()).isLessThan(1.2);

    for (long nodeId = 21; nodeId <= 24; nodeId++) {
      cluster.setNodeState(nodeId, NodeInfo.State.DECOMMISSIONING);
    }
    assertSettles(cluster, 3);
    cluster.setNodeState(19, NodeInfo.State.DECOMMISSIONING);
    cluster.setNodeState(20, NodeInfo.State.DECOMMISSIONING);
    assertSettles(cluster, 0);
    assertThat(cluster.getRelativeBytes().getMin()).isGreaterThan(0.8);
  }

  @ParameterizedTest
  @CsvSource({"39, 1", "42, 2", "48, 2", "69, 3"})
  void eachZoneOfALargeClusterDedicatesEquallyManyNodes(int nodeCount, int expectedCountPerZone) {
    ModelCluster cluster = new ModelCluster(ClusterSettings.DEFAULTS, nodeCount, 3);

    cluster.runFor(Duration.ofSeconds(15));

    for (String zone : List.of("zone0", "zone1", "zone2")) {
      assertThat(listZoneNodes(cluster, zone))
          .filteredOn(cluster.getState()::isDedicatedNode)
          .hasSize(expectedCountPerZone);
    }
    assertThat(cluster.countGroups()).isEqualTo(nodeCount / 3 - expectedCountPerZone);
  }

  @Test
  void theRelaysOfALargeClusterSettleAfterAZoneWasLost() {
    ModelCluster cluster = createFilledCluster(48);
    List<Long> nodeIds = listZoneNodes(cluster, "zone0");
    nodeIds.forEach(cluster::failNode);
    cluster.runFor(SETTLING_DURATION);
    nodeIds.forEach(cluster::restoreNode);

    assertSettles(cluster, 3);
    assertThat(cluster.getState().getDedicatedNodes()).hasSize(6);
  }

  @ParameterizedTest
  @CsvSource({"149, 14", "150, 15", "201, 18"})
  void aVeryLargeClusterDedicatesItsRelaysAndKeepsEqualZones(int nodeCount, int expectedCount) {
    ModelCluster cluster = new ModelCluster(ClusterSettings.DEFAULTS, nodeCount, 3);

    cluster.runFor(Duration.ofSeconds(15));

    Set<Long> dedicatedIds = cluster.getState().getDedicatedNodes();
    assertThat(dedicatedIds).hasSize(expectedCount).containsAll(cluster.getState().getLogVoters());
    for (String zone : List.of("zone0", "zone1", "zone2")) {
      assertThat(listZoneNodes(cluster, zone))
          .filteredOn(nodeId -> !dedicatedIds.contains(nodeId))
          .hasSize((nodeCount - expectedCount) / 3);
    }
  }

  @Test
  void aDedicatedRelayReplacesALeavingStorageNodeOfItsZone() {
    ModelCluster cluster = new ModelCluster(ClusterSettings.DEFAULTS, 151, 3);
    cluster.runFor(Duration.ofSeconds(15));
    Set<Long> initialIds = cluster.getState().getDedicatedNodes();

    cluster.setNodeState(listZoneNodes(cluster, "zone1").getLast(), NodeInfo.State.DECOMMISSIONING);
    cluster.runFor(Duration.ofSeconds(30));
    cluster.actionCount = 0;
    cluster.runFor(Duration.ofSeconds(10));

    assertThat(cluster.actionCount).isZero();
    assertThat(cluster.getState().getDedicatedNodes()).hasSize(15).isSubsetOf(initialIds);
    assertThat(cluster.countGroups()).isEqualTo(45);
  }

  @ParameterizedTest
  @CsvSource({"false", "true"})
  void theFailureOfTheLeaderOrItsZoneDrainsNoOtherStorageNode(boolean failsZone) {
    ModelCluster cluster = new ModelCluster(ClusterSettings.DEFAULTS, 201, 3);
    cluster.runFor(Duration.ofSeconds(15));
    Set<Long> initialIds = cluster.getState().getDedicatedNodes();
    long leaderId = cluster.getLeaderId();
    List<Long> failedIds =
        failsZone
            ? listZoneNodes(cluster, cluster.getState().findNode(leaderId).zone())
            : List.of(leaderId);

    failedIds.forEach(cluster::failNode);
    cluster.runFor(ClusterSettings.DEFAULTS.repairDelay().plusSeconds(15));

    assertThat(cluster.getState().getLogVoters()).hasSize(5).allMatch(cluster::isReachable);
    assertThat(Sets.filter(cluster.getState().getDedicatedNodes(), cluster::isReachable))
        .isEqualTo(Sets.filter(initialIds, cluster::isReachable));
  }

  @Test
  void aFailedDedicatedVoterIsReplaced() {
    ModelCluster cluster = createFilledCluster(24);
    long failedId = cluster.getLeaderId();
    cluster.failNode(failedId);

    assertSettles(cluster, 3);
    assertThat(cluster.getState().getDedicatedVoters()).doesNotContain(failedId);
  }

  @Test
  void aQuorumStaysDedicatedWhileAZoneIsLostAndAfterItReturns() {
    ModelCluster cluster = createFilledCluster(24);
    List<Long> nodeIds = listZoneNodes(cluster, "zone1");
    nodeIds.forEach(cluster::failNode);
    cluster.runFor(SETTLING_DURATION);
    assertThat(cluster.getState().getDedicatedVoters()).hasSize(3).allMatch(cluster::isReachable);
    assertThat(cluster.getRanges())
        .allMatch(range -> range.voters().stream().allMatch(cluster::isReachable));

    nodeIds.forEach(cluster::restoreNode);
    assertSettles(cluster, 3);
  }

  @Test
  void aVoterStoresRangesWhileItsZoneIsShortOfDiskSpace() {
    ModelCluster cluster = createFilledCluster(24);
    listZoneNodes(cluster, "zone1").stream()
        .filter(nodeId -> !cluster.getState().isDedicatedVoter(nodeId))
        .forEach(nodeId -> cluster.usableDiskBytesByNode.put(nodeId, 260L << 20));
    Set<Long> initialIds = cluster.getState().getDedicatedVoters();
    cluster.runFor(SETTLING_DURATION);
    assertThat(listZoneNodes(cluster, "zone1"))
        .filteredOn(initialIds::contains)
        .hasSize(1)
        .noneMatch(cluster.getState()::isDedicatedVoter);

    cluster.usableDiskBytesByNode.clear();
    assertSettles(cluster, 3);
  }

  private static ModelCluster createFilledCluster(int nodeCount) {
    ModelCluster cluster = new ModelCluster(ClusterSettings.DEFAULTS, nodeCount, 3);
    cluster.runFor(Duration.ofSeconds(10));
    for (Keyspace keyspace : List.of(Keyspace.SPO, Keyspace.POS, Keyspace.OSP)) {
      for (long key = 100; key < 1100; key++) {
        cluster.bytesByKey.get(keyspace).put(ModelCluster.createKey(key), 200_000L);
      }
    }
    cluster.runFor(SETTLING_DURATION);
    return cluster;
  }

  private static void assertSettles(ModelCluster cluster, int expectedDedicatedCount) {
    cluster.runFor(SETTLING_DURATION);
    cluster.actionCount = 0;
    cluster.runFor(Duration.ofMinutes(1));
    assertThat(cluster.actionCount).isZero();
    List<Long> dedicatedIds = List.copyOf(cluster.getState().getDedicatedVoters());
    assertThat(dedicatedIds).hasSize(expectedDedicatedCount);
    assertThat(countZones(cluster, dedicatedIds)).isEqualTo(expectedDedicatedCount);
    assertThat(cluster.getRanges()).allMatch(range -> countZones(cluster, range.voters()) == 3);
  }

  private static List<Long> listZoneNodes(ModelCluster cluster, String zone) {
    return cluster.getState().getNodes().stream()
        .filter(node -> node.zone().equals(zone))
        .map(NodeInfo::getNodeId)
        .toList();
  }

  private static long countZones(ModelCluster cluster, List<Long> nodeIds) {
    return nodeIds.stream()
        .map(nodeId -> cluster.getState().findNode(nodeId).zone())
        .distinct()
        .count();
  }
}
