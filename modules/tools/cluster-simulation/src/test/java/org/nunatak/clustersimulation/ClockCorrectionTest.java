package org.nunatak.clustersimulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.nunatak.protocol.ClusterSettings;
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

  private CompletableFuture<Long> findSnapshotAfterCorrection(boolean commitsUnderWrongClock) {
    commitChange();
    member.getMachine().advanceClock(Duration.ofDays(365));
    simulation.runFor(RELEASE_TIME);
    if (commitsUnderWrongClock) {
      commitChange();
    }
    // A restart resets the clock to an offset of up to 13 days.
    settled.context().cluster().startMember(member);
    member.getMachine().advanceClock(Duration.ofDays(14));
    simulation.runFor(Duration.ofSeconds(10));
    commitChange();
    simulation.runFor(RELEASE_TIME);

    long nowMillis = member.getMachine().getEnvironment().getEpochMillis();
    CompletableFuture<Long> snapshot =
        member.getSession().getNode().getGateway().getCommitHistory().findSnapshot(nowMillis);
    simulation.runUntil(snapshot::isDone, Readers.TIMEOUT);
    return snapshot;
  }

  private void commitChange() {
    simulation.await(settled.workload().getWriters().runPlainTransaction(member.getSession()));
  }
}
