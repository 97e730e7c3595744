package org.nunatak.gateway.read;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.nunatak.gateway.context.GatewayContext;
import org.nunatak.protocol.Futures;
import org.nunatak.protocol.LeaderTracker;
import org.nunatak.protocol.Lineage;
import org.nunatak.protocol.Span;
import org.nunatak.protocol.SpanSet;
import org.nunatak.replica.LocalRead;
import org.nunatak.replica.Replica;
import org.nunatak.rpc.Peer;
import org.nunatak.rpc.RpcMethod;
import org.nunatak.runtime.Codec;
import org.nunatak.runtime.Codecs;
import org.nunatak.runtime.StoreException;

/** Both ends of one kind of read between two nodes, including the coverage check. */
final class ReadEndpoint<Q, R> {
  /** How long a replica waits to reach the snapshot before it refers the caller elsewhere. */
  private static final Duration CATCH_UP_TIMEOUT = Duration.ofMillis(100);

  /** {@code appliedPoint} is the replica's after the read, which may be beyond the snapshot. */
  record Reply(ReadEnvelope envelope, Lineage.Point appliedPoint) {}

  private final GatewayContext context;
  private final RpcMethod<Q, R> method;
  private final RpcMethod<ReadEnvelope, Reply> wireMethod;
  private final Executor executor;

  private final RangeReader.Handler<Q, R> handler;

  ReadEndpoint(
      GatewayContext context,
      RpcMethod<Q, R> method,
      Executor executor,
      RangeReader.Handler<Q, R> handler) {
    this.context = context;
    this.method = method;
    this.executor = executor;
    this.handler = handler;
    wireMethod =
        new RpcMethod<>(
            method.name(),
            Codecs.of(ReadEnvelope.class),
            Codecs.of(Reply.class),
            method.trafficClass());
  }

  void registerHandler() {
    context.transport().register(wireMethod, Runnable::run, this::handleRequest);
  }

  String getName() {
    return method.name();
  }

  boolean isBulk() {
    return method.isBulk();
  }

  CompletableFuture<R> read(
      Peer peer, long snapshot, List<Span> spans, Q request, Duration timeout) {
    if (peer.nodeId() == context.self().nodeId()) {
      return serve(snapshot, spans, read -> handler.handle(read, spans, request));
    }
    ReadEnvelope envelope =
        new ReadEnvelope(
            context.leaderTracker().getKnownPoint(snapshot),
            snapshot,
            ReadEnvelope.packSpans(spans),
            encodePayload(method.requestCodec(), request));
    return context
        .transport()
        .call(peer, wireMethod, envelope, timeout)
        .thenApply(answer -> {
          ReadEnvelope reply = answer.envelope();
          if (!Arrays.equals(reply.packedSpans(), envelope.packedSpans())) {
            throw new IllegalStateException(
                "node %d covered %s instead of %s"
                    .formatted(peer.nodeId(), reply.unpackSpans(), spans));
          }
          if (reply.senderPoint() != null) {
            context.leaderTracker().checkSharedHistory(reply.senderPoint());
          }
          context.leaderTracker().observeSourcePoint(answer.appliedPoint());
          return method.responseCodec().decode(reply.payload());
        });
  }

  private CompletableFuture<Reply> handleRequest(ReadEnvelope request) {
    checkReader(request);
    List<Span> spans = request.unpackSpans();
    return serve(
        request.snapshot(),
        spans,
        read -> {
          R response = handler.handle(read, spans, method.requestCodec().decode(request.payload()));
          // The wait for the snapshot may have revealed the end of the reader's leadership, and
          // this node's point must cover all that it has read.
          ReadEnvelope reply =
              new ReadEnvelope(
                  checkReader(request),
                  request.snapshot(),
                  request.packedSpans(),
                  encodePayload(method.responseCodec(), response));
          return new Reply(reply, context.leaderTracker().getAppliedPoint());
        });
  }

  private <T> byte[] encodePayload(Codec<T> codec, T value) {
    int version = context.transport().getClusterVersion().getActiveVersion();
    return codec.encodeChunks(value, version).toByteArray();
  }

  /** Checks the reader's history and returns null, or returns this node's point if it cannot. */
  private Lineage.@Nullable Point checkReader(ReadEnvelope request) {
    LeaderTracker tracker = context.leaderTracker();
    Lineage.Point readerPoint = requireNonNull(request.senderPoint());
    if (tracker.lacksLeadership(readerPoint)) {
      return tracker.getKnownPoint();
    }
    tracker.checkSharedHistory(readerPoint);
    return null;
  }

  private <T> CompletableFuture<T> serve(
      long snapshot, List<Span> spans, Function<LocalRead, T> readData) {

    if (snapshot <= context.replica().getAppliedPosition()) {
      return submitRead(snapshot, spans, readData);
    }
    return Futures.waitAtMost(
            context.loop(), context.replica().waitForApplied(snapshot), CATCH_UP_TIMEOUT)
        .thenCompose(_ -> submitRead(snapshot, spans, readData));
  }

  private <T> CompletableFuture<T> submitRead(
      long snapshot, List<Span> spans, Function<LocalRead, T> readData) {
    try {
      return CompletableFuture.supplyAsync(() -> readCovered(snapshot, spans, readData), executor);
    } catch (RejectedExecutionException _) {
      return CompletableFuture.failedFuture(
          new StoreException(StoreException.Code.UNAVAILABLE, "the node is overloaded"));
    }
  }

  private <T> T readCovered(long snapshot, List<Span> spans, Function<LocalRead, T> readData) {
    Replica replica = context.replica();
    // The lexicon is never collected, so any position from the snapshot on can answer for it.
    boolean isLexicon = !spans.isEmpty() && Iterables.all(spans, Span::isLexicon);
    long dropCount = replica.getLexicon().getDropCount();
    try (LocalRead read =
        isLexicon || snapshot == RangeReader.ANY_SNAPSHOT
            ? replica.openLatestRead()
            : replica.openRead(snapshot)) {
      checkServed(read.getTimestamp() >= snapshot ? read.getServedSpans() : SpanSet.EMPTY, spans);
      T result = readData.apply(read);
      if (isLexicon) {
        // Unlike a store view, the lexicon does not keep a shard that is dropped during the read.
        checkServed(
            replica.getLexicon().getDropCount() == dropCount
                ? replica.getServedSpans()
                : SpanSet.EMPTY,
            spans);
      }
      return result;
    }
  }

  private static void checkServed(SpanSet served, List<Span> spans) {
    for (Span span : spans) {
      if (!served.contains(span)) {
        throw new StoreException(
            StoreException.Code.WRONG_NODE,
            "the node does not serve a %s range at the snapshot".formatted(span.keyspace()));
      }
    }
  }
}
