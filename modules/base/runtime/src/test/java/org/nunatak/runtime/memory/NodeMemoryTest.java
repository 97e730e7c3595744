package org.nunatak.runtime.memory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.StoreException.Code;
import org.nunatak.runtime.admission.UserLimits;
import org.nunatak.runtime.admission.UserUsage;

@Timeout(60)
class NodeMemoryTest {
  private static final long MEBIBYTE = 1 << 20;
  private static final Duration LONG_TIMEOUT = Duration.ofHours(1);

  /** The system reserve has 50 MiB and the shared memory 100, of which one request may hold 80. */
  private final NodeMemory memory = new NodeMemory(200 * MEBIBYTE);

  /** Keeps the users of requests that a test has dropped from being collected. */
  private final Map<String, UserUsage> usersByName = new HashMap<>();

  @Test
  void distinguishesARequestThatCanNeverFitFromOneThatMustWait() {
    RequestAccount first = startRequest("alice", 50).getMemory();
    RequestAccount second = startRequest("alice", 0).getMemory();
    second.setWaitTimeout(Duration.ZERO);

    assertFailure(() -> first.reserveBytes(31 * MEBIBYTE), Code.LIMIT_EXCEEDED, "83886080 bytes");
    assertFailure(() -> second.reserveBytes(50 * MEBIBYTE), Code.UNAVAILABLE, "104857600 bytes");
    assertFailure(
        () -> second.openChild("its tables", 10).reserveBytes(11),
        Code.LIMIT_EXCEEDED,
        "10 bytes for its tables");
  }

  @Test
  void largeRequestsLeaveMemoryForSmallOnesAndForOtherUsers() {
    fillMemory("alice", 2 * MEBIBYTE, Priority.REQUIRED);
    assertThat(fillMemory("alice", 64 << 10, Priority.REQUIRED)).isGreaterThan(10 * MEBIBYTE);
    assertThat(fillMemory("bob", 64 << 10, Priority.REQUIRED)).isGreaterThan(2 * MEBIBYTE);

    assertThat(memory.getRequestBytes()).isLessThanOrEqualTo(100 * MEBIBYTE);
    assertThat(memory.getSystemAccount().tryReserveBytes(50 * MEBIBYTE)).isTrue();
  }

  @Test
  void forcedReservationsLeaveMemoryForConnectionsAndSmallRequests() {
    memory.openRequest(NodeMemory.INTERNAL_USER).forceReserveBytes(110 * MEBIBYTE);

    assertThat(memory.openRequest("(connections)").tryReserveBytes(6 << 10, Priority.CONNECTION))
        .isTrue();
    assertThat(fillMemory("alice", 2 * MEBIBYTE, Priority.REQUIRED)).isZero();
    assertThat(fillMemory("alice", 64 << 10, Priority.REQUIRED))
        .isBetween(9 * MEBIBYTE, 10 * MEBIBYTE);
  }

  @Test
  void timeInAQueueUsesUpTheWaitForMemory() {
    long startNanos = System.nanoTime() - Duration.ofSeconds(1).toNanos();
    RequestAccount export = memory.openRequest("alice");
    export.setWaitTimeout(LONG_TIMEOUT);

    assertThat(memory.openRequest("alice").chargeWait(startNanos)).isFalse();
    assertThat(export.chargeWait(startNanos)).isTrue();
  }

  @Test
  void forcedStepsTakeTurnsAndGetTheirMemoryFromAFullNode() {
    long filledBytes = fillMemory("alice", 2 * MEBIBYTE, Priority.REQUIRED);
    Deadline expired = Deadline.startRequest(Duration.ZERO, memory.openRequest("bob"));
    try (HeapReservation first = HeapReservation.createForced(startRequest("alice", 0));
        HeapReservation second =
            CompletableFuture.supplyAsync(
                    () -> HeapReservation.createForced(expired), Thread::startVirtualThread)
                .join()) {
      first.reserveBytes(30 * MEBIBYTE);

      assertThat(memory.getRequestBytes()).isGreaterThan(filledBytes + 29 * MEBIBYTE);
      assertFailure(() -> second.reserveBytes(30 * MEBIBYTE), Code.TIMEOUT, "timeout");
    }
    assertThat(memory.getRequestBytes()).isEqualTo(filledBytes);
  }

  @Test
  void oneUserLeavesOptionalMemoryForAnother() {
    assertThat(fillMemory("alice", MEBIBYTE, Priority.OPTIONAL)).isEqualTo(56 * MEBIBYTE);
    assertThat(fillMemory("bob", MEBIBYTE, Priority.OPTIONAL)).isEqualTo(11 * MEBIBYTE);
  }

