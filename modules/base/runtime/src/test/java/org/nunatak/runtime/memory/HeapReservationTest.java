package org.nunatak.runtime.memory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.nunatak.runtime.Deadline;

class HeapReservationTest {
  private static final long MEBIBYTE = 1 << 20;

  /** Requests share 200 MiB. One may hold 160, one step 100, and its parallel steps 20. */
  private final NodeMemory memory = new NodeMemory(400 * MEBIBYTE);

  private final Deadline deadline = startRequest();

  @AfterEach
  void checkAccountsEmpty() {
    assertThat(memory.getRequestBytes()).isZero();
  }

  @Test
  void limitsOneStepAndAllStepsOfARequest() {
    try (HeapReservation first = new HeapReservation(deadline);
        HeapReservation second = new HeapReservation(deadline)) {
      first.reserveBytes(90 * MEBIBYTE);

      assertThatThrownBy(() -> first.reserveBytes(20 * MEBIBYTE))
          .hasMessageContaining("for the strings that it needs at once");
      assertThatThrownBy(() -> second.reserveBytes(80 * MEBIBYTE))
          .hasMessageContaining("for one request");
    }
  }

  @Test
  void refusesLargeReservationOfAnotherRequestButGrantsSmallOne() {
    try (HeapReservation holder = new HeapReservation(deadline)) {
      holder.reserveBytes(95 * MEBIBYTE);

      assertThatThrownBy(reserveOnNewThread(startRequest(), 95)::join)
          .hasMessageContaining("other requests hold");
      reserveOnNewThread(startRequest(), 3).join();
    }
  }

  @Test
  void waitsBeyondWaitTimeoutForOwnRequest() {
    try (HeapReservation holder = new HeapReservation(deadline)) {
      holder.reserveBytes(90 * MEBIBYTE);
      CompletableFuture<Void> waiter = reserveOnNewThread(deadline, 90);
      assertThatThrownBy(() -> waiter.get(200, TimeUnit.MILLISECONDS))
          .isInstanceOf(TimeoutException.class);

      // The remainder fits among the parallel steps.
      holder.releaseBytes(80 * MEBIBYTE);

      waiter.join();
    }
  }

  @Test
  void stopsWaitingWhenCancelled() {
    try (HeapReservation holder = new HeapReservation(deadline)) {
      holder.reserveBytes(60 * MEBIBYTE);
      CompletableFuture<Void> waiter = reserveOnNewThread(deadline, 90);

      deadline.cancel();

      assertThatThrownBy(waiter::join).hasMessageContaining("cancelled");
    }
  }

  private static CompletableFuture<Void> reserveOnNewThread(Deadline owner, int mebibyteCount) {
    return CompletableFuture.runAsync(
        () -> {
          try (HeapReservation reservation = new HeapReservation(owner)) {
            reservation.reserveBytes(mebibyteCount * MEBIBYTE);
          }
        },
        Thread::startVirtualThread);
  }

  private Deadline startRequest() {
    RequestAccount account = memory.openRequest("alice");
    account.setWaitTimeout(Duration.ofMillis(10));
    return Deadline.startRequest(Duration.ofHours(1), account);
  }
}
