package org.nunatak.clustersimulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.nunatak.protocol.ClusterSettings;
import org.nunatak.runtime.StoreException;
import org.nunatak.simulatedruntime.SimulatedNode;
import org.nunatak.simulatedruntime.Simulation;

/** Reads by time after the clocks of all voters were wrong across a change of the leadership. */
final class ClockStepHandoverTest {
  /** Later than the initial time of every simulated clock. */
  private static final long START_MILLIS = Duration.ofDays(1000).toMillis();

  enum Interruption {
    LEADER_CHANGE,
    PROCESS_RESTART,
    REBOOT,
    /** The first machine keeps running, and the node of the last one stays down. */
    PARTIAL_REBOOT
  }

  private SettledCluster settled;
  private Simulation simulation;
  private List<Member> members;
  private long clockErrorMillis;

  @ParameterizedTest
  @CsvSource({
    "3, LEADER_CHANGE, -5", "3, LEADER_CHANGE, 5", "1, PROCESS_RESTART, -5",
    "3, PROCESS_RESTART, 5", "1, REBOOT, -5", "3, REBOOT, 5"
  })
  void aReturnAfterAnInterruptionAbandonsTheTimesOfTheStep(
      int nodeCount, Interruption interruption, int errorSeconds) {
    startCluster(nodeCount);
    TimedCommit earlier = commitChange();
    simulation.runFor(Duration.ofSeconds(45));
    setClockError(errorSeconds);
    simulation.runFor(Duration.ofSeconds(8));
    TimedCommit wrong = commitChange();

    interruptLeadership(interruption, errorSeconds);
    setClockError(0);
    simulation.runFor(Duration.ofSeconds(10));

    assertRefused(wrong.trueMillis() + errorSeconds * 400L);
    assertExact(earlier);
    assertExact(commitChange());
  }

  @ParameterizedTest
  @CsvSource({
    "1, PROCESS_RESTART, -5",
    "1, PROCESS_RESTART, 5",
    "3, PROCESS_RESTART, -5",
    "3, PARTIAL_REBOOT, -5",
    "3, PARTIAL_REBOOT, 5"
  })
  void stepsWithoutALeaderAreMeasuredByAMonotonicClock(
      int nodeCount, Interruption interruption, int errorSeconds) {
    startCluster(nodeCount);
    TimedCommit earlier = commitChange();
    simulation.runFor(Duration.ofSeconds(45));
    interruptLeadership(interruption, errorSeconds);
    TimedCommit wrong = commitChange();
    // The time is then closed, so its use needs no log record.
    simulation.runFor(Duration.ofSeconds(5));
    findSnapshot(getTrueMillis() + clockErrorMillis);

    stopNodes(interruption);
    startNodes(interruption, 0);

    assertRefused(wrong.trueMillis() + errorSeconds * 400L);
    assertExact(earlier);
    assertExact(commitChange());
  }

  @Test
  void aStepIsRecordedBeforeTheFirstCommitUnderIt() {
    startCluster(1);
    setClockError(5);
    long trueMillis = getTrueMillis();
    simulation.await(settled.workload().getWriters().runPlainTransaction(getSession()));

    interruptLeadership(Interruption.PROCESS_RESTART, 0);

    assertRefused(trueMillis + 2000);
  }

  @Test
  void aStepIntoAMeasuredOutageAddsNoCommitToItsTimes() {
    startCluster(1);
    TimedCommit earlier = commitChange();
    stopNodes(Interruption.PROCESS_RESTART);
    simulation.runFor(Duration.ofMinutes(5));
    startNodes(Interruption.PROCESS_RESTART, 0);
    TimedCommit later = commitChange();

    setClockError(-120);
    simulation.runFor(Duration.ofSeconds(10));

    assertRefused(getTrueMillis() + clockErrorMillis - 1000);
    setClockError(0);
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(findSnapshot(later.trueMillis() - 60_000))
        .isBetween(earlier.timestamp(), later.timestamp() - 1);
  }

