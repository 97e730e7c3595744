package org.nunatak.admin.job;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class ProgressTrackerTest {
  private long nowNanos;
  private final ProgressTracker tracker = new ProgressTracker(() -> nowNanos);

  @Test
  void oneRepetitionOfLongWorkIsNoOutage() {
    runAttempt(180);
    runAttempt(170);
    assertThat(tracker.getOutage()).isZero();
    nowNanos += Duration.ofMinutes(5).toNanos();
    assertThat(tracker.getOutage()).hasMinutes(5);
  }

  @Test
  void endlessRepetitionsAreAnOutage() {
    for (int attempt = 0; attempt < 10; attempt++) {
      runAttempt(20);
    }
    assertThat(tracker.getOutage()).hasMinutes(6 * 20);
    runAttempt(21);
    assertThat(tracker.getOutage()).isZero();
  }

  /** Does one unit of work each minute. */
  private void runAttempt(int minuteCount) {
    tracker.beginAttempt();
    for (int minute = 0; minute < minuteCount; minute++) {
      nowNanos += Duration.ofMinutes(1).toNanos();
      tracker.recordWork(1);
    }
  }
}
