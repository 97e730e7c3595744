/** Bounded caches of the rows and terms of other nodes. */
package org.nunatak.gateway.cache;
