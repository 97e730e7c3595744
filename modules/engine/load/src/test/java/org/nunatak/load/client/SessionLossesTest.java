package org.nunatak.load.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SessionLossesTest {
  private final SessionLosses<Integer> losses = new SessionLosses<>();

  private void fillSessions(int sessionCount, int partCount) {
    IntStream.range(0, sessionCount * partCount)
        .forEach(part -> losses.addPart(part % sessionCount));
  }

  @Test
  void theLossOfAZoneDoesNotStageEarly() {
    fillSessions(15, 100);
    IntStream.range(0, 5).forEach(losses::recordLoss);
    assertThat(losses.addPart(5)).isFalse();
  }

  @Test
  void theLossOfMostWorkStagesOldSessionsAtOnceAndNewOnesLater() {
    fillSessions(3, 100);
    losses.recordLoss(0);
    losses.recordLoss(1);
    assertThat(losses.addPart(2)).isTrue();
    assertThat(losses.addPart(3)).isFalse();
  }

  @Test
  void givesUpOnlyOnLossesWithoutProgress() {
    IntStream.range(1, SessionLosses.MAX_CONSECUTIVE_LOSS_COUNT).forEach(losses::recordLoss);
    losses.recordStaged(0);
    IntStream.range(1, SessionLosses.MAX_CONSECUTIVE_LOSS_COUNT).forEach(losses::recordLoss);
    assertThat(losses.hasStalled()).isFalse();
    losses.recordLoss(0);
    assertThat(losses.hasStalled()).isTrue();
  }
}
