/** Event loops, disks, codecs and memory accounting, injected into all protocol code. */
package org.nunatak.runtime;
