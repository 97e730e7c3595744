package org.nunatak.query.stage;

/**
 * What the division of a plan into stages knows about the cluster.
 *
 * @param isForced whether to divide the plan however small it is
 */
public record ClusterShape(int nodeCount, boolean isForced) {}
