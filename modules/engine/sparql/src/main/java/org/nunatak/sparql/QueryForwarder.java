package org.nunatak.sparql;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.nunatak.gateway.Gateway;
import org.nunatak.protocol.ClusterState;
import org.nunatak.protocol.Futures;
import org.nunatak.protocol.PeerHealth;
import org.nunatak.protocol.PeerState;
import org.nunatak.rpc.Peer;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.StoreException;
import org.nunatak.runtime.memory.MemoryAccount;

/** Runs whole queries on other nodes, with hedges and retries. Thread-safe. */
final class QueryForwarder {
  /** After this many nodes the caller runs the query itself. */
  private static final int MAX_ATTEMPT_COUNT = 3;

  /** A result of a holder is buffered up to this fraction of the heap. */
  private static final int RESULT_HEAP_DIVISOR = 256;

  /** A longer text would delay the other messages on its connection. */
  private static final int MAX_TEXT_LENGTH = 64 << 10;

  /** A query that two nodes have not answered in this time is long, and one of them suffices. */
  private static final Duration HEDGE_LIFETIME = Duration.ofSeconds(1);

  /** A whole result of a holder, of which nothing has been written yet. */
  record HolderResult(List<byte[]> parts, ForwardMessages.HolderReport report) {
    void writeTo(ResponseSink sink) {
      for (int index = 0; index < parts.size(); index++) {
        sink.write(parts.get(index), parts.get(index).length, index == parts.size() - 1);
      }
    }
  }

  /** A client's query. */
  record Request(String text, RequestOptions options, ResultFormat format, ResponseSink sink) {}

  private record Attempt(
      Peer peer, long queryId, long startNanos, CompletableFuture<ForwardMessages.Part> reply) {}

  private final Gateway gateway;
  private final long prefixHash;
  private final TargetSelector selector;

  QueryForwarder(Gateway gateway, long prefixHash) {
    this.gateway = gateway;
    this.prefixHash = prefixHash;
    selector = new TargetSelector(gateway.getPeerMonitor().getHealth(), System::nanoTime);
  }

  /**
   * Streams the result from one of the first {@code nodeIds}, which takes the snapshot, and returns
   * its timestamp. Returns nothing, and has not used the sink, if no node has taken the query.
   */
  OptionalLong streamResult(List<Long> nodeIds, Request request) {
    try (Forwarding forwarding = new Forwarding(nodeIds, request, null, 0)) {
      return forwarding.writeResult(request.sink());
    }
  }

  /**
   * Returns the whole result from one of {@code holderIds}, so that no failure of a holder can fail
   * the query. Returns null if none has delivered it, or if it does not fit {@code memory}.
   */
  @Nullable HolderResult fetchResult(
      List<Long> holderIds,
      Request request,
      ForwardMessages.HolderRequest holderRequest,
      ShapeHistory history,
      MemoryAccount memory) {
    try (Forwarding forwarding =
        new Forwarding(holderIds, request, holderRequest, history.getExecutionNanos())) {
      return forwarding.collectResult(history, memory);
    }
  }

  /** Opens the account for the results that {@link #fetchResult} returns. */
  MemoryAccount openResultAccount(Deadline deadline) {
    return deadline
        .getMemory()
        .openChild("forwarded result", gateway.getMemory().getHeapBytes() / RESULT_HEAP_DIVISOR);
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

  private ForwardMessages.Query createQuery(
      long queryId, Request request, ForwardMessages.@Nullable HolderRequest holderRequest) {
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
        TimeUnit.NANOSECONDS.convert(deadline.getRemaining()),
        holderRequest);
  }

  /** The attempts at one query. Closing it cancels those that are unfinished. */
  private final class Forwarding implements AutoCloseable {
    private final List<Long> nodeIds;
    private final Request request;
    private final boolean areHolders;
    private final long hedgeDelayNanos;
    private final Deadline deadline;
    private final ForwardMessages.@Nullable HolderRequest holderRequest;
    private final PeerHealth health = gateway.getPeerMonitor().getHealth();
    private final List<Long> usedNodeIds = new ArrayList<>(MAX_ATTEMPT_COUNT);
    private final List<Attempt> attempts = new ArrayList<>(MAX_ATTEMPT_COUNT);
    private final BlockingQueue<Attempt> answeredAttempts = new LinkedBlockingQueue<>();

