package org.nunatak.rpc;

import static com.google.common.base.Preconditions.checkArgument;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.nunatak.runtime.ByteChunks;
import org.nunatak.runtime.ClusterVersion;
import org.nunatak.runtime.EventLoop;
import org.nunatak.runtime.ProgramVersion;
import org.nunatak.runtime.StoreException;
import org.nunatak.runtime.StoreException.Code;
import org.nunatak.runtime.memory.NodeMemory;

/**
 * A transport over TCP. It opens one connection per peer and {@link TrafficClass}, on first use.
 * Futures complete on a network thread of their traffic class.
 */
public final class NettyTransport implements Transport, AutoCloseable {
  /**
   * The configuration of a transport.
   *
   * @param port the port to listen on, or 0 for a free one
   * @param memory bounds the outbound queues and the long terms that are being received
   * @param addedRoundTrip the delay that is added to each call, half of it at each end
   * @param isServingClients whether bulk transfers must leave the queues of the network short
   */
  public record Options(
      String bindHost,
      int port,
      NodeMemory memory,
      @Nullable MutualTls tls,
      Duration addedRoundTrip,
      BooleanSupplier isServingClients) {

    public static Options of(String bindHost, int port) {
      return new Options(
          bindHost, port, NodeMemory.getStandalone(), null, Duration.ZERO, () -> true);
    }

    public Options withMemory(NodeMemory newMemory) {
      return new Options(bindHost, port, newMemory, tls, addedRoundTrip, isServingClients);
    }

    public Options withTls(@Nullable MutualTls newTls) {
      return new Options(bindHost, port, memory, newTls, addedRoundTrip, isServingClients);
    }

    public Options withAddedRoundTrip(Duration roundTrip) {
      return new Options(bindHost, port, memory, tls, roundTrip, isServingClients);
    }

    public Options withClientSignal(BooleanSupplier signal) {
      return new Options(bindHost, port, memory, tls, addedRoundTrip, signal);
    }
  }

  private record Route(String host, int port, TrafficClass trafficClass) {}

  /** Batches of ordinary terms are smaller, and need no {@link InboundBudget}. */
  private static final int MIN_ADMITTED_BYTES = 1 << 20;

  private final InboundBudget inboundBudget;
  private final Dispatcher dispatcher;
  private final Map<Route, OutboundConnection> connections = new ConcurrentHashMap<>();
  private final ReturnPaths returnPaths = new ReturnPaths();
  private final TrafficCounters counters;
  private final QueueBudget queueBudget;
  private final Sockets sockets;
  private final PendingCalls pendingCalls;
  private final NetworkThreads threads = new NetworkThreads();
  private final List<NetworkEventLoop> controlLoops = new CopyOnWriteArrayList<>();

  /** Starts listening. Throws {@link UncheckedIOException} if the address cannot be bound. */
  public NettyTransport(Options options) {
    this(options, TrafficCounters.createUnpublished());
  }

  /** Like the other form, and records the requests in {@code counters}. */
  public NettyTransport(Options options, TrafficCounters counters) {
    this.counters = counters;
    dispatcher = new Dispatcher(ProgramVersion.CURRENT, counters);
    queueBudget = new QueueBudget(options.memory());
    inboundBudget = new InboundBudget(options.memory());
    pendingCalls = new PendingCalls(threads.getGroup(TrafficClass.INTERACTIVE).next(), counters);
    try {
      sockets =
          new Sockets(
              options,
              threads,
              new Preamble(dispatcher.getClusterVersion()),
              trafficClass ->
                  new InboundConnection(
                      dispatcher,
                      queueBudget,
                      trafficClass == TrafficClass.CONTROL ? returnPaths : null,
                      trafficClass == TrafficClass.LONG_TERMS ? inboundBudget : null));
    } catch (IOException failure) {
      threads.close();
      throw new UncheckedIOException(
          "cannot listen on %s:%d: %s"
              .formatted(options.bindHost(), options.port(), failure.getMessage()),
          failure);
    }
  }

  public int getPort() {
    return sockets.getPort();
  }

  @Override
  public EventLoop createControlLoop(Consumer<Throwable> failureHandler) {
    NetworkEventLoop loop =
        new NetworkEventLoop(threads.getGroup(TrafficClass.CONTROL).next(), failureHandler);
    controlLoops.add(loop);
    return loop;
  }

