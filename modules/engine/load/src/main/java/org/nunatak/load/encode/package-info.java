/** Converts parsed terms to IDs. */
package org.nunatak.load.encode;
