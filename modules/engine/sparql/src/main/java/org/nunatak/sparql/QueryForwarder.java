package org.nunatak.sparql;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import org.nunatak.gateway.Gateway;
import org.nunatak.protocol.Futures;
import org.nunatak.protocol.HedgeDelay;
import org.nunatak.protocol.NodeInfo;
import org.nunatak.protocol.PeerHealth;
import org.nunatak.protocol.PeerState;
import org.nunatak.rpc.Peer;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.StoreException;

/**
 * Runs whole queries on other nodes. The receiver takes the snapshot, as if the client had called
 * it, so the choice of a node never affects a result. Thread-safe.
 */
final class QueryForwarder {
  /** After this many nodes the caller runs the query itself. */
  private static final int MAX_ATTEMPT_COUNT = 3;

  /** The best of this many nodes gets a query. */
  private static final int CANDIDATE_COUNT = 4;

  /** A longer text would delay the other messages on its connection. */
  private static final int MAX_TEXT_LENGTH = 64 << 10;

  /** A query that two nodes have not answered in this time is long, and one of them suffices. */
  private static final Duration HEDGE_LIFETIME = Duration.ofSeconds(1);

  /**
   * Where a query may run.
   *
   * @param nodeIds tried from a random index if they are holders, and otherwise from the first
   * @param areHolders whether the nodes have the columns of a shape that is usually short. Such a
   *     query is hedged, and is left to the caller if its result has more than one part, so that no
   *     failure of a holder can fail it
   */
  record Targets(List<Long> nodeIds, boolean areHolders) {}

  private record Attempt(
      Peer peer, long queryId, long startNanos, CompletableFuture<ForwardMessages.Part> reply) {}

  private final Gateway gateway;
  private final long prefixHash;
  private final HedgeDelay hedgeDelay = new HedgeDelay();

  QueryForwarder(Gateway gateway, long prefixHash) {
    this.gateway = gateway;
    this.prefixHash = prefixHash;
  }

  /**
   * Writes the result to {@code sink} and returns its timestamp. Returns nothing, and has not used
   * {@code sink}, if no target has taken the query.
   */
  OptionalLong forwardQuery(
      Targets targets,
      String text,
      RequestOptions options,
      ResultFormat format,
      ResponseSink sink) {
    if (targets.nodeIds().isEmpty() || text.length() > MAX_TEXT_LENGTH) {
      return OptionalLong.empty();
    }
    ForwardMessages.Options resultOptions =
        new ForwardMessages.Options(
            options.snapshot().isPresent() ? options.snapshot().getAsLong() : null,
            options.defaultGraphs(),
            options.namedGraphs(),
            options.unionGraph(),
            options.access().readable(),
            options.baseIri(),
            prefixHash,
            format,
            sink.isForSpreadsheets());
    Deadline deadline = options.deadline();
    try (Forwarding forwarding =
        new Forwarding(
            targets,
            deadline,
            queryId ->
                new ForwardMessages.Query(
                    queryId,
                    gateway.getNodeId(),
                    text,
                    resultOptions,
                    options.user(),
                    deadline.getMemory().getUser().getName(),
                    TimeUnit.NANOSECONDS.convert(deadline.getRemaining()),
                    targets.areHolders()))) {
      return forwarding.writeResult(sink);
    }
  }

  /** The attempts at one query. Closing it cancels those that are unfinished. */
  private final class Forwarding implements AutoCloseable {
    private final Targets targets;
    private final Deadline deadline;
    private final LongFunction<ForwardMessages.Query> createQuery;
    private final PeerHealth health = gateway.getPeerMonitor().getHealth();
    private final List<Long> usedNodeIds = new ArrayList<>(MAX_ATTEMPT_COUNT);
    private final List<Attempt> attempts = new ArrayList<>(MAX_ATTEMPT_COUNT);
    private final BlockingQueue<Attempt> answeredAttempts = new LinkedBlockingQueue<>();

    Forwarding(
        Targets targets, Deadline deadline, LongFunction<ForwardMessages.Query> createQuery) {
      this.targets = targets;
      this.deadline = deadline;
      this.createQuery = createQuery;
    }

