package org.nunatak.placement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.nunatak.placement.ModelCluster.createKey;

import com.google.common.collect.ImmutableList;
import java.time.Duration;
import java.util.List;
import java.util.NavigableMap;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.nunatak.protocol.ClusterSettings;
import org.nunatak.protocol.KeySample;
import org.nunatak.protocol.Keyspace;
import org.nunatak.protocol.LogRecord;
import org.nunatak.protocol.NodeInfo;
import org.nunatak.protocol.Range;
import org.nunatak.protocol.Span;
import org.nunatak.storage.key.Key;

@Execution(ExecutionMode.CONCURRENT)
class BalancerTest {
  private static final ImmutableList<Keyspace> ORDERS =
      ImmutableList.of(Keyspace.SPO, Keyspace.POS, Keyspace.OSP);
  private static final int KEY_COUNT = 2000;
  private static final long KEY_BYTES = 100_000;
  private static final long FIRST_KEY = 100;

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 12})
  void replicatesAndSpreadsANewClusterWithinSeconds(int nodeCount) {
    ModelCluster cluster = new ModelCluster(ClusterSettings.DEFAULTS, nodeCount, 1);
    cluster.runFor(Duration.ofSeconds(3));
    assertThat(cluster.getRanges())
        .allMatch(range -> range.isSettled() && range.voters().size() == Math.min(3, nodeCount));
    assertThat(cluster.getState().getLogVoters())
        .hasSize(nodeCount >= 5 ? 5 : Math.min(3, nodeCount));
    for (NodeInfo node : cluster.getState().getNodes()) {
      assertThat(countReplicas(cluster, node.getNodeId()))
          .isBetween(1L, cluster.getRanges().size() - (nodeCount > 3 ? 1L : 0L));
    }
    assertQuiescent(cluster);
  }

  @ParameterizedTest
  @ValueSource(ints = {3000, 3100})
  void anEmptyClusterGivesNoRangeToANodeWithoutDiskSpace(int joinMillis) {
    ModelCluster cluster = new ModelCluster(ClusterSettings.DEFAULTS, 3, 1);
    // Nodes report their free space at each full second.
    cluster.runFor(Duration.ofMillis(joinMillis));
    cluster.usableDiskBytesByNode.put(4L, 30L << 20);
    cluster.addNode("zone0");
    cluster.runFor(Duration.ofSeconds(10));

    assertThat(countReplicas(cluster, 4)).isZero();
  }

  @Test
  void noZoneOfThreeHasAMajorityOfTheLogVoters() {
    ModelCluster cluster = new ModelCluster(ClusterSettings.DEFAULTS, 4, 3);
    cluster.addNode("zone0");
    cluster.runFor(Duration.ofSeconds(10));
    assertThat(cluster.getState().getLogVoters())
        .map(nodeId -> cluster.getState().findNode(nodeId).zone())
        .containsExactlyInAnyOrder("zone0", "zone1", "zone2");

    cluster.addNode("zone1");
    cluster.runFor(Duration.ofSeconds(10));
    assertThat(cluster.getState().getLogVoters()).hasSize(5);
  }

  @Test
  void spreadsTheLexiconByShardCountAndLeavesItAloneWhileItGrows() {
    ModelCluster cluster = new ModelCluster(ClusterSettings.DEFAULTS, 48, 3);
    cluster.runFor(Duration.ofSeconds(10));
    List<Range> lexicon = cluster.getState().getRangeMap().getRanges(Keyspace.LEXICON);
    assertThat(lexicon).hasSize(64);
    assertThat(cluster.getState().getNodes())
        .filteredOn(node -> !cluster.getState().isDedicatedNode(node.getNodeId()))
        .map(node -> lexicon.stream().filter(range -> range.isStoredOn(node.getNodeId())).count())
        .hasSize(42)
        .containsOnly(4L, 5L);
    cluster.actionCount = 0;
    for (int second = 0; second < 30; second++) {
      IntStream.range(0, 256)
          .forEach(shard ->
              cluster
                  .bytesByKey
                  .get(Keyspace.LEXICON)
                  .merge(createKey(shard), 100_000L + shard * 50L, Long::sum));
      cluster.runFor(Duration.ofSeconds(1));
    }
    assertThat(cluster.actionCount).isZero();
  }

  @Test
  void usesFiveVotersForReplicationFactorFive() {
    ModelCluster cluster = new ModelCluster(createSettings(5, true), 7, 3);
    cluster.runFor(Duration.ofSeconds(5));
    assertThat(cluster.getRanges())
        .allMatch(
            range -> range.voters().size() == 5 && getZones(cluster, range.voters()).size() == 3);
  }

  @Test
  void spreadsVotersOverZonesThatJoinLater() {
    ModelCluster cluster = createFilledCluster(5, 1);
    List.of("zone1", "zone1", "zone2", "zone2").forEach(cluster::addNode);
    cluster.runFor(Duration.ofSeconds(60));
    assertThat(cluster.getRanges())
        .allMatch(range -> getZones(cluster, range.voters()).size() == 3);
    assertThat(getZones(cluster, cluster.getState().getLogVoters())).hasSize(3);
    assertQuiescent(cluster);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void evensOutBytesAfterGrowthAndDecommissioning(int zoneCount) {
    ModelCluster cluster = createFilledCluster(6, zoneCount);
    assertEvenBytes(cluster);
    cluster.copiedBytes = 0;
    IntStream.range(0, 6).forEach(index -> cluster.addNode("zone" + index % zoneCount));
    cluster.runFor(Duration.ofSeconds(60));
    assertEvenBytes(cluster);
    assertThat(cluster.countGroups()).isEqualTo(4);
    long storedBytes = 3L * ORDERS.size() * KEY_COUNT * KEY_BYTES;
    assertThat(cluster.copiedBytes).isLessThan(storedBytes * 6 / 10);
    LongStream.rangeClosed(1, 6)
        .forEach(nodeId -> cluster.setNodeState(nodeId, NodeInfo.State.DECOMMISSIONING));
    cluster.runFor(Duration.ofSeconds(60));
    assertThat(cluster.getState().getNodes()).hasSize(6);
    assertThat(cluster.countGroups()).isEqualTo(2);
    assertEvenBytes(cluster);
    assertQuiescent(cluster);
  }

  @Test
  void repairsOnlyAfterTheDelayAndThenRemovesTheNode() {
    ModelCluster cluster = createFilledCluster(6, 3);
    long replicaCount = countReplicas(cluster, 2);
    cluster.failNode(2);
    cluster.runFor(Duration.ofSeconds(55));
    assertThat(countReplicas(cluster, 2)).isEqualTo(replicaCount);
    assertThat(cluster.getState().getLogVoters()).contains(2L);
    cluster.runFor(Duration.ofSeconds(20));
    assertThat(countReplicas(cluster, 2)).isZero();
    assertThat(cluster.getState().getLogVoters()).hasSize(5).doesNotContain(2L);
    assertThat(cluster.getRanges())
        .allMatch(range -> getZones(cluster, range.voters()).size() == 3);
    cluster.runFor(Duration.ofMinutes(4));
    assertThat(cluster.getState().findNode(2)).isNull();
  }

  @ParameterizedTest
  @CsvSource({"6, 1, 200", "12, 1, 0", "12, 3, 200"})
  void restoresDisjointGroupsAfterANodeIsReplaced(int nodeCount, int zoneCount, int delaySeconds) {
    ModelCluster cluster = createFilledCluster(nodeCount, zoneCount);
    String zone = cluster.getState().findNode(2).zone();
    cluster.copiedBytes = 0;
    cluster.failNode(2);
    cluster.runFor(Duration.ofSeconds(delaySeconds));
    cluster.addNode(zone);
    cluster.runFor(Duration.ofMinutes(3));

    assertThat(cluster.countGroups()).isEqualTo(nodeCount / 3);
    long bytesPerNode = 3L * ORDERS.size() * KEY_COUNT * KEY_BYTES / nodeCount;
    assertThat(cluster.copiedBytes).isLessThanOrEqualTo(3 * bytesPerNode);
    assertQuiescent(cluster);
    assertEvenBytes(cluster);
  }

  @Test
  void formsDisjointGroupsFromNodesThatJoinOneAtATime() {
    ModelCluster cluster = createFilledCluster(6, 1);
    for (int count = 0; count < 3; count++) {
      cluster.addNode("zone0");
      cluster.runFor(Duration.ofMinutes(1));
    }

    assertThat(cluster.countGroups()).isEqualTo(3);
    assertEvenBytes(cluster);
    assertQuiescent(cluster);
  }

  @Test
  void repairsARangeWithoutAMajorityEarly() {
    ModelCluster cluster = createFilledCluster(6, 1);
    cluster.getRanges().getFirst().voters().subList(0, 2).forEach(cluster::failNode);
    cluster.runFor(Duration.ofSeconds(8));
    assertThat(cluster.getRanges()).allMatch(range -> range.hasMajority(cluster::isReachable));
  }

  @Test
  void keepsAFailedVoterThatHasNoReplacement() {
    ModelCluster cluster = createFilledCluster(3, 1);
    cluster.failNode(3);
    cluster.runFor(Duration.ofMinutes(6));
    assertThat(cluster.getRanges()).allMatch(range -> range.voters().contains(3L));
    assertThat(cluster.getState().getLogVoters()).hasSize(3);
  }

  @Test
  void abandonsCopiesToANodeThatFails() {
    ModelCluster cluster = createFilledCluster(3, 1);
    cluster.addNode("zone0");
    cluster.runFor(Duration.ofMillis(2200));
    assertThat(cluster.getRanges()).anyMatch(range -> range.learners().contains(4L));
    cluster.failNode(4);
    cluster.runFor(Duration.ofSeconds(8));
    assertThat(cluster.getRanges()).allMatch(range -> range.isSettled() && !range.isStoredOn(4));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void coolsZipfSkewedClassesOnlyIfEnabled(boolean isBalancingEnabled) {
    ModelCluster cluster =
        fillCluster(new ModelCluster(createSettings(3, isBalancingEnabled), 12, 1));
    addUniformWork(cluster, 2000);
    for (int rank = 1; rank <= 50; rank++) {
      cluster
          .workByKey
          .get(Keyspace.POS)
          .put(new Key(FIRST_KEY + 7, rank * 37 % 50 + 1, 0, 0), 8000 / 4.5 / rank);
    }
    cluster.runFor(Duration.ofSeconds(45));
    assertThat(cluster.getRelativeWork().getMax() < 1.35)
        .as("%s", cluster.getRelativeWork())
        .isEqualTo(isBalancingEnabled);
    assertQuiescent(cluster);
  }

  @Test
  void addsReadReplicasForAHotSubjectAndRemovesThemWhenItCools() {
    ModelCluster cluster = createFilledCluster(12, 3);
    int rangeCount = cluster.getRanges().size();
    addUniformWork(cluster, 2000);
    Key hotKey = new Key(FIRST_KEY + 555, 9, 0, 0);
    cluster.workByKey.get(Keyspace.SPO).put(hotKey, 8000.0);
    cluster.runFor(Duration.ofSeconds(30));
    assertThat(cluster.getRelativeWork().getMax()).isLessThan(1.35);
    Range hotRange = cluster.getState().getRangeMap().findRange(Keyspace.SPO, hotKey);
    assertThat(hotRange.span())
        .isEqualTo(Span.of(Keyspace.SPO, createKey(hotKey.first()), createKey(hotKey.first() + 1)));
    cluster.workByKey.get(Keyspace.SPO).remove(hotKey);
    cluster.runFor(Duration.ofMinutes(3));
    assertThat(cluster.getRanges())
        .allMatch(range -> range.nonVoters().isEmpty())
        .hasSizeLessThanOrEqualTo(rangeCount + 1);
    assertQuiescent(cluster);
  }

  @ParameterizedTest
  @CsvSource({"48, 200000", "201, 200000", "48, 1000"})
  void restsUnderSkewedTrafficWithBursts(int nodeCount, double totalWork) {
    ModelCluster cluster = createFilledCluster(nodeCount, 3);
    Random random = new Random(1);
    NavigableMap<Key, Double> workByKey = cluster.workByKey.get(Keyspace.SPO);
    for (int rank = 1; rank <= KEY_COUNT; rank++) {
      workByKey.put(createKey(FIRST_KEY + rank * 37L % KEY_COUNT), totalWork / 8 / rank);
    }
    List<Key> keys = List.copyOf(workByKey.keySet());
    // At any time, four queries of 1 to 9 s each do ten times the mean work of a node on one key.
    double burstWork = 10 * totalWork / nodeCount;
    for (int burst = 0; burst < 90; burst++) {
      if (burst == 50) {
        cluster.actionCount = 0;
      }
      // Successive queries read different ranges: one that stays busy for 20 s is a hot range.
      List<Key> burstKeys =
          IntStream.range(4 * burst, 4 * burst + 4)
              .mapToObj(index -> keys.get(index * 763 % KEY_COUNT))
              .toList();
      burstKeys.forEach(key -> workByKey.merge(key, burstWork, Double::sum));
      cluster.runFor(Duration.ofSeconds(random.nextInt(1, 10)));
      burstKeys.forEach(key -> workByKey.merge(key, -burstWork, Double::sum));
    }

    assertThat(cluster.actionCount).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 16})
  void plansNothingBeforeTheRepairDelayWhileNodesAreDown(int failedCount) {
    ModelCluster cluster = createFilledCluster(48, 3);
    addUniformWork(cluster, 100_000);
    assertQuiescent(cluster);
    List<Long> failedIds =
        LongStream.range(0, failedCount).map(index -> 2 + 3 * index).boxed().toList();
    failedIds.forEach(cluster::failNode);
    cluster.workByKey.get(Keyspace.POS).put(createKey(FIRST_KEY), 50_000.0);
    cluster.runFor(Duration.ofSeconds(50));

    assertThat(cluster.actionCount).isZero();

    failedIds.forEach(cluster::restoreNode);
    cluster.runFor(Duration.ofSeconds(30));
    assertThat(cluster.getRelativeWork().getMax()).isLessThan(1.5);
    assertThat(cluster.countGroups()).isEqualTo(14);
  }

  /** Earlier versions gave every node of a small cluster read replicas of whole key spaces. */
  @Test
  void removesReadReplicasOfWholeKeyspaces() {
    ModelCluster cluster = createFilledCluster(5, 1);
    addUniformWork(cluster, 2000);
    for (Range range : cluster.getRanges()) {
      List<Long> otherIds =
          LongStream.rangeClosed(1, 5).boxed().filter(id -> !range.isStoredOn(id)).toList();
      cluster.applyAction(new PlacementAction.Relocate(range.span(), range.voters(), otherIds));
    }
    cluster.runFor(Duration.ofSeconds(30));
    assertThat(cluster.getRanges()).allMatch(range -> range.getFilledReplicas().size() == 3);
  }

  @Test
  void mergesRangesAfterTheirDataIsDeleted() {
    ModelCluster cluster = createFilledCluster(6, 1);
    cluster.bytesByKey.get(Keyspace.POS).clear();
    cluster.bytesByKey.get(Keyspace.OSP).clear();
    cluster.runFor(Duration.ofMinutes(10));
    assertThat(cluster.getState().getRangeMap().getRanges(Keyspace.POS)).hasSize(4);
    assertEvenBytes(cluster);
  }

  @Test
  void scattersALoadBeforeItsDataArrivesAndHoldsVotersWhileItStages() {
    ModelCluster cluster = new ModelCluster(ClusterSettings.DEFAULTS, 12, 1);
    cluster.runFor(Duration.ofSeconds(3));
    long loadId = announceLoad(cluster);
    assertThat(cluster.balancer.isLoadPrepared(loadId, cluster)).isFalse();
    cluster.runFor(Duration.ofSeconds(3));
    assertThat(cluster.balancer.isLoadPrepared(loadId, cluster)).isTrue();
    cluster.applyRecord(new LogRecord.BeginStaging(loadId));
    addData(cluster);
    assertEvenBytes(cluster);
    assertThat(cluster.copiedBytes).isZero();
    assertThat(cluster.countGroups()).isEqualTo(4);
    ORDERS.forEach(order -> assertThat(cluster.countRuns(order)).isLessThanOrEqualTo(6));
    cluster.addNode("zone0");
    cluster.runFor(Duration.ofSeconds(10));
    assertThat(cluster.getRanges())
        .noneMatch(range -> range.isStoredOn(13) && !range.span().isLexicon());
    cluster.applyRecord(new LogRecord.AbortLoad(loadId));
    // Until every node has reported again, the sizes may lack the load.
    cluster.runFor(Duration.ofSeconds(2));
    assertThat(cluster.getRanges())
        .noneMatch(range -> range.isStoredOn(13) && !range.span().isLexicon());
    cluster.runFor(Duration.ofSeconds(8));
    assertThat(cluster.getRanges())
        .anyMatch(range -> range.isStoredOn(13) && !range.span().isLexicon());
  }

  @ParameterizedTest
  @CsvSource({"4, 1, 3", "6, 3, 6", "16, 1, 14", "48, 3, 42", "50, 3, 40"})
  void stripesStoreAQuarterOfTheLoadedSubjectsOnMostNodes(
      int nodeCount, int zoneCount, int minOwnerCount) {
    ClusterSettings defaults = ClusterSettings.DEFAULTS;
    ClusterSettings settings =
        new ClusterSettings(
            defaults.replicationFactor(),
            defaults.retention(),
            defaults.maximumQueryAge(),
            defaults.logByteLimit(),
            defaults.repairDelay(),
            defaults.loadTimeout(),
            defaults.rangeByteLimit(),
            true,
            defaults.localCopyByteLimit(),
            defaults.copyBytesPerSecond(),
            defaults.relayThreshold(),
            defaults.directRoundSize(),
            defaults.keyLifetime(),
            6);
    ModelCluster cluster = new ModelCluster(settings, nodeCount, zoneCount);
    cluster.runFor(Duration.ofSeconds(10));
    long loadId = announceLoad(cluster);
    cluster.runFor(Duration.ofSeconds(3));
    assertThat(cluster.balancer.isLoadPrepared(loadId, cluster)).isTrue();
    addData(cluster);
    cluster.applyRecord(new LogRecord.AbortLoad(loadId));
    assertQuiescent(cluster);
    assertEvenBytes(cluster);
    assertThat(cluster.copiedBytes).isZero();
    Span quarter = Span.of(Keyspace.SPO, createKey(KEY_COUNT / 2), createKey(KEY_COUNT * 3 / 4));
    assertThat(
            cluster.getState().getRangeMap().findRanges(quarter).stream()
                .flatMap(range -> range.voters().stream())
                .distinct())
        .hasSizeGreaterThanOrEqualTo(minOwnerCount);
  }

  private static long announceLoad(ModelCluster cluster) {
    long loadId = cluster.applyRecord(new LogRecord.BeginLoad());
    List<KeySample> samples =
        ORDERS.stream()
            .flatMap(keyspace ->
                IntStream.range(0, KEY_COUNT)
                    .mapToObj(
                        index -> new KeySample(keyspace, createKey(FIRST_KEY + index), KEY_BYTES)))
            .toList();
    cluster.balancer.addLoadSamples(loadId, samples);
    return loadId;
  }

  static ClusterSettings createSettings(int replicationFactor, boolean isBalancingEnabled) {
    ClusterSettings defaults = ClusterSettings.DEFAULTS;
    return new ClusterSettings(
        replicationFactor,
        defaults.retention(),
        defaults.maximumQueryAge(),
        defaults.logByteLimit(),
        defaults.repairDelay(),
        defaults.loadTimeout(),
        defaults.rangeByteLimit(),
        isBalancingEnabled);
  }

  private static ModelCluster createFilledCluster(int nodeCount, int zoneCount) {
    return fillCluster(new ModelCluster(ClusterSettings.DEFAULTS, nodeCount, zoneCount));
  }

  private static ModelCluster fillCluster(ModelCluster cluster) {
    cluster.runFor(Duration.ofSeconds(3));
    addData(cluster);
    cluster.runFor(Duration.ofSeconds(90));
    return cluster;
  }

  private static void addData(ModelCluster cluster) {
    for (Keyspace keyspace : ORDERS) {
      IntStream.range(0, KEY_COUNT)
          .forEach(index ->
              cluster.bytesByKey.get(keyspace).put(createKey(FIRST_KEY + index), KEY_BYTES));
    }
  }

  private static void addUniformWork(ModelCluster cluster, double totalWork) {
    IntStream.range(0, KEY_COUNT)
        .forEach(index ->
            cluster
                .workByKey
                .get(Keyspace.SPO)
                .put(createKey(FIRST_KEY + index), totalWork / KEY_COUNT));
  }

  private static void assertEvenBytes(ModelCluster cluster) {
    assertThat(cluster.getRelativeBytes().getMax() / cluster.getRelativeBytes().getMin())
        .as("%s", cluster.getRelativeBytes())
        .isLessThan(1.2);
  }

  /** Checks that a steady workload leads to no further actions, once merges have had their time. */
  private static void assertQuiescent(ModelCluster cluster) {
    cluster.runFor(Duration.ofMinutes(4));
    cluster.actionCount = 0;
    cluster.runFor(Duration.ofMinutes(2));
    assertThat(cluster.actionCount).isZero();
  }

  private static long countReplicas(ModelCluster cluster, long nodeId) {
    return cluster.getRanges().stream().filter(range -> range.isStoredOn(nodeId)).count();
  }

  private static Set<String> getZones(ModelCluster cluster, List<Long> nodeIds) {
    return nodeIds.stream()
        .map(nodeId -> cluster.getState().findNode(nodeId).zone())
        .collect(Collectors.toSet());
  }
}
