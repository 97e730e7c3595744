package org.nunatak.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class MemoryBudgetTest {
  @Test
  void leavesRoomForTheJvmAndTheCollector() {
    long totalBytes = 2L << 30;
    MemoryBudget budget = MemoryBudget.forProcess(totalBytes);
    long shareBytes =
        Arrays.stream(MemoryBudget.Share.values())
            .mapToLong(share -> budget.getPool(share).getLimitBytes())
            .sum();
    assertThat(budget.getHeapBytes() + budget.getDirectBytes())
        .isBetween(totalBytes * 7 / 10, totalBytes * 9 / 10);
    assertThat(shareBytes).isLessThan(budget.getHeapBytes() * 3 / 4);
  }

  @Test
  void servesWaitingReservationsInOrder() {
    MemoryPool pool = new MemoryPool("test", 10);
    MemoryPool.Reservation first = pool.reserve(8).join();
    CompletableFuture<MemoryPool.Reservation> cancelled = pool.reserve(10);
    CompletableFuture<MemoryPool.Reservation> large = pool.reserve(9);
    CompletableFuture<MemoryPool.Reservation> small = pool.reserve(2);
    assertThat(pool.tryReserve(3)).isFalse();
    cancelled.cancel(false);
    first.close();
    first.close();
    assertThat(small).isNotDone();
    large.join().close();
    assertThat(small).isCompleted();
    assertThat(pool.getUsedBytes()).isEqualTo(2);
  }

  @Test
  void refusesAReservationThatCanNeverFit() {
    assertThatThrownBy(() -> new MemoryPool("loads", 10).reserve(11).join())
        .hasMessageContaining("loads memory limit of 10 bytes");
  }
}
