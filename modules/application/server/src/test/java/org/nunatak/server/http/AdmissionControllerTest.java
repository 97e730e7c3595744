package org.nunatak.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nunatak.runtime.memory.NodeMemory;
import org.nunatak.runtime.memory.RequestAccount;

class AdmissionControllerTest {
  private final NodeMemory memory = new NodeMemory(1 << 30);
  private final Queue<Runnable> startedHandlers = new ArrayDeque<>();
  private final Queue<Runnable> timers = new ArrayDeque<>();
  private final AtomicLong nowNanos = new AtomicLong();
  private final AtomicLong cpuNanos = new AtomicLong();
  private final List<String> outcomes = new ArrayList<>();
  private final AdmissionController controller =
      new AdmissionController(
          4096,
          /* coreCount= */ 1,
          startedHandlers::add,
          timers::add,
          nowNanos::get,
          cpuNanos::get);

  @Test
  void theOnlyUserIsNotHeldBack() {
    runInterval(Map.of("alice", 1));

    sendRequests("alice", 500);

    assertThat(startedHandlers).hasSize(500);
  }

  @Test
  void equallyBusyUsersAreNotHeldBack() {
    runInterval(Map.of("alice", 100, "bob", 60));

    sendRequests("alice", 100);

    assertThat(startedHandlers).hasSize(100);
  }

  @Test
  void aRequestOvertakesTheBacklogOfAnotherUser() {
    runInterval(Map.of("alice", 500, "bob", 1));

    sendRequests("alice", 500);
    sendRequests("bob", 1);
    runHandlers();
    while (!timers.isEmpty()) {
      fireTimer(HandlerWindow.TIMER_INTERVAL);
      runHandlers();
    }

    assertThat(outcomes).hasSize(501).containsOnly("alice", "bob");
    assertThat(outcomes.indexOf("bob")).isLessThan(10);
    assertThat(controller.getActiveRequestCount()).isZero();
  }

  @Test
  void blockedHandlersLeaveTheWindowAndAnOldBacklogIsRefused() {
    runInterval(Map.of("alice", 100, "bob", 1));
    sendRequests("alice", 100);
    int blockedCount = startedHandlers.size();

    fireTimer(HandlerWindow.LEASE_DURATION);
    int startedCount = startedHandlers.size();
    fireTimer(HandlerWindow.QUEUE_TIMEOUT);
    runHandlers();

    assertThat(startedCount).isGreaterThan(blockedCount);
    assertThat(outcomes)
        .filteredOn(outcome -> outcome.contains("limit of 800 ms"))
        .hasSize(100 - startedCount);
  }

  @ParameterizedTest
  @ValueSource(longs = {100_000, 1_000_000})
  void aPersistentBacklogGetsHalfOfTheCore(long handlerCpuNanos) {
    runInterval(Map.of("alice", 200, "bob", 1));
    sendRequests("alice", 200);
    long startNanos = nowNanos.get();

    for (int tickIndex = 0; tickIndex < 5000; tickIndex++) {
      sendRequests("bob", tickIndex % 100 == 0 ? 1 : 0);
      fireTimer(HandlerWindow.TIMER_INTERVAL);
      runHandlers();
      cpuNanos.addAndGet(outcomes.size() * handlerCpuNanos);
      sendRequests("alice", Collections.frequency(outcomes, "alice"));
      outcomes.clear();
    }

    assertThat(cpuNanos.doubleValue() / (nowNanos.get() - startNanos)).isBetween(0.4, 0.55);
  }

  private void fireTimer(Duration delay) {
    nowNanos.addAndGet(delay.toNanos());
    timers.remove().run();
  }

  private void runInterval(Map<String, Integer> requestCountsByUser) {
    requestCountsByUser.forEach(this::sendRequests);
    runHandlers();
    outcomes.clear();
    nowNanos.addAndGet(Duration.ofSeconds(1).toNanos());
  }

  private void sendRequests(String userName, int requestCount) {
    for (int index = 0; index < requestCount; index++) {
      RequestAccount account = memory.openRequest(userName);
      controller.admitRequest(account, 10);
      Consumer<String> finisher =
          outcome -> {
            outcomes.add(outcome);
            controller.finishRequest(account);
            account.close();
          };
      controller.scheduleHandler(account.getUser(), () -> finisher.accept(userName), finisher);
    }
  }

  private void runHandlers() {
    while (!startedHandlers.isEmpty()) {
      startedHandlers.remove().run();
    }
  }
}
