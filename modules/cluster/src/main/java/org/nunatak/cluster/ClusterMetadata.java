package org.nunatak.cluster;

import java.util.List;

/**
 * The stored form of a {@link ClusterState}.
 *
 * @param logVoters the IDs of the nodes that hold the log
 * @param watermark the oldest snapshot that can be read
 */
public record ClusterMetadata(
    int replicationFactor,
    List<NodeInfo> nodes,
    List<Long> logVoters,
    List<Range> ranges,
    List<OpenLoad> loads,
    long watermark) {}
