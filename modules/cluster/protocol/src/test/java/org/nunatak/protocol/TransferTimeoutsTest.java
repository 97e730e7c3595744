package org.nunatak.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Comparators;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.nunatak.rpc.Peer;
import org.nunatak.runtime.StoreException;

final class TransferTimeoutsTest {
  private long nowNanos;
  private final TransferTimeouts timeouts =
      new TransferTimeouts(() -> nowNanos, Duration.ofSeconds(5));
  private final List<Long> timeoutSeconds = new ArrayList<>();

  @Test
  void growsToItsLimitForTheSlowPeerOnly() {
    runCalls(1, 5, Duration.ofHours(1));
    runCalls(2, 1, Duration.ZERO);
    assertThat(timeoutSeconds).containsExactly(5L, 15L, 45L, 90L, 90L, 5L);
  }

  @Test
  void growsBeforeACallTimesOutAndDecaysWithFastResponses() {
    runCalls(1, 1, Duration.ofSeconds(4));
    runCalls(1, 5, Duration.ZERO);
    assertThat(timeoutSeconds).containsExactly(5L, 12L, 9L, 6L, 5L, 5L);
  }

  private void runCalls(long nodeId, int callCount, Duration duration) {
    for (int index = 0; index < callCount; index++) {
      timeouts.startCall(
          new Peer(nodeId, "host", 1),
          timeout -> {
            timeoutSeconds.add(timeout.toSeconds());
            nowNanos += Comparators.min(duration, timeout).toNanos();
            return duration.compareTo(timeout) < 0
                ? CompletableFuture.completedFuture(true)
                : CompletableFuture.failedFuture(
                    new StoreException(StoreException.Code.TIMEOUT, "no response"));
          });
    }
  }
}
