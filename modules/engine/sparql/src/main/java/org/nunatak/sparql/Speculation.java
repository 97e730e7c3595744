package org.nunatak.sparql;

import java.util.concurrent.CompletableFuture;
import org.nunatak.protocol.Futures;
import org.nunatak.runtime.StoreException;

/**
 * A run of a query that may have begun before the voters named its snapshot.
 *
 * @param outcome completes on a protocol thread
 */
public record Speculation(CompletableFuture<Outcome> outcome) {
  /** The current snapshot, and whether the run's result is valid there. */
  public record Outcome(long timestamp, boolean isValid) {}

  static Speculation createConfirmed(long timestamp) {
    return new Speculation(CompletableFuture.completedFuture(new Outcome(timestamp, true)));
  }

  Outcome awaitOutcome() {
    return Futures.await(outcome);
  }

  /**
   * Returns a sink that waits for the confirmation, unless {@code sink} can withhold the whole
   * result.
   */
  GuardedSink guardSink(ResponseSink sink) {
    return new GuardedSink(this, sink);
  }

  /** Reports the current snapshot in place of the one at which the query runs. */
  static final class GuardedSink implements ResponseSink {
    private final Speculation speculation;
    private final ResponseSink sink;
    private boolean isStreaming;

    private GuardedSink(Speculation speculation, ResponseSink sink) {
      this.speculation = speculation;
      this.sink = sink;
    }

    @Override
    public boolean isForSpreadsheets() {
      return sink.isForSpreadsheets();
    }

    @Override
    public void write(byte[] data, int length, boolean last) {
      if (!isStreaming && !(last && sink.canWithhold(length))) {
        Outcome outcome = speculation.awaitOutcome();
        if (!outcome.isValid()) {
          throw new StoreException(
              StoreException.Code.CANCELLED,
              "the result is not valid at snapshot %d".formatted(outcome.timestamp()));
        }
        sink.setSnapshot(outcome.timestamp());
        isStreaming = true;
      }
      sink.write(data, length, last);
    }

    /** Returns a speculation whose outcome follows the report of the snapshot. */
    Speculation finishRun() {
      return isStreaming
          ? speculation
          : new Speculation(
              speculation
                  .outcome()
                  .thenApply(outcome -> {
                    sink.setSnapshot(outcome.timestamp());
                    return outcome;
                  }));
    }

    /** Throws {@code failure}, unless a run at the current snapshot may succeed. */
    Speculation failRun(RuntimeException failure) {
      Outcome outcome = speculation.awaitOutcome();
      boolean isCollected =
          StoreException.from(failure).getCode() == StoreException.Code.SNAPSHOT_COLLECTED;
      if (isStreaming || (outcome.isValid() && !isCollected)) {
        throw failure;
      }
      return new Speculation(
          CompletableFuture.completedFuture(new Outcome(outcome.timestamp(), false)));
    }
  }
}
