package org.nunatak.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.nunatak.simulatedruntime.SimulatedDisk;
import org.nunatak.simulatedruntime.SimulatedNetwork;

/** One node ID is one disk and one vote, even where the voter's own files look intact. */
final class VoterVersionsTest {
  /** Longer than a version takes to reach the disks of the other voters. */
  private static final Duration PROPAGATION_TIME = Duration.ofMillis(1500);

  private LogCluster cluster;
  private LogNode leader;
  private LogNode victim;
  private LogNode lagging;

  @ParameterizedTest
  @ValueSource(strings = {"idle", "restart", "run on a copy"})
  void aRolledBackDeviceWaitsForTheOtherHolderOfItsEntries(String laterActivity) {
    startCluster(1);
    SimulatedDisk disk = victim.machine.getDisk();
    Runnable rollback = disk.takeDeviceSnapshot();
    if (!laterActivity.equals("idle")) {
      victim.machine.kill();
      if (laterActivity.equals("run on a copy")) {
        disk.restoreFrom(disk.copy());
      }
      victim.start(false);
      cluster.commitEntries(1, cluster.nodes);
    } else {
      cluster.simulation.runFor(PROPAGATION_TIME);
    }
    lagging.machine.crash();
    cluster.commitEntries(20, List.of(leader, victim));
    leader.machine.pause(Duration.ofSeconds(25));
    victim.machine.crash();
    rollback.run();

    for (int attempt = 0; attempt < 2; attempt++) {
      victim.start(false);
      lagging.start(false);
      assertThat(
              cluster.simulation.tryRunUntil(
                  () -> victim.isLeader() || lagging.isLeader(), Duration.ofSeconds(10)))
          .isFalse();
      victim.machine.crash();
      lagging.machine.crash();
    }

    victim.start(false);
    lagging.start(false);
    cluster.commitEntries(1, cluster.nodes);
  }

  @Test
  void twoIntactVotersServeAfterAPowerLossAtAnyTime() {
    startCluster(1);
    leader.machine.crash();
    List<LogNode> survivors = List.of(victim, lagging);
    for (int round = 0; round < 100; round++) {
      for (LogNode node : survivors) {
        node.machine.crash();
        node.start(false);
        node.machine.getDisk().schedulePowerLoss(cluster.simulation.getRandom().nextInt(40));
      }
      cluster.simulation.runFor(Duration.ofSeconds(5));
      for (LogNode node : survivors) {
        node.machine.crash();
        node.start(false);
      }
      cluster.commitEntries(1, survivors);
    }
  }

  @Test
  void theOriginalDoesNotVoteOnceItsCopyDoes() {
    startCluster(1);
    LogNode copy = createCopy(victim);
    victim.machine.pause(Duration.ofSeconds(10));
    copy.start(false);
    cluster.changeVoters(List.of(leader, copy, lagging));
    SimulatedNetwork network = cluster.simulation.getNetwork();
    cluster.commitEntries(1, List.of(leader, copy, lagging));
    // The third voter remembers the copy across a power loss.
    lagging.machine.crash();
    network.partition(List.of(leader.machine, copy.machine));
    lagging.start(false);
    cluster.commitEntries(5, List.of(leader, copy));

    assertThat(
            cluster.simulation.tryRunUntil(
                () -> victim.isLeader() || lagging.isLeader(), LogCluster.TIMEOUT))
        .isFalse();

    copy.machine.crash();
    network.heal();
    cluster.changeVoters(List.of(leader, victim, lagging));
    cluster.commitEntries(1, List.of(leader, victim, lagging));
  }

  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("seedCount", 30));
  }

  /** {@link LogNode} checks that no two processes deliver different entries. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void aVoterAndItsCopyNeverCommitDifferentEntries(long seed) {
    startCluster(seed);
    RandomGenerator random = cluster.simulation.getRandom();
    SimulatedNetwork network = cluster.simulation.getNetwork();
    LogNode original = cluster.nodes.get(random.nextInt(3));
    List<LogNode> others = cluster.listOthers(original);
    LogNode copy = createCopy(original);
    copy.start(false);
    for (int step = 0; step < 300; step++) {
      List<LogNode> shuffled = new ArrayList<>(cluster.nodes);
      Collections.shuffle(shuffled, random);
      LogNode node = shuffled.getFirst();
      switch (random.nextInt(20)) {
        case 0, 1 -> network.partition(List.of(node.machine, shuffled.getLast().machine));
        case 2, 3, 4 -> network.heal();
        case 5 -> node.machine.pause(Duration.ofMillis(random.nextInt(4000)));
        case 6 -> {
          node.machine.crash();
          node.start(false);
        }
        case 7, 8, 9 ->
            cluster.requestVoters(
                List.of(others.get(0), others.get(1), random.nextBoolean() ? original : copy));
        default -> cluster.appendEntries(2, 100);
      }
      cluster.simulation.runFor(Duration.ofMillis(random.nextInt(500)));
    }

    network.heal();
    copy.machine.crash();
    // A deposed leader would lose the request for the voters.
    cluster.commitEntries(1, others);
    List<LogNode> voters = List.of(others.get(0), others.get(1), original);
    cluster.changeVoters(voters);
    cluster.commitEntries(1, voters);
  }

  private void startCluster(long seed) {
    cluster = new LogCluster(seed, 3, 3);
    leader = cluster.awaitLeader();
    victim = cluster.listOthers(leader).getFirst();
    lagging = cluster.listOthers(leader).getLast();
  }

  /** Adds a stopped machine that has the files and the node ID of {@code original}. */
  private LogNode createCopy(LogNode original) {
    LogNode copy = new LogNode(cluster, cluster.simulation.addNode("copy"), original.peer.nodeId());
    copy.machine.crash();
    copy.machine.getDisk().restoreFrom(original.machine.getDisk().copy());
    cluster.nodes.add(copy);
    return copy;
  }
}
