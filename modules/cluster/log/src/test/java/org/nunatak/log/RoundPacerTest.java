package org.nunatak.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RoundPacerTest {
  private static final long MILLISECOND_NANOS = 1_000_000;

  @ParameterizedTest
  @CsvSource({
    "0, 1, false, 2",
    "0, 1, true, 1",
    "4, 1, false, 6",
    "3, 200, false, 12",
    "3, 1, true, 3"
  })
  void concurrentWritersWaitLongerWhileARoundIsUncommitted(
      int intervalMillis, int entryCount, boolean isIdle, int expectedMillis) {
    RoundPacer pacer = new RoundPacer();
    pacer.setInterval(Duration.ofMillis(intervalMillis));
    pacer.recordRound(0, entryCount);
    assertThat(pacer.getDelayNanos(0, true, false)).isZero();

    pacer.recordOverlap();

    assertThat(pacer.getDelayNanos(0, isIdle, false)).isEqualTo(expectedMillis * MILLISECOND_NANOS);
  }
}
