package org.nunatak.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class ReservationTest {
  private static final long POOL_BYTES = 8 << 20;

  @Test
  void waitsNoMoreOnceTheRequestHasUsedItsTimeout() {
    RequestPool pool = new RequestPool(POOL_BYTES);
    assertThat(pool.tryReserve(POOL_BYTES, RequestPool.Tier.SMALL)).isTrue();
    Reservation reservation = new Reservation(pool);
    assertThatThrownBy(() -> reservation.grow(1)).hasMessage(Reservation.REFUSAL_MESSAGE);

    FutureTask<Void> secondAttempt = new FutureTask<>(() -> reservation.grow(1), null);
    Thread thread = Thread.ofPlatform().start(secondAttempt);
    while (thread.isAlive() && thread.getState() != Thread.State.TIMED_WAITING) {
      Thread.onSpinWait();
    }
    // An attempt that waits would now succeed.
    pool.release(POOL_BYTES);

    assertThatThrownBy(secondAttempt::get).hasRootCauseMessage(Reservation.REFUSAL_MESSAGE);
  }

  @Test
  void refusesAWaitThatWouldDeadlockWithAnEarlierOne() throws Exception {
    RequestPool pool = new RequestPool(POOL_BYTES);
    long heldBytes = POOL_BYTES / 4;
    assertThat(pool.tryReserve(2 * heldBytes, RequestPool.Tier.LARGE)).isTrue();
    long endNanos = System.nanoTime() + Duration.ofSeconds(30).toNanos();
    Callable<Boolean> growth =
        () -> pool.awaitReservation(POOL_BYTES / 8, RequestPool.Tier.LARGE, heldBytes, endNanos);
    FutureTask<Boolean> firstGrowth = startWaiter(growth);

    assertThat(growth.call()).isFalse();
    assertThat(System.nanoTime() - endNanos).as("time past the timeout").isNegative();
    pool.release(heldBytes);

    assertThat(firstGrowth.get()).isTrue();
  }

  @Test
  void newMediumRequestsKeepOnlyTheirShareWhileAStartedRequestWaits() throws Exception {
    RequestPool pool = new RequestPool(POOL_BYTES);
    long uploadBytes = POOL_BYTES / 16;
    List<Reservation> uploads = Stream.generate(() -> new Reservation(pool)).limit(4).toList();
    uploads.forEach(upload -> upload.grow(uploadBytes));
    Reservation export = new Reservation(pool);
    export.grow(POOL_BYTES / 4);
    long endNanos = System.nanoTime() + Duration.ofSeconds(30).toNanos();
    FutureTask<Boolean> growth =
        startWaiter(() ->
            pool.awaitReservation(2 * uploadBytes, RequestPool.Tier.LARGE, uploadBytes, endNanos));

    assertThat(pool.tryExtend(uploadBytes, RequestPool.Tier.MEDIUM, 0)).isFalse();
    uploads.getLast().shrinkTo(0);
    assertThat(pool.tryExtend(uploadBytes, RequestPool.Tier.MEDIUM, 0)).isTrue();

    export.shrinkTo(0);
    assertThat(growth.get()).isTrue();
  }

  private static FutureTask<Boolean> startWaiter(Callable<Boolean> growth) {
    FutureTask<Boolean> result = new FutureTask<>(growth);
    Thread thread = Thread.ofPlatform().start(result);
    while (thread.isAlive() && thread.getState() != Thread.State.TIMED_WAITING) {
      Thread.onSpinWait();
    }
    return result;
  }
}
