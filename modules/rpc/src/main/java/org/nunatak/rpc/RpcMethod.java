package org.nunatak.rpc;

import org.nunatak.runtime.Codec;

/**
 * A message type.
 *
 * @param name the unique name on the wire
 * @param isBulk whether messages are large, and so must not delay latency-sensitive ones
 */
public record RpcMethod<Q, R>(
    String name, Codec<Q> requestCodec, Codec<R> responseCodec, boolean isBulk) {}
