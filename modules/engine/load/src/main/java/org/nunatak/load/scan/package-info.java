/** Reads and sorts large graphs on their replicas, to replace, copy or retract them. */
package org.nunatak.load.scan;
