package org.nunatak.protocol;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HedgeDelayTest {
  @ParameterizedTest
  @ValueSource(longs = {3_000_000, 15_000_000})
  void aFewPercentOfTheReadsAreLate(long meanNanos) {
    HedgeDelay delay = new HedgeDelay();
    Random random = new Random(1);
    int readCount = 100_000;
    int lateCount = 0;
    for (int index = 0; index < readCount; index++) {
      long latencyNanos = (long) (meanNanos * random.nextExponential());
      lateCount += latencyNanos > delay.getDelay().toNanos() ? 1 : 0;
      delay.recordLatency(latencyNanos);
    }
    assertEquals(0.03, (double) lateCount / readCount, 0.005);
  }
}