  @Test
  void aConfiguredLimitBoundsAllRequestsOfAUser() {
    memory.getUsers().updateLimits(_ -> new UserLimits(1, 1, 10 * MEBIBYTE, 1));
    RequestAccount first = startRequest("alice", 6).getMemory();
    RequestAccount second = memory.openRequest("alice");
    second.setWaitTimeout(Duration.ZERO);

    assertFailure(() -> first.reserveBytes(5 * MEBIBYTE), Code.LIMIT_EXCEEDED, "user-limits");
    assertFailure(() -> second.reserveBytes(5 * MEBIBYTE), Code.UNAVAILABLE, "user-limits");
  }

  @Test
  void optionalMemoryLeavesRoomBelowTheLimitsOfTheRequestAndItsUser() {
    RequestAccount request = startRequest("bob", 0).getMemory();
    assertThat(request.tryReserveBytes(30 * MEBIBYTE)).isTrue();
    assertThat(request.tryReserveBytes(MEBIBYTE, Priority.PREFERRED)).isFalse();

    memory.getUsers().updateLimits(_ -> new UserLimits(1, 1, 10 * MEBIBYTE, 1));

    assertThat(fillMemory("alice", MEBIBYTE, Priority.OPTIONAL)).isEqualTo(5 * MEBIBYTE);
  }

  @Test
  void requestsEvictCachesWhichGrowAgainAfterwards() {
    AccountedCache<Integer, String> cache =
        new AccountedCache<>(memory, "test", 60 * MEBIBYTE, (_, _) -> MEBIBYTE);
    Runnable filler = () -> IntStream.range(0, 100).forEach(key -> cache.putValue(key, "value"));
    filler.run();
    assertThat(memory.getCacheBytes()).isBetween(58 * MEBIBYTE, 60 * MEBIBYTE);

    Deadline request = startRequest("alice", 80);
    assertThat(memory.getCacheBytes()).isBetween(15 * MEBIBYTE, 20 * MEBIBYTE);
    filler.run();
    assertThat(memory.getCacheBytes()).isLessThanOrEqualTo(20 * MEBIBYTE);

    request.getMemory().close();
    filler.run();
    assertThat(memory.getCacheBytes()).isBetween(58 * MEBIBYTE, 60 * MEBIBYTE);
    cache.removeAllValues();
    assertThat(memory.getCacheBytes()).isZero();
  }

  @Test
  void cancelsTheLargestRequestOfTheUserWhoHoldsTheMost() throws Exception {
    Deadline largest = startRequest("carol", 30);
    Deadline committing = startRequest("alice", 25);
    committing.preventShedding();
    Deadline expectedVictim = startRequest("alice", 18);
    Deadline smallest = startRequest("alice", 12);

    FutureTask<?> waiter = startWaiter(startRequest("bob", 0), 10);
    while (!expectedVictim.isCancelled()) {
      Thread.sleep(5);
    }
    assertFailure(expectedVictim.createChild()::checkActive, Code.UNAVAILABLE, "cancelled for");
    expectedVictim.getMemory().close();

    waiter.get();
    assertThat(List.of(largest, committing, smallest)).noneMatch(Deadline::isCancelled);
  }

  @Test
  void aRequestThatMayTakeEffectIsNeverReportedAsUnapplied() {
    Deadline deadline = startRequest("alice", 0);
    assertThat(deadline.tryShed("no memory")).isTrue();

    deadline.preventShedding();

    assertFailure(deadline::checkActive, Code.CANCELLED, "cancelled");
  }

  @Test
  void theSystemExceedsItsReserveAtTheExpenseOfRequests() {
    Deadline request = startRequest("alice", 70);

    memory.getSystemAccount().forceReserveBytes(90 * MEBIBYTE);

    assertThat(memory.getSharedLimitBytes()).isEqualTo(60 * MEBIBYTE);
    assertThat(request.isCancelled()).isTrue();
    memory.getSystemAccount().shrinkTo(0);
    assertThat(memory.getSharedLimitBytes()).isEqualTo(100 * MEBIBYTE);
  }

  @Test
  void theRefusalOfASingleRequestNamesTheSystemThatHoldsItsMemory() {
    RequestAccount request = startRequest("alice", 70).getMemory();
    request.setWaitTimeout(Duration.ZERO);
    memory.getSystemAccount().forceReserveBytes(60 * MEBIBYTE);

    assertFailure(
        () -> request.reserveBytes(8 * MEBIBYTE), Code.UNAVAILABLE, "the log and replication");

    memory.getSystemAccount().shrinkTo(0);
    request.reserveBytes(8 * MEBIBYTE);
  }

