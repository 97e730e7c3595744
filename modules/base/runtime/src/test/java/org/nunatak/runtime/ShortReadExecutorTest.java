package org.nunatak.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;

final class ShortReadExecutorTest {
  @Test
  void readThatWaitsForTheDiskDelaysNoOther() throws Exception {
    CompletableFuture<Void> page = new CompletableFuture<>();
    try (ExecutorService pool = Executors.newFixedThreadPool(2)) {
      ShortReadExecutor executor = new ShortReadExecutor(() -> true, pool);

      CompletableFuture<Void> coldRead = CompletableFuture.runAsync(page::join, executor);
      CompletableFuture.runAsync(() -> {}, executor).get();

      assertThat(coldRead).isNotDone();
      page.complete(null);
    }
  }

  @Test
  void cachedReadStaysOnTheCallingThread() {
    ShortReadExecutor executor = new ShortReadExecutor(() -> false, _ -> {});

    assertThat(CompletableFuture.supplyAsync(Thread::currentThread, executor))
        .isCompletedWithValue(Thread.currentThread());
  }
}
