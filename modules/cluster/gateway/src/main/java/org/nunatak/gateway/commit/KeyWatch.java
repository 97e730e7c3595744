package org.nunatak.gateway.commit;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Keeps an idempotency key from expiring for the requests of one node, until it is closed. */
public interface KeyWatch extends AutoCloseable {
  /** The watch of a request without a key. */
  KeyWatch NONE =
      new KeyWatch() {
        @Override
        public CompletableFuture<Boolean> hasOutcome(Duration timeout) {
          return CompletableFuture.completedFuture(false);
        }

        @Override
        public void close() {}
      };

  /** Returns whether the key has an outcome. Fails with {@code TIMEOUT} if that cannot be known. */
  CompletableFuture<Boolean> hasOutcome(Duration timeout);

  @Override
  void close();
}
