package org.nunatak.gateway.read;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import org.nunatak.protocol.Range;
import org.nunatak.protocol.Span;
import org.nunatak.replica.LocalRead;
import org.nunatak.rpc.Peer;
import org.nunatak.rpc.RpcMethod;

/**
 * Reads spans from their replicas at a snapshot, with one message per node. It chooses replicas,
 * hedges, fails over and verifies that the replies cover every span exactly once. Thread-safe.
 */
public interface RangeReader {
  /** The snapshot of a lexicon read that any filled replica may answer. */
  long ANY_SNAPSHOT = -1;

  /** Answers a read on a replica. It may run more than once, so it must have no side effects. */
  @FunctionalInterface
  interface Handler<Q, R> {
    /**
     * Answers for exactly {@code spans}, all of which {@code read} serves. A {@link StoreException}
     * reaches the caller, except that {@code WRONG_NODE} and {@code UNAVAILABLE} fail over.
     */
    R handle(LocalRead read, List<Span> spans, Q request);
  }

  /** One node's reply and the spans that it covers. */
  record Part<R>(List<Span> spans, R response) {}

  /** A registered kind of read. Futures fail with a {@link StoreException}. */
  interface Operation<Q, R> {
    /**
     * Reads {@code spans}, which are sorted and disjoint. They are cut at range boundaries and
     * grouped by node; {@code createRequest} builds the request for one sorted group, on any thread
     * and again for each retry. Parts are returned in no particular order.
     */
    CompletableFuture<List<Part<R>>> read(
        long snapshot, List<Span> spans, Function<List<Span>, Q> createRequest, Duration timeout);

    /**
     * Returns this short operation for callers that wait for the slowest of several nodes. While
     * single nodes often stall, it asks two replicas of each range at once.
     */
    Operation<Q, R> withImmediateHedges();

    /**
     * Returns this operation with another choice of replicas: it asks the first responsive one of
     * the nodes that {@code preferredNodeIds} lists for a range, and only then any other.
     */
    Operation<Q, R> withPreferredReplicas(Function<Range, List<Long>> preferredNodeIds);

    /** Reads {@code spans} from one given replica, with no failover. */
    CompletableFuture<R> readFrom(
        Peer replica, long snapshot, List<Span> spans, Q request, Duration timeout);
  }

  /**
   * Registers a kind of read; every node must do so at startup. A read that is not {@link
   * RpcMethod#isLongRunning} is hedged after a few milliseconds; a long one is repeated elsewhere
   * only if its node fails or does not answer a ping.
   */
  <Q, R> Operation<Q, R> register(RpcMethod<Q, R> method, Executor executor, Handler<Q, R> handler);

  /**
   * Like {@link #register}, for reads so short that they should avoid a hand-off to another thread.
   */
  <Q, R> Operation<Q, R> registerShortRead(RpcMethod<Q, R> method, Handler<Q, R> handler);
}
