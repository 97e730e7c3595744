package org.nunatak.load.client;

import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import org.nunatak.load.protocol.RequestFrames;
import org.nunatak.rpc.RpcMethod;

/** A loader's access to one node. Thread-safe. */
public interface LoadConnection {
  /** Writes the body of a request. */
  @FunctionalInterface
  interface BodyWriter {
    void writeBody(OutputStream output) throws IOException;
  }

  /**
   * Sends a request and returns the response. Interrupting a virtual thread ends its request.
   *
   * @param timeout the longest wait for the response, or zero for no limit
   * @throws StoreException with the node's code, or {@code UNAVAILABLE} if it did not answer
   */
  byte[] sendRequest(String methodName, BodyWriter body, Duration timeout);

  /** Returns a connection to the node of the same cluster with the base URL {@code url}. */
  LoadConnection connectTo(String url);

  /**
   * Returns a connection that repeats a request for up to {@code retryTimeout} while the node asks
   * for that. Its requests must be idempotent and have no attachment.
   */
  default LoadConnection withRetryTimeout(Duration retryTimeout) {
    return this;
  }

  /**
   * Returns a connection that repeats a request for up to {@code timeout} while the node is too
   * busy to begin it. The attachment of a request must be repeatable.
   */
  default LoadConnection withOverloadTimeout(Duration timeout) {
    return this;
  }

  /** Returns whether sending a byte costs more than compressing it. */
  default boolean prefersCompression() {
    return false;
  }

  /** Names the node in messages. */
  String getUrl();

  default <Q, R> R call(RpcMethod<Q, R> method, Q request, Duration timeout) {
    return call(method, request, _ -> {}, timeout);
  }

  default <Q, R> R call(
      RpcMethod<Q, R> method, Q request, BodyWriter attachment, Duration timeout) {
    BodyWriter body =
        output -> {
          RequestFrames.writeRequest(output, method, request);
          attachment.writeBody(output);
        };
    return RequestFrames.decodeResponse(method, sendRequest(method.name(), body, timeout));
  }
}
