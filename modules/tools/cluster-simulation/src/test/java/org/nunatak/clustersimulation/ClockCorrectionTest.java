package org.nunatak.clustersimulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nunatak.protocol.ClusterSettings;
import org.nunatak.runtime.StoreException;
import org.nunatak.simulatedruntime.Simulation;

/** Reads by time after a clock that was a year ahead has been corrected. */
final class ClockCorrectionTest {
  private static final Duration RELEASE_TIME = ClusterSettings.DEFAULTS.retention().multipliedBy(2);

  private final SettledCluster settled =
      SettledCluster.startCluster(Scenario.createLarge(1, 1, SettledCluster.createSettings(1)));
  private final Simulation simulation = settled.context().simulation();
  private final Member member = settled.context().cluster().listMembers().getFirst();

  @Test
  void checkpointsUnderTheWrongClockDoNotPreventReadsByTime() {
    assertThat(findSnapshotAfterCorrection(/* commitsUnderWrongClock= */ false)).isCompleted();
  }

  @Test
  void aCommitUnderTheWrongClockDoesNotPreventReadsByTime() {
    CompletableFuture<Long> snapshot =
        findSnapshotAfterCorrection(/* commitsUnderWrongClock= */ true);

    KnownIssue.expectFailure(() ->
        assertThat(snapshot).withFailMessage("the current time names no snapshot").isCompleted());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aTimeAfterTheCorrectionDoesNotNameAnOlderSnapshot(boolean commitsAfterCorrection) {
    commitChange();
    commitUnderWrongClock();
    if (commitsAfterCorrection) {
      commitChange();
    }

    assertRefused(findSnapshot(getEpochMillis()), StoreException.Code.INVALID_INPUT);
  }

  @Test
  void theRefusalNamesTheClockAfterTheCommitIsReleased() {
    assertRefused(
        findSnapshotAfterCorrection(/* commitsUnderWrongClock= */ true),
        StoreException.Code.SNAPSHOT_COLLECTED);
  }

  private static void assertRefused(
      CompletableFuture<Long> snapshot, StoreException.Code expectedCode) {
    assertThat(snapshot).isCompletedExceptionally();
    StoreException failure = StoreException.from(snapshot.exceptionNow());
    assertThat(failure).hasMessageContaining("the cluster's clock then went back");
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