  @Test
  void aClockThatWasSetAheadDuringAMeasuredOutageIsCorrected() {
    startCluster(1);
    TimedCommit earlier = commitChange();
    simulation.runFor(Duration.ofSeconds(45));
    interruptLeadership(Interruption.PROCESS_RESTART, 86_400);
    commitChange();

    interruptLeadership(Interruption.PROCESS_RESTART, 0);

    assertExact(earlier);
    assertExact(commitChange());
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void interruptionsUnderTrueClocksRefuseNoTime(int nodeCount) {
    startCluster(nodeCount);
    List<TimedCommit> commits = new ArrayList<>();
    for (int round = 0; round < 2; round++) {
      for (Interruption interruption : Interruption.values()) {
        commits.add(commitChange());
        interruptLeadership(interruption, 0);
      }
    }

    commits.forEach(this::assertExact);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void oppositeCorrectionsAtTwoBootsKeepTheTimesBetweenThem(int nodeCount) {
    startCluster(nodeCount);
    interruptLeadership(Interruption.REBOOT, 2);
    setClockError(0);
    simulation.runFor(Duration.ofSeconds(5));
    TimedCommit commit = commitChange();
    commitChange();

    interruptLeadership(Interruption.REBOOT, -2);
    setClockError(0);
    simulation.runFor(Duration.ofSeconds(5));

    assertExact(commit);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, -3})
  void aGradualReturnKeepsTheTimesAfterARestartAndAStep(int stepSeconds) {
    startCluster(1);
    setClockError(stepSeconds);
    simulation.runFor(Duration.ofSeconds(5));
    setClockError(2 * stepSeconds);
    simulation.runFor(Duration.ofSeconds(5));
    for (int index = 0; index < 12; index++) {
      members.getFirst().getMachine().shiftWallClock(Duration.ofMillis(-500L * stepSeconds / 3));
      simulation.runFor(Duration.ofSeconds(1));
    }
    TimedCommit commit = commitChange();
    commitChange();

    interruptLeadership(Interruption.PROCESS_RESTART, 0);
    assertExact(commit);
    setClockError(-stepSeconds);
    simulation.runFor(Duration.ofSeconds(5));
    assertExact(commit);
  }

  private record TimedCommit(long timestamp, long trueMillis) {}

  private void startCluster(int nodeCount) {
    ClusterSettings settings =
        nodeCount == 1 ? SettledCluster.createSettings(1) : ClusterSettings.DEFAULTS;
    settled = SettledCluster.startCluster(Scenario.createLarge(1, nodeCount, settings));
    simulation = settled.context().simulation();
    members = settled.context().cluster().listMembers();
    members.forEach(member -> member.getMachine().keepClocksAcrossRestarts());
    setClockError(0);
    simulation.runFor(Duration.ofSeconds(2));
  }

  /** Except in a leader change, the clocks get the error while all nodes are stopped. */
  private void interruptLeadership(Interruption interruption, int errorSeconds) {
    if (interruption == Interruption.LEADER_CHANGE) {
      members.stream()
          .filter(member -> member.getMachine().isRunning())
          .forEach(member -> member.getSession().getNode().prepareShutdown());
    } else {
      stopNodes(interruption);
      startNodes(interruption, errorSeconds);
    }
    simulation.runFor(Duration.ofSeconds(10));
  }

  private void stopNodes(Interruption interruption) {
    for (Member member : members) {
      if (interruption == Interruption.REBOOT
          || (interruption == Interruption.PARTIAL_REBOOT && member != members.getFirst())) {
        member.getMachine().crash();
      } else {
        member.getMachine().kill();
      }
    }
    simulation.runFor(Duration.ofSeconds(10));
  }

  private void startNodes(Interruption interruption, int errorSeconds) {
    members.stream()
        .limit(interruption == Interruption.PARTIAL_REBOOT ? 2 : members.size())
        .forEach(settled.context().cluster()::startMember);
    setClockError(errorSeconds);
    simulation.runUntil(
        () -> !settled.context().cluster().listSessions().isEmpty(), Readers.TIMEOUT);
  }

  private void setClockError(int errorSeconds) {
    clockErrorMillis = errorSeconds * 1000L;
    for (Member member : members) {
      SimulatedNode machine = member.getMachine();
      machine.shiftWallClock(
          Duration.ofMillis(
              getTrueMillis() + clockErrorMillis - machine.getEnvironment().getEpochMillis()));
    }
  }

  private long getTrueMillis() {
    return START_MILLIS + Duration.ofNanos(simulation.getNanoTime()).toMillis();
  }

  private Session getSession() {
    return settled.context().cluster().listSessions().getFirst();
  }

  private TimedCommit commitChange() {
    simulation.runFor(Duration.ofSeconds(3));
    simulation.await(settled.workload().getWriters().runPlainTransaction(getSession()));
    TimedCommit commit =
        new TimedCommit(
            settled.checkers().monotonicSnapshots().getHighestTimestamp(), getTrueMillis());
    simulation.runFor(Duration.ofSeconds(3));
    return commit;
  }

  private long findSnapshot(long epochMillis) {
    CompletableFuture<Long> snapshot =
        getSession().getNode().getGateway().getCommitHistory().findSnapshot(epochMillis);
    simulation.runUntil(snapshot::isDone, Readers.TIMEOUT);
    return snapshot.getNow(-1L);
  }

  private void assertExact(TimedCommit commit) {
    assertThat(findSnapshot(commit.trueMillis() - 1000)).isBetween(0L, commit.timestamp() - 1);
    assertThat(findSnapshot(commit.trueMillis() + 1000)).isGreaterThanOrEqualTo(commit.timestamp());
  }

  private void assertRefused(long epochMillis) {
    assertThatThrownBy(() -> findSnapshot(epochMillis))
        .matches(
            failure -> StoreException.from(failure).getCode() == StoreException.Code.INVALID_INPUT);
  }
}
