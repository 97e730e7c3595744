package org.nunatak.query.schedule;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.OverloadController;
import org.nunatak.runtime.admission.FairSlots;
import org.nunatak.runtime.admission.UserLimits;
import org.nunatak.runtime.admission.UserUsage;
import org.nunatak.runtime.memory.NodeMemory;

class CoreShareTest {
  private static final long MILLISECOND = 1_000_000;

  private final NodeMemory memory = new NodeMemory(1 << 30);
  private final UserUsage user = memory.getUsers().getUser("alice");

  @Test
  void allThreadsOfAUserTogetherKeepToTheShare() {
    CoreShare share = new CoreShare(user, 0);
    share.setCores(2, 40, 0);

    long sleepNanos = 0;
    for (int index = 0; index < 40; index++) {
      sleepNanos = share.chargeCpuTime(50 * MILLISECOND, 0);
    }
    share.setCores(2, 40, 1000 * MILLISECOND);

    assertThat(sleepNanos).isEqualTo(990 * MILLISECOND);
    assertThat(user.getBusyCoreCount()).isEqualTo(2);
  }

  @Test
  void onlyAConfiguredLimitMakesAQueryWithAWholeCoreSleep() {
    CoreShare share = new CoreShare(user, 0);
    share.setCores(8, 1, 0);
    assertThat(share.chargeCpuTime(100 * MILLISECOND, 0)).isZero();

    memory.getUsers().updateLimits(_ -> new UserLimits(1, 1, 1, 2));
    share.setCores(8, 1, 0);

    assertThat(share.chargeCpuTime(100 * MILLISECOND, 0)).isEqualTo(40 * MILLISECOND);
  }

  @Test
  void aUserWithManyLongQueriesLeavesAnotherHalfOfTheCoresAndASlot() {
    try (QueryScheduler scheduler =
        new QueryScheduler(4, 1 << 30, () -> 1, new OverloadController(() -> 0, 4))) {
      for (int index = 0; index < 56; index++) {
        startLongQuery(scheduler, "alice");
      }
      assertThatThrownBy(() -> startLongQuery(scheduler, "alice"))
          .hasMessageContaining("limit of 64 long queries");

      assertThat(startLongQuery(scheduler, "bob").getThreadShare()).isGreaterThanOrEqualTo(2);
    }
  }

  @Test
  void manyLongQueriesOfAUserGetAQuarterOfABusyNode() {
    AtomicLong nowNanos = new AtomicLong();
    OverloadController controller = new OverloadController(nowNanos::get, 2);
    for (int index = 0; index < 100; index++) {
      controller.recordRequest(0);
    }
    nowNanos.set(OverloadController.INTERVAL.toNanos());
    try (QueryScheduler scheduler = new QueryScheduler(2, 1 << 30, () -> 1, controller)) {
      for (int index = 0; index < 50; index++) {
        startLongQuery(scheduler, "alice");
      }

      CoreShare share = scheduler.admitLongQuery(startQuery(scheduler, "alice"));

      assertThat(share.getCoresPerQuery() * share.getActiveQueryCount()).isBetween(0.49, 0.51);
    }
  }

  @Test
  void aHeavyQueryWaitsOnlyForThoseOfItsOwnUser() throws Exception {
    StartPermits permits = new StartPermits(1, FairSlots.createForLongQueries(64), () -> true);
    try (QueryScheduler scheduler =
        new QueryScheduler(1, 1 << 30, () -> 1, new OverloadController(() -> 0, 1))) {
      RunningQuery first = startLongQuery(scheduler, "alice");
      permits.acquirePermit(first);
      CompletableFuture<Void> second =
          CompletableFuture.runAsync(
              () -> permits.acquirePermit(startLongQuery(scheduler, "alice")),
              Thread::startVirtualThread);
      permits.acquirePermit(startLongQuery(scheduler, "bob"));
      RunningQuery cancelled = startLongQuery(scheduler, "alice");
      cancelled.getDeadline().cancel();

      assertThatThrownBy(() -> permits.acquirePermit(cancelled)).hasMessageContaining("cancelled");
      permits.releasePermit(cancelled);
      assertThatThrownBy(() -> second.get(100, TimeUnit.MILLISECONDS))
          .isInstanceOf(TimeoutException.class);
      permits.releasePermit(first);
      second.get(1, TimeUnit.MINUTES);
    }
  }

  @Test
  void aHeavyQueryBehindAFullQueueIsRefusedAtOnce() {
    StartPermits permits = new StartPermits(1, FairSlots.createForLongQueries(1), () -> true);
    try (QueryScheduler scheduler =
        new QueryScheduler(1, 1 << 30, () -> 1, new OverloadController(() -> 0, 1))) {
      permits.acquirePermit(startQuery(scheduler, "alice"));

      assertThatThrownBy(() -> permits.acquirePermit(startQuery(scheduler, "alice")))
          .hasMessageContaining("limit of 1 long queries");
      permits.acquirePermit(startQuery(scheduler, "bob"));
    }
  }

  private RunningQuery startQuery(QueryScheduler scheduler, String userName) {
    return scheduler.admitQuery(
        Deadline.startRequest(Duration.ofHours(1), memory.openRequest(userName)));
  }

  private RunningQuery startLongQuery(QueryScheduler scheduler, String userName) {
    RunningQuery query = startQuery(scheduler, userName);
    query.markLong();
    return query;
  }
}
