package org.nunatak.replica;

import java.util.HashMap;
import java.util.Map;
import org.nunatak.rpc.Peer;

/**
 * When a receiver may next fetch from each source, which is once the schedulers of both nodes have
 * granted the last chunk. Confined to the apply loop.
 */
final class FetchDelays {
  private final ReplicaContext context;
  private final Map<Long, Long> readyNanosBySourceId = new HashMap<>();

  /** Polling the account instead would starve a node that also sends copies. */
  private long localReadyNanos;

  FetchDelays(ReplicaContext context) {
    this.context = context;
    localReadyNanos = context.loop().getNanoTime();
  }

  boolean canFetch(Peer source, CopyPriority priority) {
    long nowNanos = context.loop().getNanoTime();
    readyNanosBySourceId.values().removeIf(readyNanos -> nowNanos - readyNanos >= 0);
    return priority == CopyPriority.URGENT
        || (nowNanos - localReadyNanos >= 0 && !readyNanosBySourceId.containsKey(source.nodeId()));
  }

  void recordChunk(Peer source, CopyPriority priority, ReplicaMethods.CopiedChunk chunk) {
    long nowNanos = context.loop().getNanoTime();
    long delayNanos = context.getCopyAccount(priority).chargeBytes(chunk.getByteCount());
    localReadyNanos = nowNanos + Math.max(localReadyNanos - nowNanos, delayNanos);
    readyNanosBySourceId.put(source.nodeId(), nowNanos + chunk.delayNanos());
  }
}
