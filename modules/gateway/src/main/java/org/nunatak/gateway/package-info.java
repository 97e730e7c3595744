/** Snapshots, routed reads, term resolution and commits on behalf of clients. */
package org.nunatak.gateway;
