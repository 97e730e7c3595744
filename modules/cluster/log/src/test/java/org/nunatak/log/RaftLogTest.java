package org.nunatak.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nunatak.runtime.CorruptDataException;
import org.nunatak.simulatedruntime.Latency;
import org.nunatak.simulatedruntime.SimulatedDisk;

final class RaftLogTest {
  @Test
  void keepsPayloadsOfAllSizesAcrossAPowerLoss() {
    LogCluster cluster = new LogCluster(1, 3, 3);
    LogNode leader = cluster.awaitLeader();
    long position = cluster.getCommittedPosition();
    leader.appendIfLeader(new byte[0]);
    leader.appendIfLeader(new byte[4 << 20]);
    cluster.simulation.runUntil(() -> leader.deliveredPosition == position + 2, LogCluster.TIMEOUT);

    cluster.nodes.forEach(node -> node.machine.crash());
    cluster.nodes.forEach(node -> node.start(false));
    cluster.commitEntries(5, cluster.nodes);

    for (LogNode node : cluster.nodes) {
      assertThat(node.log.read(position + 1, 0).getFirst().payload()).isEmpty();
      assertThat(node.log.read(position + 2, 0).getFirst().payload()).hasSize(4 << 20);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"crash", "pause", "partition", "inbound partition"})
  void replacesAFailedLeaderWithinTheLimit(String fault) {
    for (int seed = 0; seed < 200; seed++) {
      int voterCount = seed % 2 == 0 ? 3 : 5;
      LogCluster cluster = new LogCluster(seed, voterCount, voterCount);
      cluster.commitEntries(5, cluster.nodes);
      LogNode leader = cluster.awaitLeader();
      long startNanos = cluster.simulation.getNanoTime();
      switch (fault) {
        case "crash" -> leader.machine.crash();
        case "pause" -> leader.machine.pause(Duration.ofMinutes(1));
        case "partition" -> cluster.simulation.getNetwork().partition(List.of(leader.machine));
        default ->
            cluster
                .listOthers(leader)
                .forEach(node ->
                    cluster.simulation.getNetwork().blockLink(node.machine, leader.machine));
      }

      cluster.awaitLeaderAmong(cluster.listOthers(leader));

      assertThat(Duration.ofNanos(cluster.simulation.getNanoTime() - startNanos))
          .isLessThan(Duration.ofMillis(1300));
    }
  }

  @Test
  void givesUpALeadershipThatOnlyALearnerHears() {
    LogCluster cluster = new LogCluster(2, 4, 3);
    LogNode leader = cluster.awaitLeader();

    cluster
        .simulation
        .getNetwork()
        .partition(List.of(leader.machine, cluster.nodes.getLast().machine));
    cluster.requestVoters(cluster.nodes);

    cluster.simulation.runFor(Duration.ofSeconds(1));

    assertThat(leader.isLeader()).isFalse();
  }

  @Test
  void keepsItsLeaderWhenDisksAreSlowAndAFollowerIsCutOff() {
    LogCluster cluster = new LogCluster(3, 3, 3);
    LogNode leader = cluster.awaitLeader();
    cluster.nodes.forEach(node -> node.machine.setIoLatency(Latency.ofMicros(900_000, 1_000_000)));
    cluster.simulation.getNetwork().partition(List.of(cluster.nodes.getLast().machine));
    cluster.appendEntries(10, 100);

    assertThat(cluster.simulation.tryRunUntil(() -> !leader.isLeader(), Duration.ofSeconds(5)))
        .isFalse();
    cluster.simulation.getNetwork().heal();
    assertThat(cluster.simulation.tryRunUntil(() -> !leader.isLeader(), Duration.ofSeconds(5)))
        .isFalse();
  }

