package org.nunatak.query.distributed;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.nunatak.query.exchange.BlockBuffer;

class ExchangePacerTest {
  private boolean isBusy;
  private long nowNanos = -5;
  private final ExchangePacer pacer = new ExchangePacer(() -> isBusy, () -> nowNanos);

  @Test
  void idleNodeSendsFullPagesAtOnce() {
    assertThat(pacer.getPageWordCount()).isEqualTo(BlockBuffer.PAGE_WORD_COUNT);
    for (int page = 0; page < 10; page++) {
      assertThat(pacer.reserveSendDelayNanos(BlockBuffer.PAGE_WORD_COUNT)).isZero();
    }
  }

  @Test
  void busyNodeSpacesSmallPagesAndSavesNoCredit() {
    isBusy = true;
    assertThat(pacer.getPageWordCount()).isEqualTo(16_384);
    for (int burst = 0; burst < 2; burst++) {
      assertThat(pacer.reserveSendDelayNanos(3000)).isZero();
      assertThat(pacer.reserveSendDelayNanos(3000)).isEqualTo(1_000_000);
      nowNanos += 500_000;
      assertThat(pacer.reserveSendDelayNanos(3000)).isEqualTo(1_500_000);
      nowNanos += 1_000_000_000;
    }
  }
}
