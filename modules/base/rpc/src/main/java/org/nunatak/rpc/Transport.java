package org.nunatak.rpc;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import org.nunatak.runtime.ClusterVersion;
import org.nunatak.runtime.EventLoop;

/**
 * Sends messages between the nodes of one cluster. Thread-safe.
 *
 * <p>Messages may be lost, delayed or reordered. A call is handled at most once; a message from
 * {@link #send} may be duplicated. One that names another cluster, or another node than its
 * receiver, is refused. A node without a cluster matches every cluster. Messages to the local node
 * are passed by reference, and so are large byte arrays until they have been written to the socket.
 * A sender therefore never modifies the arrays of a message.
 */
public interface Transport {
  /** Sets the identity on later messages. A cluster ID of 0 means that the node has not joined. */
  void setIdentity(long clusterId, long nodeId);

  /** Returns the node's cluster version, for which all messages are encoded. */
  ClusterVersion getClusterVersion();

  /**
   * Creates an event loop on the thread that serves the {@link TrafficClass#CONTROL} traffic class,
   * so that control messages reach it and leave it without a thread hand-off. While one of its
   * tasks blocks, that traffic class stalls. An exception that escapes a task stops the loop and
   * goes to {@code failureHandler}.
   */
  EventLoop createControlLoop(Consumer<Throwable> failureHandler);

  /** Registers the handler of {@code method}, which is invoked on {@code executor}. */
  <Q, R> void register(
      RpcMethod<Q, R> method, Executor executor, Function<Q, CompletableFuture<R>> handler);

  /**
   * Sends a request. The future completes on an arbitrary thread, which callers must not block. It
   * fails with a {@link StoreException}: the handler's own, {@code WRONG_NODE} if the request was
   * certainly not handled, or {@code TIMEOUT} if it may have been.
   */
  <Q, R> CompletableFuture<R> call(Peer peer, RpcMethod<Q, R> method, Q request, Duration timeout);

  /** Sends a request for which the receiver sends no response. */
  <Q> void send(Peer peer, RpcMethod<Q, ?> method, Q request);

  /** Returns whether this node has recently sent bursts that may fill the queue of a link. */
  default boolean isCongested() {
    return false;
  }
}
