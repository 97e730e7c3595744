/** The recent versions of an index order, in memory. */
package org.nunatak.storage.memtable;
