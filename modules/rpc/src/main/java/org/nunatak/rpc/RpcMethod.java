package org.nunatak.rpc;

import org.nunatak.runtime.Codec;
import org.nunatak.runtime.Codecs;

/**
 * A message type.
 *
 * @param name the unique name
 * @param isBulk whether messages are large, and so must not delay latency-sensitive ones
 */
public record RpcMethod<Q, R>(
    String name, Codec<Q> requestCodec, Codec<R> responseCodec, boolean isBulk) {
  /** Returns a latency-sensitive method with derived codecs. */
  public static <Q, R> RpcMethod<Q, R> of(
      String name, Class<Q> requestType, Class<R> responseType) {
    return new RpcMethod<>(name, Codecs.of(requestType), Codecs.of(responseType), false);
  }

  /** Returns a bulk method with derived codecs. */
  public static <Q, R> RpcMethod<Q, R> ofBulk(
      String name, Class<Q> requestType, Class<R> responseType) {
    return new RpcMethod<>(name, Codecs.of(requestType), Codecs.of(responseType), true);
  }

  /** Returns the hash of the name, which stands for this method on the wire. */
  public int getId() {
    return name.hashCode();
  }
}
