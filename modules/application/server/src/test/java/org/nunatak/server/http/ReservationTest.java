package org.nunatak.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.concurrent.FutureTask;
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
}
