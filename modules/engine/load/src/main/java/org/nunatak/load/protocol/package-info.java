/** The requests between a loader and the nodes. */
package org.nunatak.load.protocol;
