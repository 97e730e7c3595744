package org.nunatak.query.execution;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Phaser;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A lost wake-up or a missing thread makes these tests block. */
@Timeout(120)
class TaskPoolTest {

  private final AtomicInteger leafCount = new AtomicInteger();

  @ParameterizedTest
  @CsvSource({"1, false", "8, false", "8, true"})
  void runsEveryNestedTaskOnceWhileTheShareChanges(int maxThreadCount, boolean maySpin) {
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      TaskPool pool =
          new TaskPool(
              () -> 1 + ThreadLocalRandom.current().nextInt(maxThreadCount),
              () -> maySpin,
              helper -> {
                threads.execute(helper);
                return true;
              });

      runTree(pool, null, 6);
    }

    assertThat(leafCount).hasValue(4096);
  }

  /** The only helper owns a nested scope whose two tasks must run at the same time. */
  @Test
  void waitingThreadRunsTasksOfNestedScopes() {
    TaskPool pool =
        new TaskPool(
            () -> 2, () -> false, helper -> Thread.ofPlatform().daemon().start(helper) != null);
    TaskScope outer = new TaskScope(null, () -> TaskPoolTest::runTask);
    TaskScope inner = new TaskScope(outer, () -> TaskPoolTest::runTask);
    CountDownLatch helperStart = new CountDownLatch(1);
    Phaser barrier = new Phaser(2);

    pool.submitTask(
        outer,
        _ -> {
          helperStart.countDown();
          pool.submitTask(inner, _ -> barrier.arriveAndAwaitAdvance() == 1);
          pool.submitTask(inner, _ -> barrier.arriveAndAwaitAdvance() == 1);
          pool.awaitScope(inner, TaskPoolTest::runTask);
          return true;
        });
    Uninterruptibles.awaitUninterruptibly(helperStart);
    pool.awaitScope(outer, TaskPoolTest::runTask);

    assertThat(barrier.getPhase()).isEqualTo(1);
  }

  @Test
  void waitingThreadLeavesTasksOfOuterScopes() {
    TaskPool pool = new TaskPool(() -> 2, () -> false, _ -> false);
    TaskScope outer = new TaskScope(null, () -> TaskPoolTest::runTask);
    TaskScope inner = new TaskScope(outer, () -> TaskPoolTest::runTask);
    pool.submitTask(inner, _ -> true);
    pool.submitTask(outer, _ -> true);

    pool.awaitScope(inner, TaskPoolTest::runTask);

    assertThat(inner.pendingTaskCount).hasValue(0);
    assertThat(outer.pendingTaskCount).hasValue(1);
  }

  private static void runTask(Predicate<PipelineDriver> task) {
    assertThat(task.test(null)).isTrue();
  }

  private void runTree(TaskPool pool, @Nullable TaskScope parent, int depth) {
    if (depth == 0) {
      leafCount.incrementAndGet();
      return;
    }
    TaskScope scope = new TaskScope(parent, () -> TaskPoolTest::runTask);
    for (int index = 0; index < 4; index++) {
      pool.submitTask(
          scope,
          _ -> {
            runTree(pool, scope, depth - 1);
            return true;
          });
    }
    pool.awaitScope(scope, TaskPoolTest::runTask);
  }
}
