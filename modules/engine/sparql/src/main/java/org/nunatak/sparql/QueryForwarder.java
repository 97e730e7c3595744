package org.nunatak.sparql;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.nunatak.gateway.Gateway;
import org.nunatak.protocol.ClusterState;
import org.nunatak.protocol.Futures;
import org.nunatak.protocol.NodeInfo;
import org.nunatak.protocol.PeerHealth;
import org.nunatak.protocol.PeerState;
import org.nunatak.rpc.Peer;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.StoreException;

/** Runs the queries of a node without ranges on other nodes, with retries. Thread-safe. */
final class QueryForwarder {
  /** After this many nodes the caller runs the query itself. */
  private static final int MAX_ATTEMPT_COUNT = 3;

  /** The best of this many nodes gets a query. */
  private static final int CANDIDATE_COUNT = 4;

  /** A longer text would delay the other messages on its connection. */
  private static final int MAX_TEXT_LENGTH = 64 << 10;

  private static final Duration PROBE_INTERVAL = Duration.ofMillis(30);
  private static final Duration LONG_QUERY_DURATION = Duration.ofSeconds(1);

  /** A client's query. */
  record Request(String text, RequestOptions options, ResultFormat format, ResponseSink sink) {}

  private final Gateway gateway;
  private final PeerHealth health;
  private final long prefixHash;

  QueryForwarder(Gateway gateway, long prefixHash) {
    this.gateway = gateway;
    this.prefixHash = prefixHash;
    health = gateway.getPeerMonitor().getHealth();
  }

  /** Returns the nodes, best first, that should coordinate the query in place of this one. */
  List<Long> listDelegates(ParsedQuery query) {
    ClusterState state = gateway.getClusterState();
    // Each node has its own list of the hosts that SERVICE may call.
    if (!state.isDedicatedNode(gateway.getNodeId()) || query.hasService()) {
      return List.of();
    }
    List<Long> dataNodeIds =
        state.getNodes().stream()
            .filter(node -> node.state() == NodeInfo.State.ACTIVE)
            .map(NodeInfo::getNodeId)
            .filter(nodeId -> !state.isDedicatedNode(nodeId))
            .collect(Collectors.toCollection(ArrayList::new));
    // A shape goes to the same few nodes each time, because they have its statistics and its plan.
    Collections.rotate(dataNodeIds, System.identityHashCode(query.shape));
    return List.copyOf(dataNodeIds);
  }

  /**
   * Streams the result from one of the first {@code nodeIds}, which takes the snapshot, and returns
   * its timestamp. Returns nothing, and has not used the sink, if no node has taken the query.
   */
  OptionalLong streamResult(List<Long> nodeIds, Request request) {
    List<Long> unusedIds =
        new ArrayList<>(request.text().length() > MAX_TEXT_LENGTH ? List.of() : nodeIds);
    for (int count = 0; count < MAX_ATTEMPT_COUNT; count++) {
      NodeInfo node = chooseNode(unusedIds);
      if (node == null) {
        break;
      }
      unusedIds.remove(Long.valueOf(node.getNodeId()));
      try (Attempt attempt = new Attempt(node.peer(), request)) {
        ForwardMessages.Part firstPart = attempt.fetchFirstPart();
        if (firstPart != null) {
          return OptionalLong.of(attempt.writeResult(firstPart));
        }
      }
    }
    return OptionalLong.empty();
  }

  private @Nullable NodeInfo chooseNode(List<Long> nodeIds) {
    return nodeIds.stream()
        .filter(nodeId -> !health.isUnresponsive(nodeId))
        .map(gateway.getClusterState()::findNode)
        .filter(Objects::nonNull)
        .limit(CANDIDATE_COUNT)
        .min(Comparator.comparingDouble(node -> health.getReadCost(node.getNodeId())))
        .orElse(null);
  }

  /**
   * Returns whether another node may not have {@code failure}. One that shuts down cancels its
   * queries.
   */
  private static boolean isNodeFailure(StoreException failure) {
    return failure.isTransient()
        || failure.getCode() == StoreException.Code.CANCELLED
        || failure.getCode() == StoreException.Code.INTERNAL;
  }

