package org.nunatak.gateway.read;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import org.nunatak.gateway.context.GatewayContext;
import org.nunatak.protocol.Range;
import org.nunatak.protocol.Span;
import org.nunatak.rpc.Peer;
import org.nunatak.rpc.RpcMethod;

/** The {@link RangeReader} of a node. */
public final class RoutingRangeReader implements RangeReader {
  private final GatewayContext context;
  private final ReplicaChooser defaultChooser;

  public RoutingRangeReader(GatewayContext context) {
    this.context = context;
    defaultChooser = new ReplicaChooser(context);
  }

  @Override
  public <Q, R> Operation<Q, R> register(
      RpcMethod<Q, R> method, Executor executor, Handler<Q, R> handler) {
    ReadEndpoint<Q, R> endpoint = new ReadEndpoint<>(context, method, executor, handler);
    endpoint.registerHandler();
    return new RoutedOperation<>(endpoint, defaultChooser, /* hedgesImmediately= */ false);
  }

  @Override
  public <Q, R> Operation<Q, R> registerShortRead(RpcMethod<Q, R> method, Handler<Q, R> handler) {
    return register(method, context.environment().getShortReadExecutor(), handler);
  }

  private final class RoutedOperation<Q, R> implements Operation<Q, R> {
    private final ReadEndpoint<Q, R> endpoint;
    private final ReplicaChooser chooser;
    private final boolean hedgesImmediately;

    RoutedOperation(
        ReadEndpoint<Q, R> endpoint, ReplicaChooser chooser, boolean hedgesImmediately) {
      this.chooser = chooser;
      this.endpoint = endpoint;
      this.hedgesImmediately = hedgesImmediately;
    }

    @Override
    public CompletableFuture<List<Part<R>>> read(
        long snapshot, List<Span> spans, Function<List<Span>, Q> createRequest, Duration timeout) {
      return new RoutedRead<>(context, chooser, endpoint, snapshot, createRequest, timeout)
          .read(spans, hedgesImmediately);
    }

    @Override
    public Operation<Q, R> withImmediateHedges() {
      return new RoutedOperation<>(endpoint, chooser, /* hedgesImmediately= */ true);
    }

    @Override
    public Operation<Q, R> withPreferredReplicas(Function<Range, List<Long>> preferredNodeIds) {
      return new RoutedOperation<>(
          endpoint, new ReplicaChooser(context, preferredNodeIds), hedgesImmediately);
    }

    @Override
    public CompletableFuture<R> readFrom(
        Peer replica, long snapshot, List<Span> spans, Q request, Duration timeout) {
      return endpoint.read(replica, snapshot, spans, request, timeout);
    }
  }
}
