package org.nunatak.protocol;

/**
 * A bulk load that is neither published nor aborted.
 *
 * @param loadId the log position at which the load began
 * @param isStaging whether replicas hold its segments, so that balancing must not move ranges
 */
public record OpenLoad(long loadId, boolean isStaging) {}
