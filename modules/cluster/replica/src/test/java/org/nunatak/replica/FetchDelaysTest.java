package org.nunatak.replica;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.nunatak.rpc.Peer;
import org.nunatak.runtime.BackgroundScheduler;
import org.nunatak.runtime.OverloadController;
import org.nunatak.runtime.WorkAccount;
import org.nunatak.runtime.WorkClass;

final class FetchDelaysTest {
  private static final long SECOND_NANOS = 1_000_000_000;
  private static final Peer SOURCE = new Peer(1, "source", 1);
  private static final Peer OTHER_SOURCE = new Peer(2, "other", 1);

  private record Chunk(long delayNanos) implements ReplicaMethods.CopiedChunk {
    @Override
    public long getByteCount() {
      return 1000;
    }
  }

  /** Close to the overflow of the clock. */
  private long nowNanos = Long.MAX_VALUE - SECOND_NANOS / 2;

  private final WorkAccount account =
      new BackgroundScheduler(() -> nowNanos, 1, new OverloadController(() -> nowNanos, 1))
          .getAccount(WorkClass.MOVE);
  private final FetchDelays delays = new FetchDelays(() -> nowNanos, _ -> account);

  @Test
  void appliesTheDelayOfASourceToThatSource() {
    delays.recordChunk(SOURCE, CopyPriority.MOVE, new Chunk(SECOND_NANOS));
    assertThat(delays.canFetch(OTHER_SOURCE, CopyPriority.MOVE)).isTrue();
    assertDelayed(SOURCE);
  }

  @Test
  void appliesTheLocalRateToAllSources() {
    account.setMaxByteRate(1000);
    delays.recordChunk(SOURCE, CopyPriority.MOVE, new Chunk(0));
    assertDelayed(OTHER_SOURCE);
  }

  private void assertDelayed(Peer source) {
    assertThat(delays.canFetch(source, CopyPriority.URGENT)).isTrue();
    for (int step = 0; step < 10; step++) {
      assertThat(delays.canFetch(source, CopyPriority.MOVE)).isFalse();
      nowNanos += SECOND_NANOS / 10;
    }
    assertThat(delays.canFetch(source, CopyPriority.MOVE)).isTrue();
  }
}
