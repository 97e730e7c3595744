package org.nunatak.sparql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.nunatak.runtime.StoreException;

class SpeculationTest {
  private final List<Boolean> lastFlags = new ArrayList<>();
  private final CompletableFuture<Long> currentTimestamp = new CompletableFuture<>();
  private final ResponseSink sink =
      new Speculation(7, currentTimestamp)
          .guardSink(
              new ResponseSink() {
                @Override
                public boolean canWithhold(int length) {
                  return length <= 1;
                }

                @Override
                public void write(byte[] data, int length, boolean last) {
                  lastFlags.add(last);
                }
              });

  @Test
  void passesAResultOfOneWriteWithoutWaiting() {
    sink.write(new byte[1], 1, true);

    assertThat(lastFlags).containsExactly(true);
  }

  @Test
  void streamsAConfirmedResult() {
    currentTimestamp.complete(7L);

    sink.write(new byte[1], 1, false);

    assertThat(lastFlags).containsExactly(false);
  }

  @Test
  void streamsNothingOfAnOldSnapshot() {
    currentTimestamp.complete(8L);

    assertThatThrownBy(() -> sink.write(new byte[1], 1, false))
        .hasMessage("snapshot 7 is not the current one");
    assertThat(lastFlags).isEmpty();
  }

  @Test
  void sendsNoOldResultThatTheSinkCannotWithhold() {
    currentTimestamp.complete(8L);
    assertThatThrownBy(() -> sink.write(new byte[2], 2, true))
        .hasMessage("snapshot 7 is not the current one");
    assertThat(lastFlags).isEmpty();
  }

  @Test
  void streamsNothingWithoutAQuorum() {
    currentTimestamp.completeExceptionally(
        new StoreException(StoreException.Code.UNAVAILABLE, "no quorum"));

    assertThatThrownBy(() -> sink.write(new byte[1], 1, false)).hasMessageContaining("no quorum");
    assertThat(lastFlags).isEmpty();
  }
}
