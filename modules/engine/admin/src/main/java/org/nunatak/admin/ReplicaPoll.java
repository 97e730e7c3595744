package org.nunatak.admin;

import com.google.common.collect.Comparators;
import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.ImmutableMultiset;
import com.google.common.collect.Multiset;
import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Function;
import org.nunatak.gateway.read.RangeReader;
import org.nunatak.protocol.Backoff;
import org.nunatak.protocol.NodeInfo;
import org.nunatak.protocol.Range;
import org.nunatak.protocol.RetryPolicy;
import org.nunatak.protocol.Span;
import org.nunatak.rpc.Peer;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.StoreException;

/** Sends the same read to every filled replica of a range, for one check. Thread-safe. */
final class ReplicaPoll {

  private final AdminReads reads;
  private final long snapshot;
  private final Duration replicaTimeout;
  private final Deadline deadline;
  private final Consumer<String> problemHandler;
  private final Set<Long> failedNodeIds = ConcurrentHashMap.newKeySet();
  private final Multiset<Peer> awaitedPeers = ConcurrentHashMultiset.create();

  /**
   * Creates a poll.
   *
   * @param replicaTimeout how long a failing replica is retried before it is reported and skipped
   */
  ReplicaPoll(
      AdminReads reads,
      long snapshot,
      Duration replicaTimeout,
      Deadline deadline,
      Consumer<String> problemHandler) {
    this.reads = reads;
    this.snapshot = snapshot;
    this.replicaTimeout = replicaTimeout;
    this.deadline = deadline;
    this.problemHandler = problemHandler;
  }

  /**
   * Reads the part of {@code span} in its first range, and repeats that if replicas move meanwhile.
   *
   * @param createRequest receives whether the request is for the first replica
   * @return at least one response, by node address
   */
  <Q, R> Map<String, R> readReplicas(
      RangeReader.Operation<Q, R> operation, Span span, Function<Boolean, Q> createRequest) {
    Backoff backoff =
        reads
            .getGateway()
            .getRetrier()
            .startBackoff(RetryPolicy.BULK.withOutageTimeout(replicaTimeout));
    while (true) {
      Range range = reads.findFirstRange(span);
      List<Span> spans = List.of(span.intersect(range.span()));
      Map<Peer, CompletableFuture<R>> futures = new LinkedHashMap<>();
      for (long nodeId : range.getFilledReplicas()) {
        NodeInfo node = reads.getGateway().getClusterState().findNode(nodeId);
        if (node != null && !failedNodeIds.contains(nodeId)) {
          Q request = createRequest.apply(futures.isEmpty());
          awaitedPeers.add(node.peer());
          CompletableFuture<R> response =
              operation.readFrom(node.peer(), snapshot, spans, request, AdminReads.READ_TIMEOUT);
          response.whenComplete((_, _) -> awaitedPeers.remove(node.peer()));
          futures.put(node.peer(), response);
        }
      }
      if (futures.isEmpty()) {
        throw new StoreException(
            StoreException.Code.UNAVAILABLE,
            "no replica of a %s range answers".formatted(span.keyspace()));
      }
      Map<String, R> responses = collectResponses(futures, backoff.isExhausted());
      if (responses.size() == futures.size()) {
        return responses;
      }
      Uninterruptibles.sleepUninterruptibly(
          Comparators.min(backoff.reserveRetry(), deadline.getRemaining()));
      deadline.checkActive();
    }
  }

  /** Returns the address of the node that has over half of the unanswered reads, or "". */
  String findAwaitedNode() {
    Multiset<Peer> peers = ImmutableMultiset.copyOf(awaitedPeers);
    return peers.elementSet().stream()
        .filter(peer -> 2 * peers.count(peer) > peers.size())
        .map(this::formatAddress)
        .findAny()
        .orElse("");
  }

  /** Returns the address that the status shows, or that of {@code peer} if there is none. */
  private String formatAddress(Peer peer) {
    NodeInfo node = reads.getGateway().getClusterState().findNode(peer.nodeId());
    return node == null || node.httpUrl().isEmpty()
        ? peer.host() + ":" + peer.port()
        : node.httpUrl().replaceFirst("^https?://", "");
  }

  private <R> Map<String, R> collectResponses(
      Map<Peer, CompletableFuture<R>> futures, boolean isLastAttempt) {
    Map<String, R> responses = new LinkedHashMap<>();
    futures.forEach((peer, future) -> {
      String address = formatAddress(peer);
      try {
        responses.put(address, AdminReads.waitFor(future, deadline));
      } catch (StoreException failure) {
        if (!failure.isTransient()) {
          throw failure;
        }
        if (isLastAttempt && failedNodeIds.add(peer.nodeId())) {
          problemHandler.accept(
              "the replicas on node %s were not verified: %s"
                  .formatted(address, failure.getMessage()));
        }
      }
    });
    return responses;
  }
}
