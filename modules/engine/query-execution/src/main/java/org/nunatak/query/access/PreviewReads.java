package org.nunatak.query.access;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.LongFunction;
import org.nunatak.gateway.Gateway;
import org.nunatak.gateway.bulk.BulkCommits;
import org.nunatak.gateway.read.RangeReader;
import org.nunatak.protocol.Range;
import org.nunatak.protocol.Span;
import org.nunatak.replica.LocalRead;
import org.nunatak.rpc.Peer;
import org.nunatak.rpc.RpcMethod;
import org.nunatak.runtime.StoreException;

/** Lets kinds of range reads also run on the preview of a held load. */
final class PreviewReads {
  record Request(long loadId, String methodName, byte[] content) {}

  private record Binding<Q, R>(RpcMethod<Q, R> method, RangeReader.Handler<Q, R> handler) {
    byte[] handleRead(LocalRead read, List<Span> spans, byte[] content) {
      return method
          .responseCodec()
          .encode(handler.handle(read, spans, method.requestCodec().decode(content)));
    }
  }

  private final BulkCommits commits;
  private final Map<String, Binding<?, ?>> bindingsByName = new ConcurrentHashMap<>();
  private final RangeReader.Operation<Request, byte[]> previewRead;

  PreviewReads(Gateway gateway, Executor bulkExecutor) {
    commits = gateway.getBulkCommits();
    previewRead =
        gateway
            .getRangeReader()
            .register(
                RpcMethod.ofBulk("query.readPreview", Request.class, byte[].class),
                bulkExecutor,
                this::handleRead);
  }

  /**
   * Returns the operation of {@code method} for each load ID. Every node must add it at its start.
   */
  <Q, R> LongFunction<RangeReader.Operation<Q, R>> addMethod(
      RpcMethod<Q, R> method, RangeReader.Handler<Q, R> handler) {
    bindingsByName.put(method.name(), new Binding<>(method, handler));
    return loadId -> new PreviewOperation<>(previewRead, method, loadId);
  }

  private byte[] handleRead(LocalRead read, List<Span> spans, Request request) {
    Binding<?, ?> binding = bindingsByName.get(request.methodName());
    try (LocalRead preview = commits.openPreviewRead(read, request.loadId())) {
      if (binding == null || !preview.getServedSpans().containsAll(spans)) {
        throw new StoreException(
            StoreException.Code.WRONG_NODE,
            "the node does not have load %d for the requested keys".formatted(request.loadId()));
      }
      return binding.handleRead(preview, spans, request.content());
    }
  }

  private record PreviewOperation<Q, R>(
      RangeReader.Operation<Request, byte[]> base, RpcMethod<Q, R> method, long loadId)
      implements RangeReader.Operation<Q, R> {
    @Override
    public CompletableFuture<List<RangeReader.Part<R>>> read(
        long snapshot, List<Span> spans, Function<List<Span>, Q> createRequest, Duration timeout) {
      return base.read(snapshot, spans, createRequest.andThen(this::encodeRequest), timeout)
          .thenApply(parts ->
              parts.stream()
                  .map(part ->
                      new RangeReader.Part<>(
                          part.spans(), method.responseCodec().decode(part.response())))
                  .toList());
    }

    @Override
    public RangeReader.Operation<Q, R> withImmediateHedges() {
      return this;
    }

    @Override
    public RangeReader.Operation<Q, R> withPreferredReplicas(
        Function<Range, List<Long>> preferredNodeIds) {
      return new PreviewOperation<>(base.withPreferredReplicas(preferredNodeIds), method, loadId);
    }

    @Override
    public CompletableFuture<R> readFrom(
        Peer replica, long snapshot, List<Span> spans, Q request, Duration timeout) {
      return base.readFrom(replica, snapshot, spans, encodeRequest(request), timeout)
          .thenApply(method.responseCodec()::decode);
    }

    private Request encodeRequest(Q request) {
      return new Request(loadId, method.name(), method.requestCodec().encode(request));
    }
  }
}