  @Override
  public ClusterVersion getClusterVersion() {
    return dispatcher.getClusterVersion();
  }

  @Override
  public void setIdentity(long clusterId, long nodeId) {
    dispatcher.setIdentity(clusterId, nodeId);
  }

  @Override
  public <Q, R> void register(
      RpcMethod<Q, R> method, Executor executor, Function<Q, CompletableFuture<R>> handler) {
    dispatcher.register(method, executor, handler);
  }

  @Override
  public <Q, R> CompletableFuture<R> call(
      Peer peer, RpcMethod<Q, R> method, Q request, Duration timeout) {
    if (dispatcher.isLocal(peer)) {
      CompletableFuture<R> result = dispatcher.dispatchLocal(method, request);
      if (!result.isDone()) {
        long callId = pendingCalls.addCall(method, peer, result, null, timeout);
        result.whenComplete((response, failure) -> pendingCalls.removeCall(callId));
      }
      return result;
    }
    ByteChunks payload = dispatcher.encodeRequest(method, request);
    int payloadBytes = payload.getByteCount();
    if (payloadBytes > MessageFrame.MAX_PAYLOAD_BYTES) {
      return CompletableFuture.failedFuture(
          new StoreException(Code.LIMIT_EXCEEDED, MessageFrame.describeExcess(payloadBytes)));
    }
    counters.recordRequest(method, payloadBytes);
    CompletableFuture<R> result = new CompletableFuture<>();
    OutboundConnection connection = getConnection(peer, chooseTrafficClass(method, payloadBytes));
    long callId = pendingCalls.addCall(method, peer, result, connection, timeout);
    connection.sendRequest(
        new MessageFrame(
            MessageFrame.Kind.CALL, callId, dispatcher.createHeader(peer, method), payload),
        /* isShortCall= */ !method.isLongRunning());
    return result;
  }

  @Override
  public <Q> void send(Peer peer, RpcMethod<Q, ?> method, Q request) {
    if (dispatcher.isLocal(peer)) {
      dispatcher.dispatchLocal(method, request);
      return;
    }
    ByteChunks payload = dispatcher.encodeRequest(method, request);
    int payloadBytes = payload.getByteCount();
    checkArgument(
        payloadBytes <= MessageFrame.MAX_PAYLOAD_BYTES,
        "%s has %s bytes",
        method.name(),
        payloadBytes);
    counters.recordRequest(method, payloadBytes);
    MessageFrame frame =
        new MessageFrame(
            MessageFrame.Kind.ONE_WAY,
            OutboundConnection.NO_CALL_ID,
            dispatcher.createHeader(peer, method),
            payload);
    if (method.trafficClass() != TrafficClass.CONTROL || !returnPaths.trySend(peer, frame)) {
      getConnection(peer, chooseTrafficClass(method, payloadBytes))
          .sendRequest(frame, /* isShortCall= */ false);
    }
  }

  @Override
  public boolean isCongested() {
    return queueBudget.hasRecentBacklog();
  }

  /** Stops the control loops, closes all connections and fails all pending calls. */
  @Override
  public void close() {
    controlLoops.forEach(NetworkEventLoop::stop);
    sockets.close();
    threads.close();
    pendingCalls.abortCalls(connection -> true, "the transport is closed");
  }

  private static TrafficClass chooseTrafficClass(RpcMethod<?, ?> method, int payloadBytes) {
    return method.trafficClass().isBulk() && payloadBytes < MIN_ADMITTED_BYTES
        ? TrafficClass.BULK
        : method.trafficClass().getCarrierClass();
  }

  private OutboundConnection getConnection(Peer peer, TrafficClass trafficClass) {
    Route route = new Route(peer.host(), peer.port(), trafficClass);
    OutboundConnection current = connections.get(route);
    if (current != null && !current.isReplaceable()) {
      return current;
    }
    OutboundConnection created =
        new OutboundConnection(
            dispatcher,
            pendingCalls,
            queueBudget,
            trafficClass,
            isOpen -> returnPaths.recordOwnConnection(peer, isOpen));
    OutboundConnection selected =
        connections.merge(
            route,
            created,
            (existing, replacement) -> existing.isReplaceable() ? replacement : existing);
    if (selected.equals(created)) {
      sockets.connect(peer.host(), peer.port(), trafficClass, created);
    }
    return selected;
  }
}
