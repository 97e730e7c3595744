/** Obtains and pins snapshots, and finds them by time. */
package org.nunatak.gateway.snapshot;
