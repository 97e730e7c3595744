/** Segment files: their names, lifetimes, verification and recovery. */
package org.nunatak.storage.file;
