/** Deterministic whole-cluster simulation with fault injection and checkers. */
package org.nunatak.clustersimulation;
