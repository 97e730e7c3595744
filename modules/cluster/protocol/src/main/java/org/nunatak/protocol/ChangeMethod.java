package org.nunatak.protocol;

import org.nunatak.rpc.RpcMethod;

/**
 * A method of the leader that changes the cluster's metadata. It executes a request at most once,
 * and answers each copy with the same outcome, also if that is a refusal. A response of {@code
 * false} is a refusal too. See journal/late-requests.md.
 */
public record ChangeMethod<Q, R>(RpcMethod<ChangeRequest<Q>, R> rpcMethod) {
  /** Returns {@code method} with a {@link ChangeRequest.Header} before its arguments. */
  static <Q, R> ChangeMethod<Q, R> wrapMethod(RpcMethod<Q, R> method) {
    return new ChangeMethod<>(
        new RpcMethod<>(
                method.name(),
                new ChangeRequest.RequestCodec<>(method.requestCodec()),
                method.responseCodec(),
                method.trafficClass())
            .withDeduplication());
  }
}
