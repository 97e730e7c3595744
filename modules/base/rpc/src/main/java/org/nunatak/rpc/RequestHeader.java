package org.nunatak.rpc;

/**
 * The address of an encoded request. A response has one without a receiver and a method.
 *
 * @param clusterId the sender's cluster, or 0 if it has not joined one
 * @param senderId the sender, or 0 if it has no identity yet
 * @param receiverId the intended receiver, or {@link Peer#ANY_NODE}
 * @param clusterVersion the last version that the sender knows its cluster to have committed
 */
public record RequestHeader(
    long clusterId, long senderId, long receiverId, int methodId, int clusterVersion) {}