  @Test
  void refusesAWaitThatWouldDeadlockWithAnEarlierOne() throws Exception {
    Deadline first = startRequest("alice", 40);
    Deadline second = startRequest("alice", 40);
    FutureTask<?> waiter = startWaiter(first, 20);

    assertFailure(
        () -> second.getMemory().reserveBytes(20 * MEBIBYTE), Code.UNAVAILABLE, "other requests");

    second.getMemory().close();
    waiter.get();
  }

  @Test
  void newRequestsOfAHeavyUserYieldToAStartedOneThatWaits() throws Exception {
    Deadline holder = startRequest("alice", 40);
    FutureTask<?> waiter = startWaiter(startRequest("alice", 40), 20);

    assertThat(fillMemory("alice", MEBIBYTE / 2, Priority.REQUIRED)).isZero();
    assertThat(fillMemory("bob", MEBIBYTE / 2, Priority.REQUIRED)).isPositive();

    holder.getMemory().close();
    waiter.get();
  }

  @Test
  void waitsInCloseSuccessionShareOneTimeout() {
    RequestGrant grant = new RequestGrant(memory.getArbiter(), memory.getUsers().getUser("alice"));
    grant.waitTimeout = Duration.ofNanos(1000);

    assertThat(grant.startWait(0).endNanos()).isEqualTo(1000);
    grant.finishWait(900);
    assertThat(grant.startWait(900).endNanos()).isEqualTo(1000);
    grant.finishWait(1000);
    assertThat(grant.startWait(2000).endNanos()).isEqualTo(3000);
  }

  @Test
  void closingAnAccountReleasesAndReportsItsOpenChildren() {
    RequestAccount request = startRequest("alice", 1).getMemory();
    MemoryAccount child = request.openChild("its tables");
    child.reserveBytes(100);

    request.close();
    child.releaseBytes(100);

    assertThat(memory.getRequestBytes()).isZero();
    assertThat(memory.getLeakedBytes()).isEqualTo(100);
    assertFailure(() -> child.reserveBytes(1), Code.CANCELLED, "has ended");
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void concurrentRequestsStayWithinTheSharedMemoryAndReturnAllOfIt(long seed) {
    AccountedCache<Integer, String> cache =
        new AccountedCache<>(memory, "test", 60 * MEBIBYTE, (_, _) -> MEBIBYTE);
    IntStream.range(0, 8)
        .parallel()
        .forEach(index -> {
          SplittableRandom random = new SplittableRandom(100 * seed + index);
          try (RequestAccount request = memory.openRequest("user" + index % 3)) {
            for (int step = 0; step < 5000; step++) {
              cache.putValue(random.nextInt(100), "value");
              try (MemoryAccount child = request.openChild("step")) {
                Priority priority = random.nextBoolean() ? Priority.OPTIONAL : Priority.REQUIRED;
                var _ = child.tryReserveBytes(random.nextLong(60 * MEBIBYTE), priority);
                assertThat(memory.getRequestBytes()).isLessThanOrEqualTo(100 * MEBIBYTE);
              }
            }
          }
        });

    cache.removeAllValues();
    assertThat(List.of(memory.getRequestBytes(), memory.getCacheBytes(), memory.getLeakedBytes()))
        .containsOnly(0L);
  }

  private Deadline startRequest(String userName, int mebibyteCount) {
    RequestAccount account = memory.openRequest(userName);
    account.reserveBytes(mebibyteCount * MEBIBYTE);
    account.setWaitTimeout(LONG_TIMEOUT);
    return Deadline.startRequest(LONG_TIMEOUT, account);
  }

  /** Opens requests of {@code requestBytes} until one does not fit, and returns their sum. */
  private long fillMemory(String userName, long requestBytes, Priority priority) {
    usersByName.put(userName, memory.getUsers().getUser(userName));
    long byteCount = 0;
    while (memory.openRequest(userName).tryReserveBytes(requestBytes, priority)) {
      byteCount += requestBytes;
    }
    return byteCount;
  }

  private static FutureTask<?> startWaiter(Deadline request, int mebibyteCount) {
    FutureTask<?> result =
        new FutureTask<>(() -> request.getMemory().reserveBytes(mebibyteCount * MEBIBYTE), null);
    Thread thread = Thread.ofPlatform().start(result);
    while (thread.isAlive() && thread.getState() != Thread.State.TIMED_WAITING) {
      Thread.onSpinWait();
    }
    return result;
  }

  private static void assertFailure(
      ThrowingCallable action, Code expectedCode, String messagePart) {
    assertThatThrownBy(action)
        .hasFieldOrPropertyWithValue("code", expectedCode)
        .hasMessageContaining(messagePart);
  }
}
