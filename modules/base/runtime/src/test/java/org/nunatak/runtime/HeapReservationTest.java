package org.nunatak.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;

class HeapReservationTest {
  private static final long MEBIBYTE = 1 << 20;
  private static final Executor NEW_THREAD = Thread::startVirtualThread;

  /** The pool has 40 MiB, and the overdraft 100 MiB. */
  private final TermHeap heap = new TermHeap(400 * MEBIBYTE);

  private final Deadline deadline = Deadline.createUnlimited();

  @Test
  void limitsAllReservationsOfOneThreadTogether() {
    try (HeapReservation first = createReservation(deadline);
        HeapReservation second = createReservation(deadline)) {
      first.reserveBytes(60 * MEBIBYTE);
      second.reserveBytes(30 * MEBIBYTE);
      assertThatThrownBy(() -> second.reserveBytes(30 * MEBIBYTE))
          .hasMessageContaining("exceed the limit");
    }
    assertThat(heap.getUsedBytes()).isZero();
  }

  @Test
  void refusesLargeReservationOfAnotherRequestButGrantsSmallOne() {
    try (HeapReservation holder = createReservation(deadline)) {
      holder.reserveBytes(60 * MEBIBYTE);
      assertThatThrownBy(reserveOnNewThread(Deadline.createUnlimited(), 30)::join)
          .hasMessageContaining("other requests hold");
      reserveOnNewThread(Deadline.createUnlimited(), 3).join();
    }
    assertThat(heap.getUsedBytes()).isZero();
  }

  @Test
  void waitsBeyondStallTimeoutForOwnRequest() {
    try (HeapReservation holder = createReservation(deadline)) {
      holder.reserveBytes(60 * MEBIBYTE);
      CompletableFuture<Void> waiter = reserveOnNewThread(deadline, 90);
      assertThatThrownBy(() -> waiter.get(200, TimeUnit.MILLISECONDS))
          .isInstanceOf(TimeoutException.class);
      // The remainder fits the pool, which ends the overdraft.
      holder.releaseBytes(50 * MEBIBYTE);
      waiter.join();
    }
  }

  @Test
  void stopsWaitingWhenCancelled() {
    try (HeapReservation holder = createReservation(deadline)) {
      holder.reserveBytes(60 * MEBIBYTE);
      CompletableFuture<Void> waiter = reserveOnNewThread(deadline, 90);
      deadline.cancel();
      assertThatThrownBy(waiter::join).hasMessageContaining("cancelled");
    }
  }

  private CompletableFuture<Void> reserveOnNewThread(Deadline owner, int mebibyteCount) {
    return CompletableFuture.runAsync(
        () -> {
          try (HeapReservation reservation = createReservation(owner)) {
            reservation.reserveBytes(mebibyteCount * MEBIBYTE);
          }
        },
        NEW_THREAD);
  }

  private HeapReservation createReservation(Deadline owner) {
    return new HeapReservation(heap, owner, Duration.ofMillis(10));
  }
}
