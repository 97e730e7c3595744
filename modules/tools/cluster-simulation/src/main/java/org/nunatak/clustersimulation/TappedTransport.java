package org.nunatak.clustersimulation;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.nunatak.protocol.LeaderMethods;
import org.nunatak.replica.ReplicaMethods;
import org.nunatak.rpc.Peer;
import org.nunatak.rpc.RpcMethod;
import org.nunatak.rpc.Transport;
import org.nunatak.runtime.ClusterVersion;
import org.nunatak.runtime.EventLoop;
import org.nunatak.runtime.StoreException;

/** Passes everything through, and lets checkers call a node's handlers and see its answers. */
final class TappedTransport implements Transport {
  /** Sees each successful answer in the task that produces it. */
  interface ResponseListener {
    void onResponse(TappedTransport transport, Object request, Object response);
  }

  private record Registration<Q, R>(Executor executor, Function<Q, CompletableFuture<R>> handler) {}

  /** A call that the network holds, while its caller waits without a timeout. */
  interface HeldCall {
    /** Fails the call at its sender, as a broken connection does. */
    void breakConnection();

    /** Delivers the request, and returns the response, which does not reach the sender. */
    CompletableFuture<?> deliverRequest();
  }

  /** Starts the names of the methods that fetch the chunks of a gap. */
  static final String COPY_PREFIX = "replica.copy";

  private final Transport transport;
  private final ResponseListener submissionListener;
  private final Map<String, Registration<?, ?>> registrationsByName = new HashMap<>();
  private final Map<String, Supplier<CompletableFuture<Void>>> delaysByPrefix = new TreeMap<>();
  private final Map<String, Supplier<CompletableFuture<Void>>> responseDelaysByName =
      new HashMap<>();

  private final Map<String, CompletableFuture<HeldCall>> heldCallsByName = new HashMap<>();

  TappedTransport(Transport transport, ResponseListener submissionListener) {
    this.transport = transport;
    this.submissionListener = submissionListener;
  }

  @Override
  public EventLoop createControlLoop(Consumer<Throwable> failureHandler) {
    return transport.createControlLoop(failureHandler);
  }

  @Override
  public ClusterVersion getClusterVersion() {
    return transport.getClusterVersion();
  }

  @Override
  public boolean isCongested() {
    return transport.isCongested();
  }

  @Override
  public void setIdentity(long clusterId, long nodeId) {
    transport.setIdentity(clusterId, nodeId);
  }

  @Override
  public <Q, R> void register(
      RpcMethod<Q, R> method, Executor executor, Function<Q, CompletableFuture<R>> handler) {
    registrationsByName.put(method.name(), new Registration<>(executor, handler));
    if (!method.name().startsWith(LeaderMethods.SUBMIT.name())
        && !method.name().equals(LeaderMethods.RESERVE_PATTERNS.name())
        && !method.name().equals(ReplicaMethods.DISCARD_TERMS.name())) {
      transport.register(
          method, executor, request -> delayResponse(method.name(), handler.apply(request)));
      return;
    }
    transport.register(
        method,
        executor,
        request -> {
          CompletableFuture<R> future = handler.apply(request);
          future.thenAccept(response -> submissionListener.onResponse(this, request, response));
          return future;
        });
  }

  @Override
  public <Q, R> CompletableFuture<R> call(
      Peer peer, RpcMethod<Q, R> method, Q request, Duration timeout) {
    CompletableFuture<HeldCall> heldCall = heldCallsByName.remove(method.name());
    if (heldCall != null) {
      CompletableFuture<R> result = new CompletableFuture<>();
      heldCall.complete(
          new HeldCall() {
            @Override
            public void breakConnection() {
              result.completeExceptionally(
                  new StoreException(StoreException.Code.TIMEOUT, "the connection broke"));
            }

            @Override
            public CompletableFuture<?> deliverRequest() {
              return transport.call(peer, method, request, timeout);
            }
          });
      return result;
    }
    for (Map.Entry<String, Supplier<CompletableFuture<Void>>> delay : delaysByPrefix.entrySet()) {
      if (method.name().startsWith(delay.getKey())) {
        return delay
            .getValue()
            .get()
            .thenCompose(_ -> transport.call(peer, method, request, timeout));
      }
    }
    return transport.call(peer, method, request, timeout);
  }

  /** Completes when this node next calls {@code method}. */
  CompletableFuture<HeldCall> holdNextCall(RpcMethod<?, ?> method) {
    return heldCallsByName.computeIfAbsent(method.name(), _ -> new CompletableFuture<>());
  }

  /** Like {@link #setSubmissionDelay}, for the methods whose names start with {@code prefix}. */
  void setCallDelay(String prefix, @Nullable Supplier<CompletableFuture<Void>> delay) {
    delaysByPrefix.compute(prefix, (_, _) -> delay);
  }

  /** Delays each later response of this node to a method, within the caller's timeout. */
  void setResponseDelay(String methodName, Supplier<CompletableFuture<Void>> delay) {
    responseDelaysByName.put(methodName, delay);
  }

  private <R> CompletableFuture<R> delayResponse(String methodName, CompletableFuture<R> response) {
    Supplier<CompletableFuture<Void>> delay = responseDelaysByName.get(methodName);
    return delay == null ? response : delay.get().thenCompose(_ -> response);
  }

  /** Delays each later submission of this node until its future from {@code delay} completes. */
  void setSubmissionDelay(@Nullable Supplier<CompletableFuture<Void>> delay) {
    setCallDelay(LeaderMethods.SUBMIT.name(), delay);
  }

  @Override
  public <Q> void send(Peer peer, RpcMethod<Q, ?> method, Q request) {
    transport.send(peer, method, request);
  }

  /** Calls the node's handler on its executor, past the network and its faults. */
  <Q, R> CompletableFuture<R> callHandler(RpcMethod<Q, R> method, Q request) {
    Registration<Q, R> registration = getRegistration(method);
    return CompletableFuture.completedFuture(request)
        .thenComposeAsync(registration.handler(), registration.executor());
  }

  /** Calls the node's handler within the current task, which must be on the handler's executor. */
  <Q, R> CompletableFuture<R> callHandlerInline(RpcMethod<Q, R> method, Q request) {
    return CompletableFuture.completedFuture(request)
        .thenCompose(getRegistration(method).handler());
  }

  @SuppressWarnings("unchecked") // A name identifies a method, and so its types.
  private <Q, R> Registration<Q, R> getRegistration(RpcMethod<Q, R> method) {
    return (Registration<Q, R>) requireNonNull(registrationsByName.get(method.name()));
  }
}
