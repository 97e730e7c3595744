package org.nunatak.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.nunatak.simulatedruntime.SimulatedDisk;

/** A change of attributes leaves a voter verified, and an old copy in the same inodes does not. */
final class FileAttributesTest {
  private static final Duration ELECTION_TIMEOUT = Duration.ofSeconds(10);

  private LogCluster cluster;
  private LogNode leader;
  private LogNode victim;
  private LogNode lagging;
  private SimulatedDisk disk;

  @Test
  void twoVotersServeAfterAChangeWhileOneIsStopped() {
    startCluster(1);
    lagging.machine.crash();
    for (int restartCount = 0; restartCount < 3; restartCount++) {
      stopVictim(true);
      disk.changeAttributes();
      victim.start(false);
      cluster.commitEntries(1, List.of(leader, victim));
      stopVictim(false);
      victim.start(false);
      cluster.commitEntries(1, List.of(leader, victim));
    }
  }

  @Test
  void twoVotersServeAfterAChangeWhileOneRunsAndItsLaterCrash() {
    startCluster(1);
    lagging.machine.crash();
    disk.changeAttributes();
    cluster.simulation.runFor(Duration.ofSeconds(1));
    victim.machine.crash();
    victim.start(false);

    cluster.commitEntries(1, List.of(leader, victim));
  }

  @Test
  void twoVotersServeAfterAChangeBetweenAKillAndTheNextStart() {
    startCluster(1);
    lagging.machine.crash();
    cluster.commitEntries(3, List.of(leader, victim));
    stopVictim(false);
    disk.changeAttributes();
    victim.start(false);

    cluster.commitEntries(1, List.of(leader, victim));
  }

  static LongStream listSeeds() {
    return LongStream.range(0, 64);
  }

