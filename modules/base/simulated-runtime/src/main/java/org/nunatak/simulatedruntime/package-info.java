/** Seeded, single-threaded implementations of the event loop, disk and transport. */
package org.nunatak.simulatedruntime;
