package org.nunatak.rpc;

/**
 * The address of an encoded request.
 *
 * @param clusterId the sender's cluster, or 0 if it has not joined one
 * @param senderId the sender, or 0 if it has no identity yet
 * @param receiverId the intended receiver, or {@link Peer#ANY_NODE}
 */
public record RequestHeader(long clusterId, long senderId, long receiverId, int methodId) {}