  /** The bits of {@code seed} select how the copy is taken and put back. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void anOldCopyInTheSameInodesWaitsForTheOtherHolderOfItsEntries(long seed) {
    boolean isCopiedWhileStopped = (seed & 1) != 0;
    boolean losesPower = (seed & 2) != 0;
    boolean deletesOtherFiles = (seed & 4) != 0;
    boolean changesAttributesAfterwards = (seed & 8) != 0;
    startCluster(seed);
    if (isCopiedWhileStopped) {
      stopVictim(true);
    }
    SimulatedDisk backup = disk.copy();
    if (isCopiedWhileStopped) {
      victim.start(false);
      cluster.commitEntries(1, cluster.nodes);
    }
    lagging.machine.crash();
    cluster.commitEntries(3, List.of(leader, victim));
    stopVictim(losesPower);
    leader.machine.crash();

    if (deletesOtherFiles) {
      disk.restoreInPlace(backup);
    } else {
      backup
          .getFileSizes()
          .keySet()
          .forEach(path -> disk.overwriteFile(path, backup.readFile(path)));
    }
    if (changesAttributesAfterwards) {
      disk.changeAttributes();
    }
    victim.start(false);
    lagging.start(false);

    assertThat(victim.log.hasBeenUnverified()).isTrue();
    assertThat(
            cluster.simulation.tryRunUntil(
                () -> victim.isLeader() || lagging.isLeader(), ELECTION_TIMEOUT))
        .isFalse();
    leader.start(false);
    cluster.commitEntries(1, cluster.nodes);
  }

  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, true", "false, false"})
  void aCopyIsUnverifiedIfOnlyDifferingFilesAreOverwritten(
      boolean isCopiedWhileStopped, boolean losesPower) {
    startCluster(1);
    lagging.machine.crash();
    cluster.simulation.runFor(Duration.ofSeconds(2));
    if (isCopiedWhileStopped) {
      stopVictim(true);
    }
    SimulatedDisk backup = disk.copy();
    if (isCopiedWhileStopped) {
      victim.start(false);
    }
    cluster.commitEntries(3, List.of(leader, victim));
    stopVictim(losesPower);
    leader.machine.crash();

    overwriteDifferingFiles(backup);

    checkStartsUnverified();
  }

  @Test
  void aCopyThatMissedTheRunFileIsUnverified() {
    startCluster(1);
    SimulatedDisk backup = disk.copy();
    backup.deletePath("log/run");
    lagging.machine.crash();
    cluster.commitEntries(3, List.of(leader, victim));
    stopVictim(false);

    overwriteDifferingFiles(backup);

    checkStartsUnverified();
  }

  static Stream<Arguments> listSeedsAndIdleFlags() {
    return listSeeds()
        .boxed()
        .flatMap(seed -> Stream.of(Arguments.of(seed, false), Arguments.of(seed, true)));
  }

  /** The power loss may undo each rename of the run file that is not synced. */
  @ParameterizedTest
  @MethodSource("listSeedsAndIdleFlags")
  void aCopyFromBeforeAPowerLossIsUnverified(long seed, boolean isIdleAfterCopy) {
    boolean restoresTimes = (seed & 1) != 0;
    startCluster(seed);
    lagging.machine.crash();
    cluster.commitEntries(1, List.of(leader, victim));
    cluster.simulation.runFor(Timing.MARK_SYNC_DELAY);
    SimulatedDisk backup = disk.copy();
    if (isIdleAfterCopy) {
      cluster.simulation.runFor(Duration.ofSeconds(1));
    }
    cluster.commitEntries(1, List.of(leader, victim));
    victim.machine.crash();

    overwriteDifferingFiles(backup);
    if (restoresTimes) {
      disk.changeAttributes();
    }

    checkStartsUnverified();
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void intactFilesAreVerifiedAfterAPowerLossAtAnyOperation(long operationCount) {
    startCluster(operationCount);
    stopVictim(false);
    victim.start(false);
    disk.schedulePowerLoss(operationCount);
    for (int index = 0; index < 64; index++) {
      cluster.commitEntries(1, List.of(leader, lagging));
    }
    victim.machine.crash();
    disk.changeAttributes();
    victim.start(false);

    assertThat(victim.log.hasBeenUnverified()).isFalse();
  }

  @Test
  void aCopyThatLacksOnlyTheClaimOfAnotherVoterIsUnverified() {
    startCluster(1);
    cluster.simulation.runFor(Duration.ofSeconds(2));
    SimulatedDisk backup = disk.copy();
    lagging.start(false);
    cluster.simulation.runFor(Duration.ofSeconds(2));
    cluster.nodes.forEach(node -> node.machine.kill());
    for (String path : List.of("log/state", "log/segment-0")) {
      assertThat(disk.readFile(path)).isEqualTo(backup.readFile(path));
    }

    overwriteDifferingFiles(backup);

    checkStartsUnverified();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void convertsTheMarkersOfThePreviousRelease(boolean wasRestored) {
    startCluster(1);
    lagging.machine.crash();
    stopVictim(false);
    List<String> markerPaths = List.of("log/origin", wasRestored ? "log/restored" : "log/stopped");
    markerPaths.forEach(path -> disk.overwriteFile(path, new byte[16]));

    for (int startCount = 0; startCount < 2; startCount++) {
      victim.start(false);
      cluster.commitEntries(1, List.of(leader, victim));

      assertThat(victim.log.hasBeenUnverified()).isEqualTo(wasRestored);
      assertThat(disk.getFileSizes().keySet()).doesNotContainAnyElementsOf(markerPaths);
    }
  }

  private void overwriteDifferingFiles(SimulatedDisk backup) {
    for (String path : backup.getFileSizes().keySet()) {
      byte[] contents = backup.readFile(path);
      if (!disk.getFileSizes().containsKey(path) || !Arrays.equals(contents, disk.readFile(path))) {
        disk.overwriteFile(path, contents);
      }
    }
  }

  private void checkStartsUnverified() {
    victim.start(false);

    assertThat(victim.log.hasBeenUnverified()).isTrue();
  }

  private void startCluster(long seed) {
    cluster = new LogCluster(seed, 3, 3);
    leader = cluster.awaitLeader();
    victim = cluster.listOthers(leader).getFirst();
    lagging = cluster.listOthers(leader).getLast();
    disk = victim.machine.getDisk();
  }

  private void stopVictim(boolean losesPower) {
    if (losesPower) {
      victim.machine.crash();
    } else {
      victim.machine.kill();
    }
  }
}
