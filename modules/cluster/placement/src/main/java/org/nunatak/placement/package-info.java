/** Policies that split, merge, move and repair ranges and choose voters. */
package org.nunatak.placement;
