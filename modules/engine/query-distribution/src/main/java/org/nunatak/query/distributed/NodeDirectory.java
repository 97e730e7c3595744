package org.nunatak.query.distributed;

import com.google.common.collect.Lists;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.nunatak.protocol.Futures;
import org.nunatak.query.distributed.StageMessages.NodeStatus;
import org.nunatak.rpc.Peer;
import org.nunatak.rpc.Transport;
import org.nunatak.runtime.Empty;

/**
 * Knows the status of each node at its last poll. A stale one costs only time, because a node
 * without all statements refuses its task. Thread-safe.
 */
final class NodeDirectory {
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(5);

  /** This many holders outrun the owners of a few predicates in a cluster of any size. */
  private static final int SUFFICIENT_HOLDER_COUNT = 24;

  private final Transport transport;
  private final LongSupplier nanoClock;
  private final Set<Long> holderIds = ConcurrentHashMap.newKeySet();
  private final Set<Long> reservedIds = ConcurrentHashMap.newKeySet();
  private volatile int nodeCount;
  private long nextPollNanos;

  NodeDirectory(Transport transport, LongSupplier nanoClock) {
    this.transport = transport;
    this.nanoClock = nanoClock;
    this.nextPollNanos = nanoClock.getAsLong();
  }

  /** Polls {@code nodes} if that is due. Only the first poll returns an incomplete future. */
  synchronized CompletableFuture<?> pollNodes(List<Peer> nodes) {
    if (nanoClock.getAsLong() - nextPollNanos < 0) {
      return CompletableFuture.completedFuture(null);
    }
    boolean isFirst = nodeCount == 0;
    CompletableFuture<?> replies = Futures.collect(startPoll(nodes));
    return isFirst ? replies : CompletableFuture.completedFuture(null);
  }

  /**
   * Polls {@code nodes} at once, unless {@code condition} holds. The future completes as soon as it
   * does, or when all nodes have replied or timed out.
   */
  CompletableFuture<?> pollNodesUntil(List<Peer> nodes, BooleanSupplier condition) {
    if (condition.getAsBoolean()) {
      return CompletableFuture.completedFuture(null);
    }
    CompletableFuture<Boolean> isSatisfied = new CompletableFuture<>();
    List<CompletableFuture<Boolean>> checks =
        startPoll(nodes).stream()
            .map(reply ->
                reply.thenApply(_ -> condition.getAsBoolean() && isSatisfied.complete(true)))
            .toList();
    return CompletableFuture.anyOf(isSatisfied, Futures.collect(checks));
  }

  private synchronized List<CompletableFuture<Void>> startPoll(List<Peer> nodes) {
    nextPollNanos = nanoClock.getAsLong() + POLL_INTERVAL.toNanos();
    nodeCount = nodes.size();
    Set<Long> nodeIds = Set.copyOf(Lists.transform(nodes, Peer::nodeId));
    holderIds.retainAll(nodeIds);
    reservedIds.retainAll(nodeIds);
    return nodes.stream().map(this::pollNode).toList();
  }

  private CompletableFuture<Void> pollNode(Peer node) {
    return transport
        .call(node, StageMessages.POLL_NODE, Empty.INSTANCE, POLL_INTERVAL)
        .exceptionally(_ -> new NodeStatus(false, false))
        .thenAccept(status -> {
          setMembership(reservedIds, node, status.isReserved());
          setMembership(holderIds, node, status.hasAllStatements());
        });
  }

  private static void setMembership(Set<Long> nodeIds, Peer node, boolean isMember) {
    if (isMember) {
      nodeIds.add(node.nodeId());
    } else {
      nodeIds.remove(node.nodeId());
    }
  }

  /** Reservations lapse if most nodes make one, since some nodes must run the tasks. */
  boolean isReserved(Peer node) {
    return 2 * reservedIds.size() <= nodeCount && reservedIds.contains(node.nodeId());
  }

  boolean isHolder(Peer node) {
    return holderIds.contains(node.nodeId());
  }

  /** Returns whether stages should run on the holders and not on the owners. */
  boolean hasRequiredHolders() {
    return holderIds.size() >= Math.clamp(nodeCount * 3 / 4, 2, SUFFICIENT_HOLDER_COUNT);
  }
}
