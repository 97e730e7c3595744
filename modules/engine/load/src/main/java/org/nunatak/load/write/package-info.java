/** Sorts quads to disk, merges them and stages them as one atomic commit. */
package org.nunatak.load.write;
