/**
 * The synthetic life-science graph, as pure functions that generate it and answer queries on it.
 */
package org.nunatak.bench.graph;
