package org.nunatak.protocol;

import java.util.List;

/**
 * A node's request to be a member.
 *
 * @param directoryNodeIds the IDs whose files are in the node's data directory, its own among them,
 *     so that a node does not escape its decommission by replacing a damaged identity
 */
public record JoinRequest(NodeInfo node, List<Long> directoryNodeIds) {}
