/** Bulk loads, from bytes to staged segments. */
package org.nunatak.load;
