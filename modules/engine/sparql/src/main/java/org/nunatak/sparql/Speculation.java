package org.nunatak.sparql;

import java.util.concurrent.CompletableFuture;
import org.nunatak.protocol.Futures;
import org.nunatak.runtime.StoreException;

/**
 * A run of a query at a snapshot that the voters may not have confirmed yet. Its result is valid
 * only if {@code currentTimestamp} completes with {@code assumedTimestamp}.
 *
 * @param currentTimestamp completes on a protocol thread
 */
public record Speculation(long assumedTimestamp, CompletableFuture<Long> currentTimestamp) {
  static Speculation createConfirmed(long timestamp) {
    return new Speculation(timestamp, CompletableFuture.completedFuture(timestamp));
  }

  /** Waits for the voters, and returns whether the assumed snapshot is the current one. */
  boolean awaitConfirmation() {
    return Futures.await(currentTimestamp) == assumedTimestamp;
  }

  /**
   * Returns a sink that waits for the confirmation, unless {@code sink} can withhold the whole
   * result.
   */
  ResponseSink guardSink(ResponseSink sink) {
    return new ResponseSink() {
      @Override
      public void setSnapshot(long timestamp) {
        sink.setSnapshot(timestamp);
      }

      @Override
      public boolean isForSpreadsheets() {
        return sink.isForSpreadsheets();
      }

      @Override
      public void write(byte[] data, int length, boolean last) {
        if (!(last && sink.canWithhold(length)) && !awaitConfirmation()) {
          throw new StoreException(
              StoreException.Code.CANCELLED,
              "snapshot %d is not the current one".formatted(assumedTimestamp));
        }
        sink.write(data, length, last);
      }
    };
  }
}
