/** Expendable local copies of the data that a node's queries read; see docs/read-copies.md. */
package org.nunatak.readcopy;
