/** Sorted runs of uncompressed statement versions, and filters on them. */
package org.nunatak.storage.row;
