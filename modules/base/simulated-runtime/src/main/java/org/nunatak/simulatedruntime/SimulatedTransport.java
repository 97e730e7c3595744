package org.nunatak.simulatedruntime;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.nunatak.rpc.Dispatcher;
import org.nunatak.rpc.Peer;
import org.nunatak.rpc.RequestHeader;
import org.nunatak.rpc.RpcMethod;
import org.nunatak.rpc.Transport;
import org.nunatak.runtime.ByteChunks;
import org.nunatak.runtime.Cancellable;
import org.nunatak.runtime.ClusterVersion;
import org.nunatak.runtime.EventLoop;
import org.nunatak.runtime.StoreException;
import org.nunatak.runtime.StoreException.Code;

/** The transport of one process. Remote messages pass through their real codecs. */
final class SimulatedTransport implements Transport {
  private final SimulatedNetwork network;
  private final SimulatedNode node;
  private final SimulatedProcess process;
  private final Dispatcher dispatcher;
  private long lastCallId;

  SimulatedTransport(Simulation simulation, SimulatedNode node, SimulatedProcess process) {
    this.network = simulation.getNetwork();
    this.node = node;
    this.process = process;
    dispatcher = new Dispatcher(node.getProgram());
    lastCallId = simulation.getNetwork().allocateFirstCallId();
  }

  @Override
  public ClusterVersion getClusterVersion() {
    return dispatcher.getClusterVersion();
  }

  @Override
  public boolean isCongested() {
    return network.isCongested(node);
  }

  @Override
  public void setIdentity(long clusterId, long nodeId) {
    dispatcher.setIdentity(clusterId, nodeId);
  }

  /** An exception that escapes a task halts the node, as on every simulated loop. */
  @Override
  public EventLoop createControlLoop(Consumer<Throwable> failureHandler) {
    return process.createEventLoop("control");
  }

  @Override
  public <Q, R> void register(
      RpcMethod<Q, R> method, Executor executor, Function<Q, CompletableFuture<R>> handler) {
    dispatcher.register(method, executor, handler);
  }

  @Override
  public <Q, R> CompletableFuture<R> call(
      Peer peer, RpcMethod<Q, R> method, Q request, Duration timeout) {
    CompletableFuture<R> result =
        dispatcher.isLocal(peer)
            ? dispatcher.dispatchLocal(method, request)
            : new CompletableFuture<>();
    Cancellable timer =
        process.runAfter(
            timeout.toNanos(),
            () ->
                result.completeExceptionally(
                    new StoreException(
                        Code.TIMEOUT, "%s to %s timed out".formatted(method.name(), peer))));
    result.whenComplete((response, failure) -> timer.cancel());
    if (!dispatcher.isLocal(peer)) {
      sendRequest(peer, method, request, result);
    }
    return result;
  }

  @Override
  public <Q> void send(Peer peer, RpcMethod<Q, ?> method, Q request) {
    if (dispatcher.isLocal(peer)) {
      dispatcher.dispatchLocal(method, request);
    } else if (!network.isMethodBlocked(method.name())) {
      sendRequest(peer, method, request, null);
    }
  }

  private <Q, R> void sendRequest(
      Peer peer, RpcMethod<Q, R> method, Q request, @Nullable CompletableFuture<R> result) {
    SimulatedNode receiver = network.findNode(peer.host());
    if (receiver == null || !process.isRunning()) {
      return;
    }
    byte[] payload = dispatcher.encodeRequest(method, request).toByteArray();
    RequestHeader header = dispatcher.createHeader(peer, method);
    network.recordMessage(method.name(), payload);
    boolean isDuplicated = network.drawDuplication();
    long callId = ++lastCallId;
    network.reportRequest(method.name(), node, receiver);
    if (result != null) {
      network.addBreakListener(
          node,
          receiver,
          () ->
              process.runTask(() ->
                  result.completeExceptionally(
                      new StoreException(
                          Code.TIMEOUT, "the connection to %s broke".formatted(peer)))));
    }
    CallResponder<R> responder =
        result == null ? null : new CallResponder<>(receiver, method, result, isDuplicated);
    for (int copy = isDuplicated ? 2 : 1; copy > 0; copy--) {
      network.transmitMessage(
          node,
          receiver,
          payload.length,
          () -> receiver.getReceiver().receiveRequest(header, callId, payload, responder));
    }
  }

  private void receiveRequest(
      RequestHeader header,
      long callId,
      byte[] payload,
      SimulatedTransport.@Nullable CallResponder<?> responder) {
    if (process.isRunning()) {
      process.runTask(() -> dispatcher.dispatchRemote(header, callId, payload, responder));
    } else if (responder != null && !responder.isDuplicated && node.isPoweredOn()) {
      // A refused connection proves that no copy of the request was sent.
      responder.sendFailure(new StoreException(Code.WRONG_NODE, node + " refused the connection"));
    }
  }

  private final class CallResponder<R> implements Dispatcher.Responder {
    private final SimulatedNode receiver;
    private final RpcMethod<?, R> method;
    private final CompletableFuture<R> result;
    private final boolean isDuplicated;

    CallResponder(
        SimulatedNode receiver,
        RpcMethod<?, R> method,
        CompletableFuture<R> result,
        boolean isDuplicated) {
      this.isDuplicated = isDuplicated;
      this.receiver = receiver;
      this.method = method;
      this.result = result;
    }

    @Override
    public void sendResponse(ByteChunks response) {
      byte[] payload = response.toByteArray();
      if (receiver.isRunning()) {
        network.recordMessage(method.name(), payload);
        RequestHeader header = receiver.getReceiver().dispatcher.createResponseHeader();
        transmitOutcome(payload.length, () -> receiveResponse(header, payload));
      }
    }

    private void receiveResponse(RequestHeader header, byte[] payload) {
      String refusal = dispatcher.acceptVersion(header);
      if (refusal == null) {
        result.complete(method.responseCodec().decode(payload));
      } else {
        result.completeExceptionally(new StoreException(Code.TIMEOUT, refusal));
      }
    }

    @Override
    public void sendFailure(StoreException failure) {
      if (receiver.isPoweredOn()) {
        transmitOutcome(0, () -> result.completeExceptionally(failure));
      }
    }

    private void transmitOutcome(int byteCount, Runnable completion) {
      network.transmitMessage(receiver, node, byteCount, () -> process.runTask(completion));
    }
  }
}
