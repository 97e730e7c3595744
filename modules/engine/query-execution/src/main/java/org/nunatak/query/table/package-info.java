/** Column batches, hash tables and row stores that can spill to disk. */
package org.nunatak.query.table;
