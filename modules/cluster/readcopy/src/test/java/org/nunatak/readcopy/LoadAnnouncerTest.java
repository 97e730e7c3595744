package org.nunatak.readcopy;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.Empty;
import org.nunatak.runtime.StoreException;

class LoadAnnouncerTest {
  private final List<Long> timeoutSeconds = new ArrayList<>();
  private final CompletableFuture<Empty> completion = new CompletableFuture<>();
  private CompletableFuture<Empty> response = new CompletableFuture<>();
  private long nowNanos;

  @BeforeEach
  void requestPrefetch() {
    LoadAnnouncer.requestPrefetch(
        timeout -> {
          timeoutSeconds.add(timeout.toSeconds());
          response = new CompletableFuture<>();
          return response;
        },
        new Deadline(Duration.ofSeconds(25), () -> nowNanos),
        completion);
  }

  @Test
  void repeatsLostRequest() {
    expireCall();
    assertThat(completion.isDone()).isFalse();
    response.complete(Empty.INSTANCE);
    assertCompletedAfterCalls(10L, 10L);
  }

  @Test
  void completesAtDeadline() {
    expireCall();
    expireCall();
    expireCall();
    assertCompletedAfterCalls(10L, 10L, 5L);
  }

  @Test
  void doesNotRepeatImmediateFailure() {
    failCall();
    assertCompletedAfterCalls(10L);
  }

  private void expireCall() {
    nowNanos += Duration.ofSeconds(timeoutSeconds.getLast()).toNanos();
    failCall();
  }

  private void failCall() {
    response.completeExceptionally(new StoreException(StoreException.Code.TIMEOUT, "no response"));
  }

  private void assertCompletedAfterCalls(Long... expectedTimeoutSeconds) {
    assertThat(timeoutSeconds).isEqualTo(List.of(expectedTimeoutSeconds));
    assertThat(completion.resultNow()).isEqualTo(Empty.INSTANCE);
  }
}
