package org.nunatak.rpc;

/**
 * The identity and internal address of a node.
 *
 * @param nodeId a random ID bound to the node's disk, or {@link #ANY_NODE}
 */
public record Peer(long nodeId, String host, int port) {
  /** Addresses whichever node listens at the address, for a node that is joining. */
  public static final long ANY_NODE = 0;

  /** Returns this address, for whichever node listens there. */
  public Peer withoutNodeId() {
    return new Peer(ANY_NODE, host, port);
  }
}
