package org.nunatak.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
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
  void reservesOnlyWhatFitsUntilItIsReleased() {
    MemoryPool pool = new MemoryPool("test", 10);
    assertThat(pool.tryReserve(11)).isFalse();
    assertThat(pool.tryReserve(8)).isTrue();
    assertThat(pool.tryReserve(3)).isFalse();

    pool.release(8);

    assertThat(pool.tryReserve(2)).isTrue();
    assertThat(pool.getUsedBytes()).isEqualTo(2);
    assertThatThrownBy(() -> pool.release(3)).hasMessage("released 3 of 2 used bytes of test");
  }
}
