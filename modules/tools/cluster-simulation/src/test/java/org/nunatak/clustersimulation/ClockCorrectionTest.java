package org.nunatak.clustersimulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.nunatak.gateway.snapshot.CommitHistory;
import org.nunatak.protocol.ClusterSettings;
import org.nunatak.runtime.StoreException;
import org.nunatak.simulatedruntime.Simulation;

/** Reads by time after the wrong clock of a single node has been corrected. */
final class ClockCorrectionTest {
  private static final Duration RELEASE_TIME = ClusterSettings.DEFAULTS.retention().multipliedBy(2);

  private SettledCluster settled;
  private Simulation simulation;
  private Member member;

  @BeforeEach
  void startCluster() {
    settled =
        SettledCluster.startCluster(Scenario.createLarge(1, 1, SettledCluster.createSettings(1)));
    simulation = settled.context().simulation();
    member = settled.context().cluster().listMembers().getFirst();
  }

  @Test
  void checkpointsUnderTheWrongClockDoNotPreventReadsByTime() {
    assertThat(findSnapshotAfterCorrection(/* commitsUnderWrongClock= */ false)).isCompleted();
  }

  @Test
  void aCommitUnderTheWrongClockDoesNotPreventReadsByTime() {
    CompletableFuture<Long> snapshot =
        findSnapshotAfterCorrection(/* commitsUnderWrongClock= */ true);

    assertThat(snapshot).withFailMessage("the current time names no snapshot").isCompleted();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aTimeAfterTheCorrectionDoesNotNameAnOlderSnapshot(boolean commitsAfterCorrection) {
    commitChange();
    commitUnderWrongClock();
    if (commitsAfterCorrection) {
      commitChange();
    }

    long lastCommitTimestamp = settled.checkers().monotonicSnapshots().getHighestTimestamp();
    assertThat(findSnapshot(getEpochMillis()).join()).isGreaterThanOrEqualTo(lastCommitTimestamp);
  }

  @Test
  void aTimeThatTheWrongClockSkippedIsRefusedAndAnEarlierOneKeepsItsSnapshot() {
    commitChange();
    long earlierMillis = getEpochMillis();
    long expectedSnapshot = findSnapshot(earlierMillis).join();
    commitUnderWrongClock();

    assertRefused(findSnapshot(earlierMillis + 60_000), StoreException.Code.INVALID_INPUT);
    assertThat(findSnapshot(earlierMillis)).isCompletedWithValue(expectedSnapshot);
    CommitHistory history = member.getSession().getNode().getGateway().getCommitHistory();
    assertThat(simulation.await(history.readPage(0, expectedSnapshot)).corrections())
        .singleElement()
        .matches(correction -> correction.invalidatesTime(earlierMillis + 60_000));
  }

  @Test
  void aTimeThatWasResolvedUnderTheWrongClockNamesNoOtherSnapshot() {
    member.getMachine().shiftWallClock(Duration.ofMinutes(3));
    commitChange();
    long epochMillis = getEpochMillis();
    assertThat(findSnapshot(epochMillis)).isCompleted();

    member.getMachine().shiftWallClock(Duration.ofMinutes(-3));
    for (int minute = 0; minute < 4; minute++) {
      simulation.runFor(Duration.ofMinutes(1));
      commitChange();
      assertInvalidInput(findSnapshot(epochMillis));
    }
  }

  @Test
  void aCorrectionKeepsTheTimesUpToTheStepThatItReverts() {
    commitChange();
    long earlierMillis = getEpochMillis();
    long expectedSnapshot = findSnapshot(earlierMillis).join();
    simulation.runFor(Duration.ofSeconds(1));
    member.getMachine().shiftWallClock(Duration.ofMinutes(3));
    simulation.runFor(Duration.ofSeconds(1));
    long closedMillis = getEpochMillis();
    assertThat(findSnapshot(closedMillis)).isCompleted();

    member.getMachine().shiftWallClock(Duration.ofMinutes(-3));
    simulation.runFor(Duration.ofSeconds(1));

    assertThat(findSnapshot(earlierMillis)).isCompletedWithValue(expectedSnapshot);
    assertThat(member.getSession().getNode().getClockState().retiredIntervals())
        .singleElement()
        .matches(interval -> interval.afterMillis() >= closedMillis - 1000)
        .matches(interval -> interval.beforeMillis() == closedMillis + 1);
  }

  /** Without a delay, the request precedes the leader's next tick. */
  @ParameterizedTest
  @CsvSource({"false, 4", "true, 4", "true, 0"})
  void aRevertedStepIntoAnOutageAddsNoCommitToATimeOfTheOutage(
      boolean closesTime, int delaySeconds) {
    commitChange();
    member.getMachine().kill();
    simulation.runFor(Duration.ofHours(1));
    long restartMillis = getEpochMillis();
    settled.context().cluster().startMember(member);
    member.getMachine().shiftWallClock(Duration.ofMillis(restartMillis - getEpochMillis()));
    simulation.runFor(Duration.ofSeconds(10));
    commitChange();
    if (closesTime) {
      assertThat(findSnapshot(getEpochMillis())).isCompleted();
    }

    member.getMachine().shiftWallClock(Duration.ofMinutes(-30));
    simulation.runFor(Duration.ofSeconds(4));
    member.getMachine().shiftWallClock(Duration.ofMinutes(30));
    simulation.runFor(Duration.ofSeconds(delaySeconds));

    assertInvalidInput(findSnapshot(restartMillis - Duration.ofMinutes(15).toMillis()));
    assertInvalidInput(findSnapshot(restartMillis - Duration.ofMinutes(45).toMillis()));
    simulation.runFor(Duration.ofSeconds(1));
    long lastTimestamp = settled.checkers().monotonicSnapshots().getHighestTimestamp();
    assertThat(findSnapshot(getEpochMillis()).join()).isGreaterThanOrEqualTo(lastTimestamp);
  }

  /** An archive reads each position once, and may be far behind the start of a long step. */
  @Test
  void aLaterPageReportsAllSnapshotsOfARevertedStep() {
    commitChange();
    long earlierTimestamp = settled.checkers().monotonicSnapshots().getHighestTimestamp();
    simulation.runFor(Duration.ofSeconds(1));
    member.getMachine().shiftWallClock(Duration.ofSeconds(20));
    simulation.runFor(Duration.ofSeconds(1));
    commitChange();
    long stepTimestamp = settled.checkers().monotonicSnapshots().getHighestTimestamp();
    simulation.runFor(RELEASE_TIME);
    member.getMachine().shiftWallClock(Duration.ofSeconds(-20));
    simulation.runFor(Duration.ofMinutes(2));
    commitChange();
    long lastTimestamp = settled.checkers().monotonicSnapshots().getHighestTimestamp();

    CommitHistory history = member.getSession().getNode().getGateway().getCommitHistory();
    assertThat(
            simulation
                .await(history.readPage(lastTimestamp - 1, lastTimestamp))
                .earlierUntimedRanges())
        .singleElement()
        .matches(range -> range.containsPosition(stepTimestamp))
        .matches(range -> !range.containsPosition(earlierTimestamp - 1))
        .matches(range -> !range.containsPosition(lastTimestamp - 1));
  }

  /** The request names the wrong clock's time, or one that this clock has skipped. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aClosedTimeIsRetiredAfterTheReleaseOfItsRecordAndARestart(int ageHours) {
    commitChange();
    member.getMachine().shiftWallClock(Duration.ofDays(365));
    simulation.runFor(Duration.ofSeconds(1));
    long closedMillis = getEpochMillis() - Duration.ofHours(ageHours).toMillis();
    assertThat(findSnapshot(closedMillis)).isCompleted();
    commitChange();
    simulation.runFor(RELEASE_TIME);

    correctClock();

    long earlierMillis = getEpochMillis();
    simulation.runFor(Duration.ofSeconds(2));
    commitChange();
    long lastTimestamp = settled.checkers().monotonicSnapshots().getHighestTimestamp();
    assertThat(findSnapshot(earlierMillis).join()).isLessThan(lastTimestamp);
    assertThat(findSnapshot(getEpochMillis()).join()).isGreaterThanOrEqualTo(lastTimestamp);

    simulation.runFor(RELEASE_TIME);
    correctClock();
    member.getMachine().shiftWallClock(Duration.ofMillis(closedMillis - getEpochMillis() - 1000));
    simulation.runFor(Duration.ofSeconds(2));
    assertRefused(findSnapshot(closedMillis), StoreException.Code.INVALID_INPUT);
  }

  /** With a delay of 8 s, the clock has passed its highest time before the commit. */
  @ParameterizedTest
  @CsvSource({"-5, 0, false", "-5, 8, true", "5, 2, true"})
  void aTimeAroundAStepOfAnIdleClockNamesExactlyItsCommitsOrIsRefused(
      int stepSeconds, int delaySeconds, boolean isStepReverted) {
    commitChange();
    simulation.runFor(Duration.ofSeconds(10));
    long stepMillis = getEpochMillis();
    member.getMachine().shiftWallClock(Duration.ofSeconds(stepSeconds));
    simulation.runFor(Duration.ofSeconds(delaySeconds));
    commitChange();
    long trueCommitMillis = stepMillis + Duration.ofSeconds(delaySeconds).toMillis();
    simulation.runFor(Duration.ofSeconds(1));
    if (isStepReverted) {
      member.getMachine().shiftWallClock(Duration.ofSeconds(-stepSeconds));
    }
    simulation.runFor(Duration.ofSeconds(10));

    // By its recorded time, the commit would be on the wrong side of this time.
    assertInvalidInput(findSnapshot(trueCommitMillis + stepSeconds * 300L));
    long lastTimestamp = settled.checkers().monotonicSnapshots().getHighestTimestamp();
    assertThat(findSnapshot(getEpochMillis()).join()).isGreaterThanOrEqualTo(lastTimestamp);
  }

  @Test
  void aCommitUnderAClockThatIsBehindIsNotInAnEarlierSnapshot() {
    commitChange();
    long firstTimestamp = settled.checkers().monotonicSnapshots().getHighestTimestamp();
    long epochMillis = getEpochMillis();
    simulation.runFor(Duration.ofSeconds(5));
    commitChange();
    long secondTimestamp = settled.checkers().monotonicSnapshots().getHighestTimestamp();

    member.getMachine().shiftWallClock(Duration.ofMinutes(-10));
    simulation.runFor(Duration.ofSeconds(5));
    commitChange();
    member.getMachine().shiftWallClock(Duration.ofMinutes(10));

    assertThat(findSnapshot(epochMillis).join()).isBetween(firstTimestamp, secondTimestamp - 1);
  }

  @Test
  void aTimeAtWhichTheClockWasBehindNamesNoLaterCommit() {
    commitChange();
    Duration clockError = Duration.ofMinutes(10);
    member.getMachine().shiftWallClock(clockError.negated());
    simulation.runFor(Duration.ofSeconds(5));
    long trueMillis = getEpochMillis() + clockError.toMillis();
    simulation.runFor(Duration.ofSeconds(5));
    commitChange();
    long laterTimestamp = settled.checkers().monotonicSnapshots().getHighestTimestamp();
    member.getMachine().shiftWallClock(clockError);
    simulation.runFor(Duration.ofSeconds(1));

    long snapshot = findSnapshot(trueMillis).exceptionally(_ -> 0L).join();

    assertThat(snapshot).isLessThan(laterTimestamp);
    assertThat(findSnapshot(getEpochMillis()).join()).isGreaterThanOrEqualTo(laterTimestamp);
  }

  private static void assertInvalidInput(CompletableFuture<Long> snapshot) {
    assertThat(snapshot).isCompletedExceptionally();
    assertThat(StoreException.from(snapshot.exceptionNow()).getCode())
        .isEqualTo(StoreException.Code.INVALID_INPUT);
  }

  private static void assertRefused(
      CompletableFuture<Long> snapshot, StoreException.Code expectedCode) {
    assertThat(snapshot).isCompletedExceptionally();
    StoreException failure = StoreException.from(snapshot.exceptionNow());
    assertThat(failure).hasMessageContaining("the cluster's clock went back");
    assertThat(failure.getCode()).isEqualTo(expectedCode);
  }

  private void commitUnderWrongClock() {
    member.getMachine().advanceClock(Duration.ofDays(365));
    simulation.runFor(Duration.ofSeconds(10));
    commitChange();
    correctClock();
  }

  private CompletableFuture<Long> findSnapshotAfterCorrection(boolean commitsUnderWrongClock) {
    commitChange();
    member.getMachine().advanceClock(Duration.ofDays(365));
    simulation.runFor(RELEASE_TIME);
    if (commitsUnderWrongClock) {
      commitChange();
    }
    correctClock();
    commitChange();
    simulation.runFor(RELEASE_TIME);
    return findSnapshot(getEpochMillis());
  }

  private void correctClock() {
    // A restart resets the clock to an offset of up to 13 days.
    settled.context().cluster().startMember(member);
    member.getMachine().advanceClock(Duration.ofDays(14));
    simulation.runFor(Duration.ofSeconds(10));
  }

  private long getEpochMillis() {
    return member.getMachine().getEnvironment().getEpochMillis();
  }

  private CompletableFuture<Long> findSnapshot(long epochMillis) {
    CompletableFuture<Long> snapshot =
        member.getSession().getNode().getGateway().getCommitHistory().findSnapshot(epochMillis);
    simulation.runUntil(snapshot::isDone, Readers.TIMEOUT);
    return snapshot;
  }

  private void commitChange() {
    simulation.await(settled.workload().getWriters().runPlainTransaction(member.getSession()));
  }
}
