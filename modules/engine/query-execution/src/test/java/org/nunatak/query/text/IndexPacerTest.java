package org.nunatak.query.text;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.nunatak.runtime.BackgroundScheduler;
import org.nunatak.runtime.OverloadController;
import org.nunatak.runtime.WorkClass;

/** The node has no clients of its own, so its background scheduler sets no limit. */
class IndexPacerTest {
  private static final long STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private long nowNanos;
  private boolean hasRunningQueries;
  private boolean isLoading;

  @Test
  void idleNodeHasNoDelay() {
    assertThat(runStep(1).computeDelayNanos()).isZero();
  }

  @Test
  void queryLeavesOneSixteenthOfTheCores() {
    hasRunningQueries = true;
    assertThat(runStep(1).computeDelayNanos()).isEqualTo(15 * STEP_NANOS);
    assertThat(runStep(8).computeDelayNanos()).isEqualTo(STEP_NANOS);
    assertThat(runStep(32).computeDelayNanos()).isZero();
  }

  @Test
  void loadLeavesAtMostQuarterCore() {
    isLoading = true;
    assertThat(runStep(1).computeDelayNanos()).isEqualTo(15 * STEP_NANOS);
    assertThat(runStep(32).computeDelayNanos()).isEqualTo(3 * STEP_NANOS);
  }

  @Test
  void delayEndsWithTheQuery() {
    hasRunningQueries = true;
    IndexPacer pacer = runStep(1);
    nowNanos += 5 * STEP_NANOS;
    assertThat(pacer.computeDelayNanos()).isEqualTo(10 * STEP_NANOS);
    hasRunningQueries = false;
    assertThat(pacer.computeDelayNanos()).isZero();
  }

  private IndexPacer runStep(int coreCount) {
    BackgroundScheduler scheduler =
        new BackgroundScheduler(
            () -> nowNanos, coreCount, new OverloadController(() -> nowNanos, coreCount));
    IndexPacer pacer =
        new IndexPacer(
            () -> nowNanos,
            scheduler.getAccount(WorkClass.TEXT_INDEX),
            coreCount,
            () -> hasRunningQueries,
            () -> isLoading);
    pacer.startStep();
    nowNanos += STEP_NANOS;
    pacer.finishStep();
    return pacer;
  }
}
