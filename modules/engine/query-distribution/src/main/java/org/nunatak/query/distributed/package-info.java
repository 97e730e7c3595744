/** The coordination of stages, and their runs on each node. */
package org.nunatak.query.distributed;
