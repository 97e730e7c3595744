package org.nunatak.sequencer.time;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class ClockReferenceTest {
  private long nowMillis;
  private final ClockReference reference =
      new ClockReference(() -> TimeUnit.MILLISECONDS.toNanos(nowMillis));

  @Test
  void rejectsTheAnnouncementsThatWereQueuedDuringAPause() {
    reference.acceptAnnouncement(0);
    nowMillis = 20_000;
    for (long sentMillis = 250; sentMillis < 15_000; sentMillis += 250) {
      reference.acceptAnnouncement(sentMillis);
    }
    assertThat(advanceWithoutConfirmation()).isEmpty();

    reference.acceptAnnouncement(nowMillis);
    assertThat(advanceWithoutConfirmation()).hasValue(nowMillis);
  }

  @Test
  void acceptsAStepBackThatTheAnnouncementsRepeat() {
    reference.acceptAnnouncement(0);
    while (nowMillis < 6000) {
      nowMillis += 250;
      reference.acceptAnnouncement(nowMillis - 30_000);
    }
    assertThat(advanceWithoutConfirmation()).hasValue(nowMillis - 30_000);
  }

  /** In the last two cases, both local clocks may have jumped by the remote error. */
  @ParameterizedTest
  @CsvSource({"-60, 0, true", "60, 0, true", "0, -60, true", "0, -5, false", "0, 60, false"})
  void usesAnExpiredReadingOnlyIfTheWallClocksConfirmIt(
      int localErrorSeconds, int remoteErrorSeconds, boolean isConfirmed) {
    reference.acceptAnnouncement(0);
    nowMillis = 10_000;
    assertThat(
            reference.advanceTime(
                nowMillis + localErrorSeconds * 1000L, nowMillis + remoteErrorSeconds * 1000L))
        .isEqualTo(isConfirmed ? OptionalLong.of(nowMillis) : OptionalLong.empty());
  }

  private OptionalLong advanceWithoutConfirmation() {
    return reference.advanceTime(nowMillis - 100_000, nowMillis + 100_000);
  }
}