    /** Whether a part has arrived, after which no other node can take over. */
    private boolean isContinuing;

    Forwarding(
        List<Long> nodeIds,
        Request request,
        ForwardMessages.@Nullable HolderRequest holderRequest,
        long expectedExecutionNanos) {
      this.nodeIds = request.text().length() > MAX_TEXT_LENGTH ? List.of() : nodeIds;
      this.request = request;
      this.holderRequest = holderRequest;
      areHolders = holderRequest != null;
      deadline = request.options().deadline();
      hedgeDelayNanos = selector.getHedgeDelayNanos(expectedExecutionNanos);
    }

    @Nullable HolderResult collectResult(ShapeHistory history, MemoryAccount memory) {
      List<byte[]> parts = new ArrayList<>(1);
      for (Attempt attempt = waitForPart(); attempt != null; attempt = waitForPart()) {
        ForwardMessages.Part part = attempt.reply().join();
        if (!memory.tryReserveBytes(part.data().length)) {
          history.forwarding.recordOutcome(false);
          return null;
        }
        parts.add(part.data());
        attempts.remove(attempt);
        close();
        ForwardMessages.HolderReport report = part.report();
        if (report != null) {
          recordReport(attempt, report, history);
          return new HolderResult(parts, report);
        }
        isContinuing = true;
        addAttempt(attempt.peer(), attempt.queryId(), requestNextPart(attempt));
      }
      return null;
    }

    private void recordReport(
        Attempt attempt, ForwardMessages.HolderReport report, ShapeHistory history) {
      history.forwarding.recordOutcome(!report.isLong());
      history.recordExecution(report.executionNanos());
      if (report.isLong() || isContinuing) {
        deadline.markLongRequest();
      } else {
        selector.recordAnswer(
            attempt.peer().nodeId(),
            System.nanoTime() - attempt.startNanos(),
            report.executionNanos());
      }
    }

    private CompletableFuture<ForwardMessages.Part> requestNextPart(Attempt attempt) {
      return gateway
          .getTransport()
          .call(
              attempt.peer(), ForwardMessages.CONTINUE, attempt.queryId(), deadline.getRemaining());
    }

    OptionalLong writeResult(ResponseSink sink) {
      Attempt attempt = waitForPart();
      if (attempt == null) {
        return OptionalLong.empty();
      }
      ForwardMessages.Part part = attempt.reply().join();

      deadline.getMemory().reserveBytes(part.data().length);
      sink.setSnapshot(part.timestamp());
      while (!part.isLast()) {
        deadline.markLongRequest();
        sink.write(part.data(), part.data().length, false);
        part = Futures.await(requestNextPart(attempt), deadline);
      }
      attempts.remove(attempt);
      sink.write(part.data(), part.data().length, true);
      return OptionalLong.of(part.timestamp());
    }

    @Override
    public void close() {
      List.copyOf(attempts)
          .forEach(attempt -> cancelAttempt(attempt, StoreException.Code.CANCELLED));
    }

    private @Nullable Attempt waitForPart() {
      while (true) {
        deadline.checkActive();
        if (attempts.isEmpty()) {
          Peer peer = chooseTarget();
          if (peer == null) {
            return null;
          }
          startAttempt(peer);
        }
        Attempt answered = pollAnswer();
        if (answered == null) {
          handleDelay();
        } else if (attempts.contains(answered) && acceptAnswer(answered)) {
          return answered;
        }
      }
    }

    private @Nullable Attempt pollAnswer() {
      try {
        return answeredAttempts.poll(
            Math.min(hedgeDelayNanos, Deadline.CHECK_INTERVAL.toNanos()), TimeUnit.NANOSECONDS);
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
        throw new StoreException(StoreException.Code.CANCELLED, "the query was interrupted");
      }
    }

