package org.nunatak.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class DiskDelayTest {
  private static final int POLL_MILLIS = 10;

  private long nowNanos;
  private final SyncMonitor monitor = new SyncMonitor(() -> nowNanos);

  @ParameterizedTest
  @CsvSource({
    "3000, 1, 1000000, SLOW",
    "1000, 16, 10000, SLOW",
    "200, 1, 0, SLOW",
    "80, 1, 0, NORMAL",
    "80, 16, 0, NORMAL",
    "8000, 1, 400000000, NORMAL",
    "1000, 16, 2000000, NORMAL"
  })
  void aSaturatedDiskIsSlowOnlyIfItCompletesLittle(
      int syncMillis, int concurrentSyncCount, long bytesPerSync, DiskSpeed expectedSpeed) {
    for (int round = 0; round < 200; round++) {
      runSyncs(syncMillis, concurrentSyncCount);
      monitor.recordBytes(concurrentSyncCount * bytesPerSync);
    }
    assertThat(monitor.getSpeed()).isEqualTo(expectedSpeed);
  }

  @Test
  void aSlowDiskRecoversThroughFastSyncsOrIdleTime() {
    runSyncs(60_000, 1);
    advanceMillis(30_000);
    assertThat(monitor.getSpeed()).isEqualTo(DiskSpeed.SLOW);
    advanceMillis(10_000);
    assertThat(monitor.getSpeed()).isEqualTo(DiskSpeed.NORMAL);

    runSyncs(60_000, 1);
    for (int count = 0; count < 100; count++) {
      runSyncs(0, 1);
    }
    assertThat(monitor.getSpeed()).isEqualTo(DiskSpeed.NORMAL);
  }

  @Test
  void aPauseOfTheProcessIsNoDelayOfTheDisk() {
    monitor.runSync(() -> nowNanos += Duration.ofMinutes(1).toNanos());
    assertThat(monitor.getSpeed()).isEqualTo(DiskSpeed.NORMAL);
  }

  private void runSyncs(int syncMillis, int syncCount) {
    long[] syncNumbers = LongStream.generate(monitor::beginSync).limit(syncCount).toArray();
    advanceMillis(syncMillis);
    LongStream.of(syncNumbers).forEach(monitor::endSync);
  }

  private void advanceMillis(int millis) {
    for (int elapsedMillis = 0; elapsedMillis < millis; elapsedMillis += POLL_MILLIS) {
      nowNanos += Duration.ofMillis(POLL_MILLIS).toNanos();
      monitor.getSpeed();
    }
  }
}
