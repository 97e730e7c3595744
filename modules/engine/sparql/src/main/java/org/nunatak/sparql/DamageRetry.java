package org.nunatak.sparql;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.function.ToLongFunction;
import org.nunatak.runtime.DamagedReplicaException;
import org.nunatak.runtime.StoreException;

/**
 * Repeats a query that meets a damaged file of this node before its first write. By then the node
 * has dropped the damaged replica or read copy, so the query reads those keys from a peer.
 */
final class DamageRetry implements ResponseSink {
  /** Each attempt may find another damaged file. */
  private static final int ATTEMPT_LIMIT = 8;

  /** Replicas and read copies look for recorded damage every 20 ms. */
  private static final Duration RETRY_DELAY = Duration.ofMillis(25);

  private final ResponseSink sink;
  private volatile boolean hasWritten;

  private DamageRetry(ResponseSink sink) {
    this.sink = sink;
  }

  static long runQuery(ResponseSink sink, ToLongFunction<ResponseSink> query) {
    DamageRetry retry = new DamageRetry(sink);
    for (int attempt = 1; ; attempt++) {
      try {
        return query.applyAsLong(retry);
      } catch (DamagedReplicaException | StoreException failure) {
        if (retry.hasWritten
            || attempt == ATTEMPT_LIMIT
            || !(StoreException.from(failure).getCause() instanceof DamagedReplicaException)) {
          throw failure;
        }
        Uninterruptibles.sleepUninterruptibly(RETRY_DELAY.multipliedBy(attempt));
      }
    }
  }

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
    hasWritten = true;
    sink.write(data, length, last);
  }
}
