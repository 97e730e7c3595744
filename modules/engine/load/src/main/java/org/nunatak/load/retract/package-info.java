/** Reads and sorts the old statements of a replacement on the replicas that store them. */
package org.nunatak.load.retract;
