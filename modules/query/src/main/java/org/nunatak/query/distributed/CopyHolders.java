package org.nunatak.query.distributed;

import com.google.common.collect.Lists;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import org.nunatak.cluster.Futures;
import org.nunatak.rpc.Peer;
import org.nunatak.rpc.Transport;
import org.nunatak.runtime.Empty;

/**
 * Knows which nodes had all statements when they were last polled. A wrong entry costs only time,
 * because such a node refuses its task. Thread-safe.
 */
final class CopyHolders {
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(5);

  /** This many holders outrun the owners of a few predicates in a cluster of any size. */
  private static final int SUFFICIENT_HOLDER_COUNT = 32;

  private final Transport transport;
  private final LongSupplier nanoClock;
  private final Set<Long> holderIds = ConcurrentHashMap.newKeySet();
  private volatile int nodeCount;
  private long nextPollNanos;

  CopyHolders(Transport transport, LongSupplier nanoClock) {
    this.transport = transport;
    this.nanoClock = nanoClock;
    this.nextPollNanos = nanoClock.getAsLong();
  }

  /** Polls {@code nodes} if that is due. Only the first poll returns an incomplete future. */
  synchronized CompletableFuture<?> pollNodes(List<Peer> nodes) {
    if (nanoClock.getAsLong() - nextPollNanos < 0) {
      return CompletableFuture.completedFuture(null);
    }
    nextPollNanos = nanoClock.getAsLong() + POLL_INTERVAL.toNanos();
    boolean isFirst = nodeCount == 0;
    nodeCount = nodes.size();
    holderIds.retainAll(Set.copyOf(Lists.transform(nodes, Peer::nodeId)));
    CompletableFuture<?> replies = Futures.collect(nodes.stream().map(this::pollNode).toList());
    return isFirst ? replies : CompletableFuture.completedFuture(null);
  }

  private CompletableFuture<Boolean> pollNode(Peer node) {
    return transport
        .call(node, StageMessages.POLL_COPIES, Empty.INSTANCE, POLL_INTERVAL)
        .handle((isHolder, failure) ->
            (failure == null && isHolder)
                ? holderIds.add(node.nodeId())
                : holderIds.remove(node.nodeId()));
  }

  boolean isHolder(Peer node) {
    return holderIds.contains(node.nodeId());
  }

  /** Returns whether stages should run on the holders and not on the owners. */
  boolean hasEnoughHolders() {
    return holderIds.size() >= Math.clamp(nodeCount / 2, 2, SUFFICIENT_HOLDER_COUNT);
  }
}
