package org.nunatak.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nunatak.runtime.CorruptDataException;
import org.nunatak.runtime.StoreException;
import org.nunatak.simulatedruntime.SimulatedDisk;

/** A voter whose files are damaged, missing or replaced never helps to lose a committed entry. */
final class VoterFilesTest {
  private static final String SEGMENT = "log/segment-0";

  private final LogCluster cluster = new LogCluster(1, 3, 3);
  private final LogNode leader = cluster.awaitLeader();
  private final LogNode victim = cluster.listOthers(leader).getFirst();
  private final LogNode lagging = cluster.listOthers(leader).getLast();
  private final SimulatedDisk disk = victim.machine.getDisk();
  private final SimulatedDisk backup = disk.copy();

  @ParameterizedTest
  @ValueSource(strings = {"flip", "zero", "truncate", "delete", "replace"})
  void refusesToOpenASegmentThatLacksSyncedEntries(String damage) {
    commitOnBareMajority();
    int offset = disk.findLastUsedOffset(SEGMENT);
    byte[] contents = disk.readFile(SEGMENT);
    Arrays.fill(contents, backup.findLastUsedOffset(SEGMENT) + 1, contents.length, (byte) 0);

    switch (damage) {
      case "flip" -> disk.corruptByte(SEGMENT, offset);
      case "zero" -> disk.overwriteFile(SEGMENT, contents);
      case "truncate" -> disk.truncateFile(SEGMENT, offset);
      case "delete" -> disk.deletePath(SEGMENT);
      default -> disk.overwriteFile(SEGMENT, backup.readFile(SEGMENT));
    }

    for (int attempt = 0; attempt < 2; attempt++) {
      assertThatThrownBy(() -> victim.start(false))
          .isInstanceOf(CorruptDataException.class)
          .hasMessageContaining("segment-0");
    }
  }

  @Test
  void refusesToOpenAStateThatLacksASyncedVote() {
    leader.machine.crash();
    cluster.commitEntries(1, List.of(victim, lagging));
    cluster.simulation.runFor(Timing.MARK_SYNC_DELAY.multipliedBy(2));
    victim.machine.crash();

    disk.overwriteFile("log/state", backup.readFile("log/state"));

    assertThatThrownBy(() -> victim.start(false)).isInstanceOf(CorruptDataException.class);
  }

  @Test
  void refusesToOpenTheStateOfAnotherVoter() {
    victim.machine.kill();
    disk.overwriteFile("log/state", leader.machine.getDisk().readFile("log/state"));

    assertThatThrownBy(() -> victim.start(false))
        .isInstanceOf(CorruptDataException.class)
        .hasMessageContaining("state belongs to node");
  }

  /** That segment is long enough, but has uncommitted entries instead of the committed ones. */
  @Test
  void refusesToOpenTheSegmentOfADeposedLeader() {
    cluster.simulation.getNetwork().partition(List.of(leader.machine));
    cluster.appendEntries(5, 600);
    cluster.simulation.runFor(Duration.ofMillis(100));
    leader.machine.kill();
    cluster.commitEntries(1, List.of(victim, lagging));
    victim.machine.kill();
    disk.overwriteFile(SEGMENT, leader.machine.getDisk().readFile(SEGMENT));

    assertThatThrownBy(() -> victim.start(false))
        .isInstanceOf(CorruptDataException.class)
        .hasMessageContaining("segment-0 belongs to node");
  }

  @ParameterizedTest
  @ValueSource(strings = {"old copy", "old copy without a mark", "damaged tail after the mark"})
  void doesNotVoteUntilTheOtherHolderOfAnEntryAnswers(String fault) {
    byte[] oldMark = disk.readFile("log/synced");
    commitOnBareMajority();
    long position = cluster.getCommittedPosition();
    if (fault.startsWith("old copy")) {
      disk.restoreFrom(backup);
    } else {
      disk.overwriteFile("log/synced", oldMark);
      disk.corruptByte(SEGMENT, disk.findLastUsedOffset(SEGMENT));
    }
    if (fault.endsWith("without a mark")) {
      disk.deletePath("log/synced");
    }
    leader.machine.pause(Duration.ofSeconds(70));
    lagging.start(false);

    // The second start finds files that the first one has repaired.
    for (int attempt = 0; attempt < 2; attempt++) {
      victim.start(false);
      assertNoLeaderAmong(List.of(victim, lagging));
    }

    cluster.commitEntries(1, cluster.nodes);
    assertThat(lagging.log.read(position, 0).getFirst().hash())
        .isEqualTo(cluster.entries.get(position).hash());
  }

  @Test
  void doesNotVoteWhenTheOtherHolderAnswersOnceAndFails() {
    commitOnBareMajority();
    disk.restoreFrom(backup);
    cluster.simulation.getNetwork().blockLink(leader.machine, lagging.machine);
    leader.start(false);
    victim.start(false);
    lagging.start(false);
    cluster.simulation.runFor(Duration.ofMillis(500));

    leader.machine.crash();

    assertNoLeaderAmong(List.of(victim, lagging));
  }

