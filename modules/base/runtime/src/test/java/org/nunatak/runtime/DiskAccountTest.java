package org.nunatak.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.nunatak.runtime.DiskAccount.Floor.COMPACTION;
import static org.nunatak.runtime.DiskAccount.Floor.GROWTH;

import org.junit.jupiter.api.Test;

final class DiskAccountTest {
  @Test
  void aReservationCountsUntilItsRelease() {
    DiskAccount account = new DiskAccount(() -> 40 << 20);

    assertThat(account.tryReserveBytes(6 << 20, GROWTH)).isTrue();
    assertThat(account.tryReserveBytes(6 << 20, GROWTH)).isFalse();

    account.releaseBytes(6 << 20);
    assertThat(account.tryReserveBytes(6 << 20, GROWTH)).isTrue();
  }

  @Test
  void theCompactionsOfAllNodesOnOneDiskFitTogether() {
    DiskAccount account = new DiskAccount(() -> 19 << 20, () -> 1 << 20, () -> 3);

    assertThat(account.getReservableBytes(COMPACTION)).isEqualTo(4 << 20);
    assertThat(account.tryReserveBytes(3 << 20, COMPACTION)).isTrue();
    assertThat(account.getReservableBytes(COMPACTION)).isEqualTo(1 << 20);
  }
}
