package org.nunatak.rpc;

import org.nunatak.runtime.Codec;
import org.nunatak.runtime.Codecs;

/**
 * A message type.
 *
 * @param name the unique name
 * @param isDeduplicated whether the handler sees each call at most once, so that its refusal is
 *     final for that call
 */
public record RpcMethod<Q, R>(
    String name,
    Codec<Q> requestCodec,
    Codec<R> responseCodec,
    TrafficClass trafficClass,
    boolean isDeduplicated) {
  public RpcMethod(
      String name, Codec<Q> requestCodec, Codec<R> responseCodec, TrafficClass trafficClass) {
    this(name, requestCodec, responseCodec, trafficClass, false);
  }

  /** Creates a method of the bulk or the interactive traffic class. */
  public RpcMethod(String name, Codec<Q> requestCodec, Codec<R> responseCodec, boolean isBulk) {
    this(name, requestCodec, responseCodec, isBulk ? TrafficClass.BULK : TrafficClass.INTERACTIVE);
  }

  /** Returns a method of the interactive traffic class with derived codecs. */
  public static <Q, R> RpcMethod<Q, R> of(
      String name, Class<Q> requestType, Class<R> responseType) {
    return new RpcMethod<>(
        name, Codecs.of(requestType), Codecs.of(responseType), TrafficClass.INTERACTIVE);
  }

  /** Returns a method of the bulk traffic class with derived codecs. */
  public static <Q, R> RpcMethod<Q, R> ofBulk(
      String name, Class<Q> requestType, Class<R> responseType) {
    return new RpcMethod<>(
        name, Codecs.of(requestType), Codecs.of(responseType), TrafficClass.BULK);
  }

  /** Returns a method of the traffic class for long reads with derived codecs. */
  public static <Q, R> RpcMethod<Q, R> ofLongRead(
      String name, Class<Q> requestType, Class<R> responseType) {
    return new RpcMethod<>(
        name, Codecs.of(requestType), Codecs.of(responseType), TrafficClass.LONG_READ);
  }

  /** Returns a method of the control traffic class with derived codecs. */
  public static <Q, R> RpcMethod<Q, R> ofControl(
      String name, Class<Q> requestType, Class<R> responseType) {
    return new RpcMethod<>(
        name, Codecs.of(requestType), Codecs.of(responseType), TrafficClass.CONTROL);
  }

  /** Returns a method of the liveness traffic class with derived codecs. */
  public static <Q, R> RpcMethod<Q, R> ofLiveness(
      String name, Class<Q> requestType, Class<R> responseType) {
    return new RpcMethod<>(
        name, Codecs.of(requestType), Codecs.of(responseType), TrafficClass.LIVENESS);
  }

  /** Returns this method in the traffic class for requests that may hold long terms. */
  public RpcMethod<Q, R> withLongTerms() {
    return new RpcMethod<>(
        name, requestCodec, responseCodec, TrafficClass.LONG_TERMS, isDeduplicated);
  }

  public RpcMethod<Q, R> withDeduplication() {
    return new RpcMethod<>(name, requestCodec, responseCodec, trafficClass, true);
  }

  /** Returns whether a late response is no sign of a slow node. */
  public boolean isLongRunning() {
    return trafficClass.isBulk() || trafficClass == TrafficClass.LONG_READ;
  }

  /** Returns the hash of the name, which stands for this method on the wire. */
  public int getId() {
    return name.hashCode();
  }
}
