/** Runs the streams of a workload, checks their answers and measures their latencies. */
package org.nunatak.bench.driver;
