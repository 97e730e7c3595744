package org.nunatak.gateway;

import static com.google.common.base.Preconditions.checkState;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Function;
import org.nunatak.cluster.Futures;
import org.nunatak.cluster.Span;
import org.nunatak.cluster.SpanSet;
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

  record WireRequest(long snapshot, List<Span> spans, byte[] payload) {}

  record WireResponse(List<Span> coveredSpans, byte[] payload) {}

  private static final Codec<WireRequest> REQUEST_CODEC = Codecs.of(WireRequest.class);
  private static final Codec<WireResponse> RESPONSE_CODEC = Codecs.of(WireResponse.class);

  private final GatewayContext context;
  private final RpcMethod<Q, R> method;
  private final RpcMethod<WireRequest, WireResponse> wireMethod;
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
    wireMethod = new RpcMethod<>(method.name(), REQUEST_CODEC, RESPONSE_CODEC, method.isBulk());
  }

  void registerHandler() {
    context.transport().register(wireMethod, Runnable::run, this::handleRequest);
  }

  boolean isBulk() {
    return method.isBulk();
  }

  CompletableFuture<R> read(
      Peer peer, long snapshot, List<Span> spans, Q request, Duration timeout) {
    if (peer.nodeId() == context.self().nodeId()) {
      return serve(snapshot, spans, read -> handler.handle(read, spans, request));
    }
    WireRequest wireRequest =
        new WireRequest(snapshot, spans, method.requestCodec().encode(request));
    return context
        .transport()
        .call(peer, wireMethod, wireRequest, timeout)
        .thenApply(response -> {
          checkState(
              response.coveredSpans().equals(spans),
              "node %s covered %s instead of %s",
              peer.nodeId(),
              response.coveredSpans(),
              spans);
          return method.responseCodec().decode(response.payload());
        });
  }

  private CompletableFuture<WireResponse> handleRequest(WireRequest request) {
    return serve(
        request.snapshot(),
        request.spans(),
        read -> {
          Q decoded = method.requestCodec().decode(request.payload());
          R response = handler.handle(read, request.spans(), decoded);
          return new WireResponse(request.spans(), method.responseCodec().encode(response));
        });
  }

  private <T> CompletableFuture<T> serve(
      long snapshot, List<Span> spans, Function<LocalRead, T> readData) {
    return Futures.waitAtMost(
            context.loop(), context.replica().waitForApplied(snapshot), CATCH_UP_TIMEOUT)
        .thenCompose(_ -> {
          try {
            return CompletableFuture.supplyAsync(
                () -> readCovered(snapshot, spans, readData), executor);
          } catch (RejectedExecutionException _) {
            throw new StoreException(StoreException.Code.UNAVAILABLE, "the node is overloaded");
          }
        });
  }

  private <T> T readCovered(long snapshot, List<Span> spans, Function<LocalRead, T> readData) {
    Replica replica = context.replica();
    // The lexicon is never collected, so any position from the snapshot on can answer for it.
    boolean isLexicon = !spans.isEmpty() && spans.stream().allMatch(Span::isLexicon);
    try (LocalRead read =
        isLexicon || snapshot == RangeReader.ANY_SNAPSHOT
            ? replica.openLatestRead()
            : replica.openRead(snapshot)) {
      checkServed(read.getTimestamp() >= snapshot ? read.getServedSpans() : SpanSet.EMPTY, spans);
      T result = readData.apply(read);
      if (isLexicon) {
        // Unlike a store view, the lexicon does not keep a shard that is dropped during the read.
        checkServed(replica.getServedSpans(), spans);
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
