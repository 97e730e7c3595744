/** Applies the log to the local ranges and serves reads of them. */
package org.nunatak.replica;
