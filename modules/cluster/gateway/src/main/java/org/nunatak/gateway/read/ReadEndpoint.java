package org.nunatak.gateway.read;

import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.nunatak.gateway.context.GatewayContext;
import org.nunatak.protocol.Lineage;
import org.nunatak.protocol.Span;
import org.nunatak.rpc.Peer;
import org.nunatak.rpc.RpcMethod;
import org.nunatak.runtime.Codecs;

/** Both ends of one kind of read between two nodes, including the coverage check. */
final class ReadEndpoint<Q, R> {

  /** {@code appliedPoint} is the replica's after the read, which may be beyond the snapshot. */
  record Reply(ReadEnvelope envelope, Lineage.Point appliedPoint) {}

  private final GatewayContext context;
  private final RpcMethod<Q, R> method;
  private final RpcMethod<ReadEnvelope, Reply> wireMethod;
  private final ReadServer server;

  private final RangeReader.Handler<Q, R> handler;

  ReadEndpoint(
      GatewayContext context,
      RpcMethod<Q, R> method,
      Executor executor,
      RangeReader.Handler<Q, R> handler) {
    this.context = context;
    this.method = method;
    server = new ReadServer(context, executor);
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
    return method.isLongRunning();
  }

  CompletableFuture<R> read(
      Peer peer, long snapshot, List<Span> spans, Q request, Duration timeout) {
    if (peer.nodeId() == context.self().nodeId()) {
      return server.serveRead(snapshot, spans, read -> handler.handle(read, spans, request));
    }
    ReadEnvelope envelope =
        new ReadEnvelope(
            context.leaderTracker().getKnownPoint(snapshot),
            snapshot,
            ReadEnvelope.packSpans(spans),
            server.encodePayload(method.requestCodec(), request));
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
          server.checkReplica(answer);
          return reply.payload().decodeValue(method.responseCodec());
        });
  }

  private CompletableFuture<Reply> handleRequest(ReadEnvelope request) {
    server.checkReader(request);
    List<Span> spans = request.unpackSpans();
    return server.serveRead(
        request.snapshot(),
        spans,
        read -> {
          R response =
              handler.handle(read, spans, request.payload().decodeValue(method.requestCodec()));
          // The wait for the snapshot may have revealed the end of the reader's leadership, and
          // this node's point must cover all that it has read.
          ReadEnvelope reply =
              new ReadEnvelope(
                  server.checkReader(request),
                  request.snapshot(),
                  request.packedSpans(),
                  server.encodePayload(method.responseCodec(), response));
          return new Reply(reply, context.leaderTracker().getAppliedPoint());
        });
  }
}