  @Test
  void electsALeaderWhenDisksAreSlow() {
    LogCluster cluster = new LogCluster(3, 3, 3);
    cluster.nodes.forEach(node -> node.machine.setIoLatency(Latency.ofMicros(900_000, 1_000_000)));
    LogNode leader = cluster.awaitLeader();
    leader.machine.crash();

    assertThat(cluster.awaitLeader()).isNotEqualTo(leader);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void prefersASuccessorThatIsNotReplayingItsLog(boolean isTransfer) {
    LogCluster cluster = new LogCluster(10, 3, 3);
    LogNode leader = cluster.awaitLeader();
    IntStream.range(0, 40_000).forEach(_ -> leader.appendIfLeader(new byte[1]));
    cluster.simulation.runUntil(
        () -> cluster.nodes.stream().allMatch(node -> node.log.getSyncedPosition() > 40_000),
        LogCluster.TIMEOUT);

    LogNode restarted = cluster.nodes.get(1);
    restarted.start(false);
    cluster.simulation.runFor(Duration.ofMillis(200));
    if (isTransfer) {
      leader.loop.execute(() -> leader.log.transferLeadership(ElectionCause.SHUTDOWN));
    } else {
      leader.machine.crash();
    }

    assertThat(cluster.awaitLeaderAmong(cluster.listOthers(leader))).isNotEqualTo(restarted);
  }

  @Test
  void recoversWithAMinorityDown() {
    LogCluster cluster = new LogCluster(4, 5, 5);
    cluster.commitEntries(20, cluster.nodes);
    cluster.nodes.forEach(node -> node.machine.crash());
    List<LogNode> survivors = cluster.nodes.subList(2, 5);

    survivors.forEach(node -> node.start(false));
    cluster.commitEntries(5, survivors);

    assertThat(cluster.awaitLeader()).isIn(survivors);
  }

  @Test
  void transfersTheLeadershipWithoutAnElectionTimeout() {
    LogCluster cluster = new LogCluster(5, 3, 3);
    cluster.commitEntries(5, cluster.nodes);
    LogNode leader = cluster.awaitLeader();
    long startNanos = cluster.simulation.getNanoTime();

    cluster.simulation.await(
        CompletableFuture.supplyAsync(
                () -> leader.log.transferLeadership(ElectionCause.SHUTDOWN), leader.loop)
            .thenCompose(future -> future));

    assertThat(cluster.awaitLeader()).isNotEqualTo(leader);
    assertThat(Duration.ofNanos(cluster.simulation.getNanoTime() - startNanos))
        .isLessThan(Duration.ofMillis(100));
  }

  @Test
  void releasesTheEntriesOfARemovedVoterAndCanInviteItAgain() {
    LogCluster cluster = new LogCluster(6, 5, 5);
    cluster.commitEntries(200, cluster.nodes);
    LogNode removed = cluster.awaitLeader();
    List<LogNode> remaining = cluster.listOthers(removed).subList(0, 3);

    cluster.changeVoters(remaining);
    cluster.simulation.runFor(Duration.ofSeconds(3));
    assertThat(removed.log.getVoters()).isEmpty();
    assertThat(removed.machine.getDisk().getFileSizes().keySet())
        .map(path -> path.replaceFirst("run/.*", "run/NAME"))
        .containsExactly(
            "log/run/NAME", "log/state", "log/synced", "log/versions-0", "log/versions-1");

    cluster.changeVoters(List.of(removed));
    cluster.commitEntries(5, List.of(removed));
    assertThat(removed.log.read(1, 0).getFirst().hash()).isEqualTo(cluster.entries.get(1L).hash());
  }

  /** A probe may read {@code hasRecoveredEntries} before the release, and the bound after it. */
  @Test
  void keepsTheVoterChangeBoundOfARemovedVoter() {
    LogCluster cluster = new LogCluster(6, 5, 5);
    LogNode removed = cluster.awaitLeader();
    cluster.commitEntries(10, cluster.nodes);
    long voterChangeBound = removed.log.getVoterChangeBound();
    assertThat(voterChangeBound).isPositive();

    cluster.changeVoters(cluster.listOthers(removed).subList(0, 3));
    cluster.simulation.runFor(Duration.ofSeconds(3));

    assertThat(removed.log.getVoters()).isEmpty();
    assertThat(removed.log.getVoterChangeBound()).isGreaterThanOrEqualTo(voterChangeBound);
  }

  @Test
  void replacesAWipedVoterWhichCopiesOnlyRetainedEntries() {
    LogCluster cluster = new LogCluster(7, 3, 3);
    cluster.commitEntries(300, cluster.nodes);
    long usedBytes = cluster.nodes.get(1).machine.getDisk().getUsedBytes();
    cluster.truncationPositions.add(280L);
    cluster.commitEntries(1, cluster.nodes);
    cluster.commitEntries(100, cluster.nodes);
    cluster.truncationPositions.add(390L);
    cluster.commitEntries(1, cluster.nodes);
    LogNode wiped = cluster.nodes.getFirst();

    cluster.replaceDisk(wiped);
    cluster.changeVoters(cluster.nodes);

    assertThat(wiped.log.getFirstPosition()).isEqualTo(390);
    assertThat(wiped.log.read(389, 0)).isEmpty();
    assertThat(wiped.log.read(390, 0)).hasSize(1);
    assertThat(cluster.nodes.get(1).machine.getDisk().getUsedBytes()).isLessThan(usedBytes / 2);
  }

  @Test
  void doesNotLetANewLeaderRemoveALiveVoterBeforeTheDeadOnes() {
    for (int seed = 0; seed < 10; seed++) {
      LogCluster cluster = new LogCluster(seed, 5, 5);
      List<LogNode> survivors = cluster.nodes.subList(1, 4);
      cluster.nodes.getFirst().machine.crash();
      cluster.nodes.getLast().machine.crash();
      List<LogNode> target = List.of(cluster.awaitLeaderAmong(survivors));

      cluster.changeVoters(target);
      cluster.commitEntries(1, target);

      assertThat(target.getFirst().log.getVoters()).containsExactly(target.getFirst().peer);
    }
  }

  @Test
  void keepsALiveVoterThatATargetOmitsJustAsTwoOthersDie() {
    LogCluster cluster = new LogCluster(11, 5, 5);
    List<LogNode> survivors = cluster.nodes.subList(0, 3);
    cluster.simulation.runFor(Duration.ofSeconds(1));

    cluster.nodes.subList(3, 5).forEach(node -> node.machine.crash());
    cluster.requestVoters(
        List.of(cluster.nodes.get(0), cluster.nodes.get(1), cluster.nodes.get(3)));
    cluster.simulation.runFor(Duration.ofSeconds(1));
    cluster.changeVoters(survivors);

    assertThat(cluster.awaitLeader().log.getVoters()).hasSize(3);
  }

  @Test
  void catchesUpARolledBackFollowerUnderTheSameLeader() {
    LogCluster cluster = new LogCluster(8, 3, 3);
    LogNode leader = cluster.awaitLeader();
    LogNode follower = cluster.nodes.getLast();
    SimulatedDisk backup = follower.machine.getDisk().copy();
    cluster.commitEntries(100, cluster.nodes);

    rollBack(follower, backup);
    cluster.commitEntries(1, cluster.nodes);

    assertThat(cluster.awaitLeader()).isEqualTo(leader);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void doesNotLetARolledBackVoterElectALaggingOne(boolean restartsLeader) {
    for (int seed = 0; seed < 20; seed++) {
      LogCluster cluster = new LogCluster(seed, 3, 3);
      LogNode leader = cluster.awaitLeader();
      LogNode rolledBack = cluster.nodes.get(1);
      LogNode lagging = cluster.nodes.get(2);
      SimulatedDisk backup = rolledBack.machine.getDisk().copy();
      cluster.simulation.getNetwork().blockLink(leader.machine, lagging.machine);
      cluster.commitEntries(20, List.of(leader, rolledBack));
      long committedPosition = cluster.getCommittedPosition();
      rolledBack.machine.crash();
      cluster.simulation.runFor(Duration.ofSeconds(2));

      if (restartsLeader) {
        leader.start(false);
      }
      rollBack(rolledBack, backup);
      cluster.simulation.runFor(Duration.ofSeconds(10));
      cluster.simulation.getNetwork().heal();
      cluster.commitEntries(1, cluster.nodes);

      assertThat(lagging.log.read(committedPosition, 0).getFirst().hash())
          .isEqualTo(cluster.entries.get(committedPosition).hash());
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"log/state", "log/segment-0", "log/segment-1"})
  void refusesToOpenCorruptFiles(String path) {
    LogCluster cluster = new LogCluster(9, 1, 1);
    for (int count = 0; count < 60; count++) {
      cluster.commitEntries(2, cluster.nodes);
    }
    LogNode node = cluster.nodes.getFirst();
    node.machine.crash();
    SimulatedDisk disk = node.machine.getDisk();

    disk.corruptByte(path, disk.findLastUsedOffset(path));

    assertThatThrownBy(() -> node.start(false)).isInstanceOf(CorruptDataException.class);
  }

  private static void rollBack(LogNode node, SimulatedDisk backup) {
    node.machine.crash();
    node.machine.getDisk().restoreFrom(backup);
    node.start(false);
  }
}
