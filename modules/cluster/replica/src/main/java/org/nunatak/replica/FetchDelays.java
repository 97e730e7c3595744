package org.nunatak.replica;

import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.nunatak.rpc.Peer;
import org.nunatak.runtime.WorkAccount;

/**
 * When a receiver may next fetch from each source, which is once the schedulers of both nodes have
 * granted the last chunk. Confined to the apply loop.
 */
final class FetchDelays {
  private final LongSupplier clock;
  private final Function<CopyPriority, WorkAccount> accounts;
  private final Map<Long, Long> readyNanosBySourceId = new HashMap<>();

  /** Polling the account instead would starve a node that also sends copies. */
  private long localReadyNanos;

  FetchDelays(LongSupplier clock, Function<CopyPriority, WorkAccount> accounts) {
    this.clock = clock;
    this.accounts = accounts;
    localReadyNanos = clock.getAsLong();
  }

  boolean canFetch(Peer source, CopyPriority priority) {
    long nowNanos = clock.getAsLong();
    readyNanosBySourceId.values().removeIf(readyNanos -> nowNanos - readyNanos >= 0);
    return priority == CopyPriority.URGENT
        || (nowNanos - localReadyNanos >= 0 && !readyNanosBySourceId.containsKey(source.nodeId()));
  }

  void recordChunk(Peer source, CopyPriority priority, ReplicaMethods.CopiedChunk chunk) {
    long nowNanos = clock.getAsLong();
    long delayNanos = accounts.apply(priority).chargeBytes(chunk.getByteCount());
    localReadyNanos = nowNanos + Math.max(localReadyNanos - nowNanos, delayNanos);
    readyNanosBySourceId.put(source.nodeId(), nowNanos + chunk.delayNanos());
  }
}