    OptionalLong writeResult(ResponseSink sink) {
      Attempt attempt = waitForFirstPart();
      if (attempt == null) {
        return OptionalLong.empty();
      }
      ForwardMessages.Part part = attempt.reply().join();
      if (targets.areHolders() && !part.isLast()) {
        return OptionalLong.empty();
      }
      deadline.getMemory().reserveBytes(part.data().length);
      sink.setSnapshot(part.timestamp());
      while (!part.isLast()) {
        deadline.markLongRequest();
        sink.write(part.data(), part.data().length, false);
        part =
            Futures.await(
                gateway
                    .getTransport()
                    .call(
                        attempt.peer(),
                        ForwardMessages.CONTINUE,
                        attempt.queryId(),
                        deadline.getRemaining()),
                deadline);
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

    private @Nullable Attempt waitForFirstPart() {
      while (true) {
        deadline.checkActive();
        if (attempts.isEmpty() && !startAttempt()) {
          return null;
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
        return answeredAttempts.poll(hedgeDelay.getDelay().toNanos(), TimeUnit.NANOSECONDS);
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
        // A node that shuts down cancels its queries.
        if (!failure.isTransient()
            && failure.getCode() != StoreException.Code.CANCELLED
            && failure.getCode() != StoreException.Code.INTERNAL) {
          throw failure;
        }
        return false;
      }
      // A node that a later attempt has overtaken is avoided for a moment.
      List.copyOf(attempts.subList(0, attempts.indexOf(attempt)))
          .forEach(earlier -> cancelAttempt(earlier, StoreException.Code.TIMEOUT));
      hedgeDelay.recordLatency(System.nanoTime() - attempt.startNanos());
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
            || (targets.areHolders()
                ? health.isUnresponsive(nodeId)
                : health.isSuspected(nodeId))) {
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
      // In an overload, when most queries are that late, an early hedge would add to it.
      boolean isHedgeDue =
          hedgeDelay.getDelay().compareTo(HedgeDelay.MAXIMUM.dividedBy(2)) < 0
              || System.nanoTime() - attempts.getFirst().startNanos()
                  > HEDGE_LIFETIME.toNanos() / 4;
      if (targets.areHolders() && usedNodeIds.size() == 1 && isHedgeDue) {
        startAttempt();
      }
    }

    private boolean startAttempt() {
      Peer peer = usedNodeIds.size() < MAX_ATTEMPT_COUNT ? chooseTarget() : null;
      if (peer == null) {
        return false;
      }
      usedNodeIds.add(peer.nodeId());
      PeerState state = health.getPeer(peer.nodeId());
      state.recordRequest();
      long queryId = ThreadLocalRandom.current().nextLong();
      Attempt attempt =
          new Attempt(
              peer,
              queryId,
              System.nanoTime(),
              gateway
                  .getTransport()
                  .call(
                      peer,
                      ForwardMessages.START,
                      createQuery.apply(queryId),
                      deadline.getRemaining())
                  .copy());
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
      return true;
    }

    private @Nullable Peer chooseTarget() {
      List<Long> nodeIds = targets.nodeIds();
      int firstIndex =
          targets.areHolders() ? ThreadLocalRandom.current().nextInt(nodeIds.size()) : 0;
      Peer best = null;
      double bestCost = Double.MAX_VALUE;
      for (int offset = 0, candidateCount = 0;
          offset < nodeIds.size() && candidateCount < CANDIDATE_COUNT && bestCost > 0;
          offset++) {
        long nodeId = nodeIds.get((firstIndex + offset) % nodeIds.size());
        NodeInfo node = gateway.getClusterState().findNode(nodeId);
        if (node != null && !usedNodeIds.contains(nodeId) && !health.isUnresponsive(nodeId)) {
          candidateCount++;
          double cost = health.getReadCost(nodeId);
          if (cost < bestCost) {
            best = node.peer();
            bestCost = cost;
          }
        }
      }
      return best;
    }

    /** A transient {@code code} counts against the node. */
    private void cancelAttempt(Attempt attempt, StoreException.Code code) {
      attempts.remove(attempt);
      attempt
          .reply()
          .completeExceptionally(new StoreException(code, "the forwarded query was abandoned"));
      gateway.getTransport().send(attempt.peer(), ForwardMessages.CANCEL, attempt.queryId());
    }
  }
}
