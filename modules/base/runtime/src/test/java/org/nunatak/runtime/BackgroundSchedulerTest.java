package org.nunatak.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.time.Duration;
import java.util.EnumMap;
import java.util.Map;
import java.util.Random;
import java.util.function.DoubleUnaryOperator;
import org.junit.jupiter.api.Test;

final class BackgroundSchedulerTest {
  private static final int CORE_COUNT = 8;
  private static final long STEP_NANOS = 1_000_000;
  private static final int MEASURED_STEP_COUNT = 10_000;

  private enum Requests {
    NONE,
    FAST,
    SLOW
  }

  /** Close to the overflow of the clock. */
  private long nowNanos = Long.MAX_VALUE - 100 * STEP_NANOS;

  private final OverloadController controller = new OverloadController(() -> nowNanos, CORE_COUNT);
  private final BackgroundScheduler scheduler =
      new BackgroundScheduler(() -> nowNanos, CORE_COUNT, controller);

  @Test
  void aNodeWithoutClientsSetsNoLimitAndForgivesDebts() {
    measureCores(Requests.SLOW);
    WorkAccount account = scheduler.getAccount(WorkClass.MOVE);
    assertThat(account.chargeBytes(1L << 40)).isPositive();
    measureCores(Requests.NONE);
    assertThat(account.chargeBytes(1L << 40)).isZero();
  }

  @Test
  void activeClassesShareHalfTheCoresByGuaranteeAndWeight() {
    Map<WorkClass, Double> cores = measureCores(Requests.FAST, WorkClass.REPAIR, WorkClass.BACKUP);
    assertThat(cores.get(WorkClass.REPAIR)).isCloseTo(0.75 + 2.4, withinPercentage(2));
    assertThat(cores.get(WorkClass.BACKUP)).isCloseTo(0.25 + 0.6, withinPercentage(2));
    assertThat(measureCores(Requests.FAST, WorkClass.BACKUP).get(WorkClass.BACKUP))
        .isCloseTo(4, withinPercentage(2));
  }

  @Test
  void underPressureEachClassKeepsOnlyItsGuaranteeAndThenRecovers() {
    scheduler.getAccount(WorkClass.LOAD).setGuaranteedCores(0.02);
    Map<WorkClass, Double> cores =
        measureCores(
            Requests.SLOW,
            WorkClass.LOAD,
            WorkClass.READ_COPY,
            WorkClass.COMPACTION,
            WorkClass.REPAIR);
    assertThat(cores.get(WorkClass.LOAD)).isCloseTo(0.02, withinPercentage(2));
    assertThat(cores.get(WorkClass.READ_COPY)).isCloseTo(0.5, withinPercentage(2));
    assertThat(cores.get(WorkClass.COMPACTION)).isCloseTo(0.25, withinPercentage(2));
    assertThat(cores.get(WorkClass.REPAIR)).isCloseTo(0.75, withinPercentage(2));
    assertThat(measureCores(Requests.FAST, WorkClass.LOAD).get(WorkClass.LOAD))
        .isCloseTo(4, withinPercentage(2));
  }

  @Test
  void aLoadThatDelaysNoRequestIsNotThrottledByOtherDelays() {
    assertThat(measureLoadCores(_ -> 0)).isGreaterThan(3);
    assertThat(scheduler.getBudgetCores()).isLessThan(0.2);
  }

  @Test
  void aLoadStaysNearTheRateAboveWhichItDelaysRequests() {
    assertThat(measureLoadCores(cores -> cores > 0.5 ? 2 : 0)).isBetween(0.15, 0.55);
  }

  @Test
  void aLoadKeepsItsGuaranteeIfAnyMoreDelaysRequests() {
    assertThat(measureLoadCores(cores -> cores > 0.16 ? 10 : 0)).isBetween(0.02, 0.2);
  }

  /**
   * Returns the mean cores of a load beside 100 requests per second, which take 50 ms on average
   * without it. {@code addedDelay} maps its cores to the fraction that it adds.
   */
  private double measureLoadCores(DoubleUnaryOperator addedDelay) {
    Random random = new Random(1);
    WorkAccount account = scheduler.getAccount(WorkClass.LOAD);
    account.setGuaranteedCores(0.02);
    double coreSum = 0;
    int requestCount = 20_000;
    for (int index = -requestCount / 4; index < requestCount; index++) {
      nowNanos += 10 * STEP_NANOS;
      double cores = account.getAllocatedCores();
      account.chargeNanos((long) (Math.min(cores, CORE_COUNT) * 10 * STEP_NANOS));
      controller.recordRequest(
          (long) (50e6 * random.nextExponential() * (1 + addedDelay.applyAsDouble(cores))));
      coreSum += index < 0 ? 0 : cores;
    }
    return coreSum / requestCount;
  }

  @Test
  void detectsSlowRequestsOfWhichNoIntervalHasTwo() {
    for (int index = 0; index < 200; index++) {
      nowNanos += 50 * STEP_NANOS;
      controller.recordRequest(index % 10 == 0 ? Long.MAX_VALUE : 0);
      assertThat(controller.isUnderPressure()).isFalse();
    }
    assertThat(scheduler.getBudgetCores()).isLessThan(0.2);
  }

  @Test
  void urgentWorkNeverWaitsAndTakesTheSpareBudget() {
    assertThat(
            measureCores(Requests.FAST, WorkClass.URGENT_REPAIR, WorkClass.BACKUP)
                .get(WorkClass.BACKUP))
        .isCloseTo(0.25, withinPercentage(2));
    measureCores(Requests.SLOW);
    assertThat(scheduler.getAccount(WorkClass.URGENT_REPAIR).chargeBytes(1L << 40)).isZero();
    assertThat(scheduler.getAccount(WorkClass.OVERDUE_COMPACTION).chargeNanos(1L << 40)).isZero();
  }

  @Test
  void aMaximumRateHoldsOnAnIdleNodeAndSavesUpOnlyAShortBurst() {
    WorkAccount account = scheduler.getAccount(WorkClass.REPAIR);
    account.setMaxByteRate(1000);
    nowNanos += Duration.ofMinutes(1).toNanos();
    assertThat(account.chargeBytes(1000)).isCloseTo(950 * STEP_NANOS, withinPercentage(1));
    nowNanos += 450 * STEP_NANOS;
    assertThat(account.getDelayNanos()).isCloseTo(500 * STEP_NANOS, withinPercentage(1));
  }

  /** Returns the steady rates of workers that could each use every core. */
  private Map<WorkClass, Double> measureCores(Requests requests, WorkClass... workClasses) {
    Map<WorkClass, Double> cores = new EnumMap<>(WorkClass.class);
    for (int step = -MEASURED_STEP_COUNT; step < MEASURED_STEP_COUNT; step++) {
      nowNanos += STEP_NANOS;
      if (requests != Requests.NONE) {
        controller.recordRequest(requests == Requests.SLOW ? Long.MAX_VALUE : 0);
      }
      for (WorkClass workClass : workClasses) {
        WorkAccount account = scheduler.getAccount(workClass);
        for (int core = 0; core < CORE_COUNT && account.getDelayNanos() == 0; core++) {
          account.chargeNanos(STEP_NANOS);
          cores.merge(workClass, step < 0 ? 0 : 1.0 / MEASURED_STEP_COUNT, Double::sum);
        }
      }
    }
    return cores;
  }
}
