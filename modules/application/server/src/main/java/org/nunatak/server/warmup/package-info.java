/** The synthetic workload that makes the JVM compile a node's code before the node starts. */
package org.nunatak.server.warmup;
