package org.nunatak.sequencer.time;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.nunatak.protocol.ClockSettings;
import org.nunatak.protocol.ClockSettings.MonotonicClock;

final class ClockStepsTest {
  private long trueMillis;
  private long errorMillis;
  private long bootId;
  private ClockSteps steps = createSteps(ClockSettings.INITIAL);

  @BeforeEach
  void startCluster() {
    startLeadership();
    rebootMachine();
  }

  /** The first step follows a boot by {@code uptimeMinutes}. */
  @ParameterizedTest
  @CsvSource({
    "1, 2, 1, 0, true",
    "1, 2, 1, 1, false",
    "1, 2, 90, 0, true",
    "20, 2, 30, 2, true",
    "20, 2, 90, 1, true",
    "20, 2, 9000, 0, true",
    "1, 90, 9000, 2, true"
  })
  void onlyASmallStepAfterABootExpiresAtTheNextReboot(
      int uptimeMinutes, int stepSeconds, int delayMinutes, int rebootCount, boolean isReverted) {
    trueMillis += Duration.ofMinutes(uptimeMinutes).toMillis();
    stepClock(stepSeconds);
    trueMillis += Duration.ofMinutes(delayMinutes).toMillis();
    for (int index = 0; index < rebootCount; index++) {
      rebootMachine();
    }
    stepClock(-stepSeconds);

    assertThat(steps.removeRevertedSteps().isPresent()).isEqualTo(isReverted);
  }

  /** At each of three boots, the hardware clock is 3 s ahead, and is corrected. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void correctionsAfterBootsNeitherImitateNorHideAReturn(boolean returns) {
    trueMillis += Duration.ofMinutes(20).toMillis();
    stepClock(6);
    for (int index = 0; index < 3; index++) {
      errorMillis += 3000;
      rebootMachine();
      stepClock(-3);
      assertThat(steps.removeRevertedSteps()).isEmpty();
    }
    rebootMachine();
    stepClock(returns ? -6 : 0);

    assertThat(steps.removeRevertedSteps().isPresent()).isEqualTo(returns);
  }

  @Test
  void aRecordedReturnIsReportedAfterALongOutage() {
    stepClock(2);
    stepClock(-2);
    trueMillis += Duration.ofDays(1).toMillis();
    rebootMachine();

    assertThat(steps.removeRevertedSteps()).isPresent();
    assertThat(steps.removeRevertedSteps()).isEmpty();
  }

  private void stepClock(int stepSeconds) {
    errorMillis += stepSeconds * 1000L;
    steps.sampleTime(() -> OptionalLong.of(trueMillis + errorMillis), /* lastPosition= */ 1);
  }

  private void rebootMachine() {
    bootId++;
    trueMillis += 10_000;
    startLeadership();
  }

  private void startLeadership() {
    steps = createSteps(steps.getSettings());
    steps.resumeMonotonicTime(trueMillis + errorMillis);
  }

  private ClockSteps createSteps(ClockSettings settings) {
    return new ClockSteps(
        () -> trueMillis, () -> List.of(new MonotonicClock(1, bootId, 0)), settings);
  }
}