    /** Returns false for a failure that another node may not have, and throws any other. */
    private boolean acceptAnswer(Attempt attempt) {
      if (attempt.reply().isCompletedExceptionally()) {
        StoreException failure = StoreException.from(attempt.reply().exceptionNow());
        cancelAttempt(attempt, failure.getCode());
        if (!isNodeFailure(failure)) {
          throw failure;
        }
        selector.recordRefusal(attempt.peer().nodeId());
        return false;
      }
      // A node that a later attempt has overtaken is avoided for a moment.
      for (Attempt earlier : List.copyOf(attempts.subList(0, attempts.indexOf(attempt)))) {
        cancelAttempt(earlier, StoreException.Code.TIMEOUT);
        selector.recordDelay(earlier.peer().nodeId(), System.nanoTime() - earlier.startNanos());
      }
      return true;
    }

    private void handleDelay() {
      for (Attempt attempt : List.copyOf(attempts)) {
        long nodeId = attempt.peer().nodeId();
        gateway.getPeerMonitor().probePeer(attempt.peer());
        // A restarted node answers pings, but not the requests to its previous process.
        boolean hasRestarted =
            Duration.ofNanos(System.nanoTime() - attempt.startNanos())
                    .compareTo(health.getPeer(nodeId).getUptime())
                > 0;
        if (hasRestarted
            || (areHolders ? health.isUnresponsive(nodeId) : health.isSuspected(nodeId))) {
          cancelAttempt(attempt, StoreException.Code.TIMEOUT);
        }
      }
      if (attempts.isEmpty()) {
        return;
      }
      if (System.nanoTime() - attempts.getFirst().startNanos() > HEDGE_LIFETIME.toNanos()) {
        deadline.markLongRequest();
        if (attempts.size() > 1) {
          cancelAttempt(attempts.getFirst(), StoreException.Code.CANCELLED);
        }
      }
      if (areHolders
          && attempts.size() == 1
          && !deadline.isLongRequest()
          && System.nanoTime() - attempts.getFirst().startNanos() >= hedgeDelayNanos) {
        Peer peer = chooseTarget();
        if (peer != null && selector.tryAcquireHedge()) {
          startAttempt(peer);
        }
      }
    }

    private void startAttempt(Peer peer) {
      usedNodeIds.add(peer.nodeId());
      long queryId = ThreadLocalRandom.current().nextLong();
      addAttempt(
          peer,
          queryId,
          gateway
              .getTransport()
              .call(
                  peer,
                  ForwardMessages.START,
                  createQuery(queryId, request, holderRequest),
                  deadline.getRemaining()));
    }

    private void addAttempt(
        Peer peer, long queryId, CompletableFuture<ForwardMessages.Part> reply) {
      PeerState state = health.getPeer(peer.nodeId());
      state.recordRequest();
      Attempt attempt = new Attempt(peer, queryId, System.nanoTime(), reply.copy());
      attempts.add(attempt);
      attempt
          .reply()
          .whenComplete((_, failure) -> {
            if (failure == null) {
              state.recordResponse();
            } else {
              state.recordFailure(StoreException.from(failure).isTransient());
            }
            answeredAttempts.add(attempt);
          });
    }

    private @Nullable Peer chooseTarget() {
      if (nodeIds.isEmpty() || isContinuing || usedNodeIds.size() == MAX_ATTEMPT_COUNT) {
        return null;
      }
      ClusterState state = gateway.getClusterState();
      OptionalLong chosenId =
          selector.chooseNode(
              nodeIds,
              areHolders ? ThreadLocalRandom.current().nextInt(nodeIds.size()) : 0,
              nodeId ->
                  state.findNode(nodeId) != null
                      && !usedNodeIds.contains(nodeId)
                      && !(areHolders && selector.hasRefusedRecently(nodeId)));
      return chosenId.isEmpty()
          ? null
          : requireNonNull(state.findNode(chosenId.getAsLong())).peer();
    }

    /** A transient {@code code} counts against the node. */
    private void cancelAttempt(Attempt attempt, StoreException.Code code) {
      attempts.remove(attempt);
      attempt
          .reply()
          .completeExceptionally(new StoreException(code, "the forwarded query was abandoned"));
      // A node that has refused a query does not run it, and may be overloaded.
      if (code != StoreException.Code.UNAVAILABLE || isContinuing) {
        gateway.getTransport().send(attempt.peer(), ForwardMessages.CANCEL, attempt.queryId());
      }
    }
  }
}