  private ForwardMessages.Query createQuery(long queryId, Request request) {
    RequestOptions options = request.options();
    ForwardMessages.Options resultOptions =
        new ForwardMessages.Options(
            options.snapshot().isPresent() ? options.snapshot().getAsLong() : null,
            options.defaultGraphs(),
            options.namedGraphs(),
            options.unionGraph(),
            options.usesInference(),
            options.access().readable(),
            options.baseIri(),
            prefixHash,
            request.format(),
            request.sink().isForSpreadsheets());
    Deadline deadline = options.deadline();
    return new ForwardMessages.Query(
        queryId,
        gateway.getNodeId(),
        request.text(),
        resultOptions,
        options.user(),
        deadline.getMemory().getUser().getName(),
        TimeUnit.NANOSECONDS.convert(deadline.getRemaining()));
  }

  /** The run of a query on one node. Closing it cancels the run unless that has ended. */
  private final class Attempt implements AutoCloseable {
    private final Peer peer;
    private final PeerState peerState;
    private final Request request;
    private final Deadline deadline;
    private final long queryId = ThreadLocalRandom.current().nextLong();
    private final CompletableFuture<ForwardMessages.Part> firstPart;
    private boolean hasEnded;

    Attempt(Peer peer, Request request) {
      this.peer = peer;
      this.request = request;
      deadline = request.options().deadline();
      deadline.checkActive();
      peerState = health.getPeer(peer.nodeId());
      firstPart =
          gateway
              .getTransport()
              .call(
                  peer,
                  ForwardMessages.START,
                  createQuery(queryId, request),
                  deadline.getRemaining())
              .copy();
      peerState.recordRequest();
      firstPart.whenComplete((_, failure) -> {
        if (failure == null) {
          peerState.recordResponse();
        } else {
          peerState.recordFailure(StoreException.from(failure).isTransient());
        }
      });
    }

    /** Returns null after a failure that another node may not have, and throws any other. */
    ForwardMessages.@Nullable Part fetchFirstPart() {
      long startNanos = System.nanoTime();
      CountDownLatch completion = new CountDownLatch(1);
      firstPart.whenComplete((_, _) -> completion.countDown());
      while (!Uninterruptibles.awaitUninterruptibly(completion, PROBE_INTERVAL)) {
        deadline.checkActive();
        checkNode(Duration.ofNanos(System.nanoTime() - startNanos));
      }
      if (!firstPart.isCompletedExceptionally()) {
        return firstPart.join();
      }
      StoreException failure = StoreException.from(firstPart.exceptionNow());
      // A node that has refused a query does not run it, and may be overloaded.
      hasEnded = failure.getCode() == StoreException.Code.UNAVAILABLE;
      if (!isNodeFailure(failure)) {
        throw failure;
      }
      deadline.checkActive();
      return null;
    }

    private void checkNode(Duration elapsed) {
      gateway.getPeerMonitor().probePeer(peer);
      // A restarted node answers pings, but not the requests to its previous process.
      if (elapsed.compareTo(peerState.getUptime()) > 0 || health.isSuspected(peer.nodeId())) {
        abandonCall(StoreException.Code.TIMEOUT);
      } else if (elapsed.compareTo(LONG_QUERY_DURATION) > 0) {
        deadline.markLongRequest();
      }
    }

    /** Writes {@code part} and all later ones, and returns the result's timestamp. */
    long writeResult(ForwardMessages.Part part) {
      ResponseSink sink = request.sink();
      deadline.getMemory().reserveBytes(part.data().length);
      sink.setSnapshot(part.timestamp());
      while (!part.isLast()) {
        deadline.markLongRequest();
        sink.write(part.data(), part.data().length, false);
        part =
            Futures.await(
                gateway
                    .getTransport()
                    .call(peer, ForwardMessages.CONTINUE, queryId, deadline.getRemaining()),
                deadline);
      }
      hasEnded = true;
      sink.write(part.data(), part.data().length, true);
      return part.timestamp();
    }

    /** A transient {@code code} counts against the node. */
    private void abandonCall(StoreException.Code code) {
      firstPart.completeExceptionally(
          new StoreException(code, "the forwarded query was abandoned"));
    }

    @Override
    public void close() {
      if (!hasEnded) {
        abandonCall(StoreException.Code.CANCELLED);
        gateway.getTransport().send(peer, ForwardMessages.CANCEL, queryId);
      }
    }
  }
}
