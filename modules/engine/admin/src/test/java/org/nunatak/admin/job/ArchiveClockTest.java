package org.nunatak.admin.job;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The cluster's time is ten minutes ahead of this node's wall clock. */
class ArchiveClockTest {
  private long clusterOffsetMillis = System.currentTimeMillis() + 600_000;
  private long elapsedMillis;
  private final ArchiveClock clock =
      new ArchiveClock(
          () -> CompletableFuture.completedFuture(clusterOffsetMillis + elapsedMillis),
          () -> elapsedMillis);

  @Test
  void measuresAnOldCheckpointInTheTimeOfTheCluster() {
    assertThat(clock.measureLagMillis(clusterOffsetMillis - 20_000)).isEqualTo(20_000);
  }

  @Test
  void theLagGrowsAfterTheClusterClockGoesBack() {
    long checkpointMillis = clock.fetchMillis();
    assertThat(clock.measureLagMillis(checkpointMillis)).isZero();
    clusterOffsetMillis -= 3_600_000;
    elapsedMillis += 20_000;
    assertThat(clock.measureLagMillis(checkpointMillis)).isEqualTo(20_000);
  }
}
