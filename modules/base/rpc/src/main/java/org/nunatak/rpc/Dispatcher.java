package org.nunatak.rpc;

import java.io.UncheckedIOException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.nunatak.runtime.ByteChunks;
import org.nunatak.runtime.ClusterVersion;
import org.nunatak.runtime.ProgramVersion;
import org.nunatak.runtime.StoreException;
import org.nunatak.runtime.StoreException.Code;
import org.nunatak.runtime.UnsupportedFormatException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The receiving side that all transports share: a node's identity and its handlers. */
public final class Dispatcher {
  /** Receives the outcome of an encoded request, once, on an arbitrary thread. */
  public interface Responder {
    void sendResponse(ByteChunks payload);

    void sendFailure(StoreException failure);
  }

  private record Registration<Q, R>(
      RpcMethod<Q, R> method, Executor executor, Function<Q, CompletableFuture<R>> handler) {}

  private static final Logger LOGGER = LoggerFactory.getLogger(Dispatcher.class);

  private final Map<Integer, Registration<?, ?>> registrations = new ConcurrentHashMap<>();
  private final DuplicateCallFilter duplicates = new DuplicateCallFilter();
  private final ClusterVersion version;
  private final TrafficCounters counters;
  private volatile long clusterId;
  private volatile long nodeId;

  public Dispatcher(ProgramVersion program) {
    this(program, TrafficCounters.createUnpublished());
  }

  Dispatcher(ProgramVersion program, TrafficCounters counters) {
    this.counters = counters;
    version = new ClusterVersion(program);
  }

  public ClusterVersion getClusterVersion() {
    return version;
  }

  public void setIdentity(long clusterId, long nodeId) {
    this.clusterId = clusterId;
    this.nodeId = nodeId;
  }

  /** Returns the header of a request that this node has encoded. */
  public RequestHeader createHeader(Peer receiver, RpcMethod<?, ?> method) {
    return new RequestHeader(
        clusterId, nodeId, receiver.nodeId(), method.getId(), version.getConfirmedVersion());
  }

  /** Returns the header of a response that this node has encoded. */
  public RequestHeader createResponseHeader() {
    return new RequestHeader(clusterId, nodeId, Peer.ANY_NODE, 0, version.getConfirmedVersion());
  }

  /** Encodes {@code request} for the active cluster version. */
  public <Q> ByteChunks encodeRequest(RpcMethod<Q, ?> method, Q request) {
    return method.requestCodec().encodeChunks(request, version.getActiveVersion());
  }

  /**
   * Adopts the version in {@code header} if it is from this node's cluster. Returns why the node
   * must not decode the message, or null.
   */
  public @Nullable String acceptVersion(RequestHeader header) {
    try {
      version.checkReadable(header.clusterVersion());
      if (clusterId != 0 && header.clusterId() == clusterId) {
        version.confirmVersion(header.clusterVersion());
      }
      return null;
    } catch (UnsupportedFormatException | UncheckedIOException failure) {
      return "cannot use cluster version %d: %s"
          .formatted(header.clusterVersion(), failure.getMessage());
    }
  }

  public boolean isLocal(Peer peer) {
    return peer.nodeId() != Peer.ANY_NODE && peer.nodeId() == nodeId;
  }

  /** Registers {@code handler}, replacing an earlier one of the same method. */
  public <Q, R> void register(
      RpcMethod<Q, R> method, Executor executor, Function<Q, CompletableFuture<R>> handler) {
    Registration<?, ?> previous =
        registrations.put(method.getId(), new Registration<>(method, executor, handler));
    if (previous != null && !previous.method().name().equals(method.name())) {
      throw new IllegalArgumentException(
          "methods %s and %s have the same ID".formatted(previous.method().name(), method.name()));
    }
  }

  /** Passes {@code request} to this node's handler by reference. */
  public <Q, R> CompletableFuture<R> dispatchLocal(RpcMethod<Q, R> method, Q request) {
    @SuppressWarnings("unchecked") // A method's name determines its types.
    Registration<Q, R> registration = (Registration<Q, R>) registrations.get(method.getId());
    if (registration == null) {
      return CompletableFuture.failedFuture(
          new StoreException(Code.WRONG_NODE, "no handler for " + method.name()));
    }
    CompletableFuture<R> result = new CompletableFuture<>();
    invokeHandler(registration, () -> request, result::complete, result::completeExceptionally);
    return result;
  }

  /** Handles an encoded request. {@code responder} is null if the sender expects no response. */
  public void dispatchRemote(
      RequestHeader header, long callId, byte[] payload, @Nullable Responder responder) {
    Registration<?, ?> registration = registrations.get(header.methodId());
    String refusal = findRefusal(header);
    if (refusal == null) {
      refusal = acceptVersion(header);
    }
    if (refusal == null && registration != null) {
      if (responder == null
          || !registration.method().isDeduplicated()
          || duplicates.addCall(header, callId)) {
        invokeEncoded(registration, payload, responder);
      } else {
        responder.sendFailure(
            new StoreException(
                Code.TIMEOUT, "call %d is a duplicate, or too late".formatted(callId)));
      }
    } else if (responder != null) {
      String message =
          refusal != null ? refusal : "no handler for method %08x".formatted(header.methodId());
      responder.sendFailure(new StoreException(Code.WRONG_NODE, message));
    }
  }

  private @Nullable String findRefusal(RequestHeader header) {
    if (header.receiverId() == Peer.ANY_NODE) {
      return null;
    }
    if (header.clusterId() != 0 && clusterId != 0 && header.clusterId() != clusterId) {
      return "the sender is in cluster %x and the receiver in %x"
          .formatted(header.clusterId(), clusterId);
    }
    if (header.receiverId() != nodeId) {
      return "a request for node %x reached node %x".formatted(header.receiverId(), nodeId);
    }
    return null;
  }

  private <Q, R> void invokeEncoded(
      Registration<Q, R> registration, byte[] payload, @Nullable Responder responder) {
    RpcMethod<Q, R> method = registration.method();
    Supplier<Q> request = () -> method.requestCodec().decode(payload);
    if (responder == null) {
      invokeHandler(registration, request, response -> {}, failure -> {});
    } else {
      long arrivalNanos = System.nanoTime();
      invokeHandler(
          registration,
          request,
          response -> {
            ByteChunks encoded =
                method.responseCodec().encodeChunks(response, version.getActiveVersion());
            counters.getCounters(method).handlers().addDuration(System.nanoTime() - arrivalNanos);
            responder.sendResponse(encoded);
          },
          responder::sendFailure);
    }
  }

  private static <Q, R> void invokeHandler(
      Registration<Q, R> registration,
      Supplier<Q> request,
      Consumer<R> onResponse,
      Consumer<StoreException> onFailure) {
    Runnable task =
        () -> {
          try {
            registration
                .handler()
                .apply(request.get())
                .thenAccept(onResponse)
                .exceptionally(failure -> {
                  onFailure.accept(convertFailure(registration.method(), failure));
                  return null;
                });
          } catch (RuntimeException failure) {
            onFailure.accept(convertFailure(registration.method(), failure));
          }
        };
    try {
      registration.executor().execute(task);
    } catch (RejectedExecutionException rejection) {
      onFailure.accept(
          new StoreException(
              Code.WRONG_NODE, "the executor rejected " + registration.method().name()));
    }
  }

  private static StoreException convertFailure(RpcMethod<?, ?> method, Throwable failure) {
    StoreException converted = StoreException.from(failure);
    if (converted.getCode() == Code.INTERNAL) {
      LOGGER.error("The handler of {} failed", method.name(), failure);
    }
    return converted;
  }
}
