package org.nunatak.replica;

import org.nunatak.cluster.ClusterState;

/**
 * What readers may rely on. The applier publishes a restriction before it removes data, and an
 * extension after it adds data.
 *
 * @param position every record up to here is applied
 * @param hash the log hash at {@code position}
 * @param cluster the cluster state at {@code position} or shortly after it
 */
record AppliedState(long position, long hash, ClusterState cluster, Coverage coverage) {}