  @Test
  void doesNotTrustTheAnswersOfVotersThatHaveBeenRemoved() {
    LogCluster grown = new LogCluster(2, 5, 3);
    LogNode restored = grown.nodes.get(2);
    LogNode holder = grown.nodes.get(3);
    LogNode behind = grown.nodes.get(4);
    SimulatedDisk oldCopy = restored.machine.getDisk().copy();
    grown.changeVoters(List.of(restored, holder, behind));
    grown.simulation.runFor(Duration.ofSeconds(3));
    behind.machine.crash();
    grown.commitEntries(5, List.of(restored, holder));
    holder.machine.crash();
    restored.machine.crash();

    restored.machine.getDisk().restoreFrom(oldCopy);
    restored.start(false);
    grown.simulation.runFor(Duration.ofSeconds(5));
    behind.start(false);

    assertThat(grown.simulation.tryRunUntil(behind::isLeader, LogCluster.TIMEOUT)).isFalse();
    holder.start(false);
    grown.commitEntries(1, List.of(restored, holder, behind));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void servesAfterAllFilesWereCopiedAndThenWithTwoVoters(boolean isEarlierFormat) {
    for (LogNode node : cluster.nodes) {
      node.machine.crash();
      SimulatedDisk nodeDisk = node.machine.getDisk();
      nodeDisk.restoreFrom(nodeDisk.copy());
      if (isEarlierFormat) {
        nodeDisk.deletePath("log/run");
        nodeDisk.deletePath("log/synced");
      }
      node.start(false);
    }
    cluster.commitEntries(5, cluster.nodes);
    cluster.simulation.runFor(Duration.ofSeconds(1));

    cluster.nodes.forEach(node -> node.machine.crash());
    victim.start(false);
    lagging.start(false);

    cluster.commitEntries(5, List.of(victim, lagging));
  }

  @Test
  void servesWithTwoVotersAfterPowerLossesThatTearWrites() {
    leader.machine.crash();
    List<LogNode> survivors = List.of(victim, lagging);
    for (int round = 0; round < 200; round++) {
      cluster.commitEntries(1, survivors);
      survivors.forEach(node ->
          node.machine.getDisk().schedulePowerLoss(cluster.simulation.getRandom().nextInt(4)));
      cluster.appendEntries(5, 600);
      cluster.simulation.runFor(Duration.ofMillis(20));
      for (LogNode node : survivors) {
        node.machine.crash();
        node.start(false);
      }
    }
  }

  /** The first entries of every log name the founder as the only voter. */
  @Test
  void aFounderWithAPartialCopyOfTheLogDoesNotLeadAlone() {
    for (int operationCount = 0; operationCount < 30; operationCount++) {
      LogCluster trial = new LogCluster(operationCount, 3, 1);
      LogNode founder = trial.nodes.getFirst();
      trial.commitEntries(20, List.of(founder));
      trial.changeVoters(trial.nodes);
      trial.nodes.forEach(node -> node.machine.crash());
      SimulatedDisk founderDisk = founder.machine.getDisk();
      founderDisk.deletePath("log");
      StoredLog.createReplacement(founderDisk.openDirectory("log"), founder.peer.nodeId());
      trial.nodes.forEach(node -> node.start(false));
      trial.simulation.runUntil(() -> !founder.log.getVoters().isEmpty(), LogCluster.TIMEOUT);
      founderDisk.schedulePowerLoss(operationCount);
      trial.simulation.runFor(Duration.ofSeconds(1));

      founder.machine.crash();
      trial.simulation.getNetwork().partition(List.of(founder.machine));
      founder.start(false);

      assertThat(trial.simulation.tryRunUntil(founder::isLeader, Duration.ofSeconds(5))).isFalse();
      assertThat(founder.log.hasRecoveredEntries()).isFalse();
      trial.simulation.getNetwork().heal();
      trial.commitEntries(1, trial.nodes);
    }
  }

  @Test
  void keepsEntriesWhoseFirstSyncFailed() {
    victim.machine.setHaltHandler(_ -> {});
    cluster.simulation.runFor(Duration.ofSeconds(1));
    disk.failNextSyncs(1);
    cluster.commitEntries(1, List.of(leader, lagging));
    cluster.simulation.runUntil(() -> !victim.machine.isRunning(), LogCluster.TIMEOUT);
    victim.start(false);
    commitOnBareMajority();
    leader.machine.crash();

    victim.machine.crash();
    victim.start(false);
    lagging.start(false);

    cluster.commitEntries(1, List.of(victim, lagging));
  }

  @Test
  void haltsWhenItReadsADamagedEntry() {
    cluster.commitEntries(1, cluster.nodes);
    int offset = disk.findLastUsedOffset(SEGMENT);
    cluster.commitEntries(100, cluster.nodes);
    List<Throwable> haltCauses = new ArrayList<>();
    victim.machine.setHaltHandler(haltCauses::add);

    disk.corruptByte(SEGMENT, offset);

    assertThatThrownBy(() -> victim.log.read(1, Integer.MAX_VALUE))
        .isInstanceOfSatisfying(
            StoreException.class, failure -> assertThat(failure.isTransient()).isTrue());
    assertThat(haltCauses).singleElement().isInstanceOf(CorruptDataException.class);
  }

  /** Commits entries that only the leader and the victim hold, and kills the victim. */
  private void commitOnBareMajority() {
    lagging.machine.kill();
    for (int count = 0; count < 3; count++) {
      cluster.commitEntries(1, List.of(leader, victim));
    }
    victim.machine.kill();
  }

  private void assertNoLeaderAmong(List<LogNode> nodes) {
    assertThat(
            cluster.simulation.tryRunUntil(
                () -> nodes.stream().anyMatch(LogNode::isLeader), LogCluster.TIMEOUT))
        .isFalse();
  }
}
