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
  private final CompletableFuture<Speculation.Outcome> outcome = new CompletableFuture<>();
  private final List<Long> reportedTimestamps = new ArrayList<>();
  private final Speculation.GuardedSink sink =
      new Speculation(outcome)
          .guardSink(
              new ResponseSink() {
                @Override
                public void setSnapshot(long timestamp) {
                  reportedTimestamps.add(timestamp);
                }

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
    outcome.complete(new Speculation.Outcome(7, true));

    sink.write(new byte[1], 1, false);

    assertThat(lastFlags).containsExactly(false);
    assertThat(reportedTimestamps).containsExactly(7L);
  }

  @Test
  void reportsTheCurrentSnapshotForAWithheldResult() {
    sink.setSnapshot(5);
    sink.write(new byte[1], 1, true);
    Speculation finished = sink.finishRun();

    outcome.complete(new Speculation.Outcome(7, true));

    assertThat(finished.awaitOutcome().isValid()).isTrue();
    assertThat(reportedTimestamps).containsExactly(7L);
  }

  @Test
  void repeatsARunAtACollectedSnapshotUnlessItHasStreamed() {
    StoreException collected = new StoreException(StoreException.Code.SNAPSHOT_COLLECTED, "old");
    StoreException invalid = new StoreException(StoreException.Code.INVALID_INPUT, "invalid");
    outcome.complete(new Speculation.Outcome(7, true));

    assertThat(sink.failRun(collected).awaitOutcome()).isEqualTo(new Speculation.Outcome(7, false));
    assertThatThrownBy(() -> sink.failRun(invalid)).isSameAs(invalid);
    sink.write(new byte[1], 1, false);
    assertThatThrownBy(() -> sink.failRun(collected)).isSameAs(collected);
  }

  @Test
  void streamsNothingOfAnOldSnapshot() {
    outcome.complete(new Speculation.Outcome(8, false));

    assertThatThrownBy(() -> sink.write(new byte[1], 1, false))
        .hasMessage("the result is not valid at snapshot 8");
    assertThat(lastFlags).isEmpty();
  }

  @Test
  void sendsNoOldResultThatTheSinkCannotWithhold() {
    outcome.complete(new Speculation.Outcome(8, false));
    assertThatThrownBy(() -> sink.write(new byte[2], 2, true))
        .hasMessage("the result is not valid at snapshot 8");
    assertThat(lastFlags).isEmpty();
  }

  @Test
  void streamsNothingWithoutAQuorum() {
    outcome.completeExceptionally(new StoreException(StoreException.Code.UNAVAILABLE, "no quorum"));

    assertThatThrownBy(() -> sink.write(new byte[1], 1, false)).hasMessageContaining("no quorum");
    assertThat(lastFlags).isEmpty();
  }
}
