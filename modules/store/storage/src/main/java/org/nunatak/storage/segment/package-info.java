/** The encoding of immutable segments, and searches in one segment. */
package org.nunatak.storage.segment;
