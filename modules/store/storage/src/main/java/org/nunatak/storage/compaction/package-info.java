/** Merges of slices, and the garbage collection of old versions. */
package org.nunatak.storage.compaction;
